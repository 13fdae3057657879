# Joining and draining

Later changes: [handovers in steps](partial-handovers.md), and [streams and loads that go on](resumption.md).

**Problem.** Ownership, state and scan positions must move together, mid-backfill too. RisingWave's tracker shows where
a separate path for rescaling goes wrong: scans that stay paused, and finished ranges scanned again.

**Chosen: there is no separate path.** A join or a drain is a recovery that commits first. The leader sends one last
barrier that commits, starts a new generation from that commit with other owners, and commits again at once. What
runs after every crash also runs at every join, and a worker's partitions never change while it holds state in memory.

**Not chosen: moving partitions inside a generation,** at a barrier. It would spare the pause of two commits, and keep
streams open. But operators, read-aheads and producers' homes would each need a hand-over of their own.

**What it costs.** Streams end with `UNAVAILABLE`, and producers reconnect. Read-aheads in flight are repeated. A join
or a drain also ends a hold on commits. Statements don't notice: one whose worker never reached a committing barrier
has certainly not happened, so the worker admits it again. It could open streams again unseen, too, but an older one that it
reopened might then fence a newer one; and producers must be able to resend anyway.

**Who gets what.** Shares differ by one at most, and nobody both gives and takes. Hashing partitions to workers would
move as few, but would scatter each share over all the runs, which are sorted by partition. So a worker gives up its
shortest ranges first, and gaps go to their neighbours: `aaaabbbbcccc` becomes `aaaaaacccccc` without `b`, and
`aaaabbbbcccc` again with it.

A draining worker stays until a commit names its successors, since reads go to the last commit's members.

## Caches are warmed first

**Problem.** A join cost up to 8 s of staleness, though nothing had failed. On one machine, with the store in memory, it cost only
2.4 s at 100M rows. With `--slow-store` it showed: the first epochs' lookups touch nearly every block of the partitions that have
moved, about 1.4 GiB for a worker that joins, and all views wait for that.

**Chosen.** The leader tells those who will gain partitions, and ends the generation once they have fetched what the tables and
ready views have there. Meanwhile a joining worker passes writes on, as a scanner does. A failure doesn't wait.

`seamline bench --scenario join-drain --threads 1 --copies 5 --check-one-copy --seed 1 -- --slow-store`, one run each, on cores that
other work kept busy. The staleness of each drain and join, in seconds:

| | drains | joins |
| --- | --- | --- |
| cold: `9ce2d04` with the warming taken out | 5.5, 6.3, 4.9, 8.5, 7.2, 12.0 | 11.5, 14.2, 11.4, 9.0, 15.8, 23.3 |
| warming 32 blocks at a time, which never ended in time | 4.1, 10.1, 4.0 | 6.4, 7.2, 6.2 |
| 256 at a time, before requests took in their neighbours | 3.2, 3.2, 3.5, 3.1 | 3.4, 4.0, 4.1, 3.6 |
| `9ce2d04` | 2.7, 2.7, 2.7, 2.6, 3.9, **7.5** | 3.0, 3.5, 3.6, 3.3, 3.8, **22.1** |

In the last of these, epochs had become three times as slow, and the worker was let in, still cold, after the 30 s that a join then
waited. It now waits five minutes. A drain can't, as its worker leaves after 20 s; that one was cut short at 10.
None of these runs reached its check of the views: the last ended with a failed view, and we stopped the others. One at `0f8dac9`
with `--rows 60000000 --copies 6 --rate 50000` passed it after two drains and joins. Those and a third pair cost 4.3 s at most.

**Left out.** Unfinished views' state isn't warmed, nor more than half of the cache.

## A slow path to the bucket

**Problem.** To get warm, a worker must fetch all that the owners write to its share, merges included, faster than they write it. As an owner it would have to fetch none of that.
So a worker that could well carry its share stayed `joining` for ever.

**Chosen.** If it lacks as much as it did 10 s before, or its [paced](paced-prefetches.md) fetches bring under 512 KiB a second, it asks the owners for the segments, which they have in their disk caches. The bucket supplies only what those have lost, which is old and doesn't grow.
It asks once more as its generation opens, for what the last commits have added. Each segment is verified as if it came from the bucket.
Until it restarts, it follows its second homes in the same way: from the bucket, that had it left out again within seconds of each join.

- **A few partitions at a time.** A commit's rows are one segment for all partitions, up to 2 MiB, so a small share costs nearly as much to follow as a large one. And each step would end all streams.
- **A deadline,** after which it joins cold. That is what broke the five seconds.
- **Always asking the owners.** An ordinary join would then take gigabytes through the workers that run the epochs, where the bucket has bandwidth to spare.

A worker that can't receive that much from its peers either is misconfigured: as a member it would have to exchange and store about as much. It harms nobody, and `seamline.nodes` says what it waits for.
