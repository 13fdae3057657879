# A deadline for whatever a commit waits for

On 120 machines one worker's upload hung, and nothing committed for 112 s. The upload had twenty seconds plus its bytes at 32 kB/s, which can be a quarter of an hour. Its hedges had the same name, and probably waited behind it.
The leader had found the worker, and kept it, as another had gone for slowness in the last five minutes. To drop that objection alone would have evicted a sound worker for each such request.

So three faults have to be told apart, which all look like silence:

| fault | what helps | the evidence |
| --- | --- | --- |
| a dead connection | another request | a sample shows that the upload should have ended |
| a name that the store doesn't take | another name | objects of that size are stored under other names, and this one is not |
| a worker's path | another worker | others store as much, and it doesn't; or it blocks two generations in a row |

A narrow link and an outage give none of this evidence, so they are waited out.

## Another request (`store/bucket/hedge`, `store/bucket/samples`)

The old timeouts only ever grew during a fault, since only answers lowered them. Every wait is now ended by something fresh.

- **A cap on all timeouts** was the first idea. At a latency of 9 s it makes five attempts of each request, at a store that is overloaded already. Only one request in 2 s now goes ahead of the learnt timeout, and if that wins, the latency is learnt anew. Of 100 requests at 9 s, at most five are hedged.
- **Replacing a hedge every 2 s** never ends if the store is slow and the first connection is dead too. Earlier hedges of small requests go on. Of a large one, the last whose number is a power of two goes on.
- **Dropping the pool** after a hedge has won would do so for each straggler. With the latency reset, a dead connection costs 0.3 s, so we left the pool alone.
- **A sample of 256 KiB every 2 s** would fill a link of 130 kB/s, since an abandoned upload goes on from its buffers. Samples of 16 KiB now pace the large ones.

## Another name (`store/bucket/stuck`)

The leader names a catalog, and a copy of the log, just before it stores them, so it simply tries the next of eight names. Its lookups fall back on a listing.

A worker can't: its runs and its manifest have the names in them, and are uploaded together.

- **An alias, which readers try after the name,** would cost no recovery. But a key that hangs for writes may hang for reads, and each reader would need 5 s to find that out. Lookups, backups and the collector would all have to know of it.
- **Packing the flush again** needs its runs to be rewritten in the caches too.
- **A new generation** gives new names with no new mechanism. We chose it. It costs the statements in flight, so it takes three twins to prove the case: with one, a store that loses 30% of its requests would give about one upload in forty for stuck.

A tester, which was a model, broke the first version of the twins in three ways. They were zeros, and so overtook sound uploads on a path that compresses; they are now noise.
Six seconds of `SlowDown` for one key cost a recovery; such an answer now has 20 s. And a twin could take the last room of a full bucket; it is now deleted at once.

## Another worker (`control/leader/deadlines`)

The first blockage costs a generation, and the second the worker. A generation's first commit stores only manifests, so a blockage is forgiven only by a commit with half as many bytes of rows.

Our first rule for a troubled store evicted a worker after 20 s of blockages in a row. With one name in sixteen hanging, a sound worker of four went in the second of three such minutes. Trouble that passes from one worker to another now has to last for a minute on one.
In the third, the minute's first two blockages met one worker. So the second must now be of the same kind as the first: rows, a vital object, or its replica.

With a quarter of all requests lost, the older rule for slow uploads still evicted a sound worker, in about one such minute of four. Each lost sample had cost the upload two seconds, and we remembered others' trouble for only eight.
A sample is now repeated as soon as any small request. And for a minute after others have had trouble, a slow upload only counts as a blockage.
That left two such minutes in nineteen, both in their first ten seconds, when no other upload had been overdue yet. So an upload that has needed a hedge counts as trouble too. Then nobody was left out in sixty bad minutes, half of each kind.

An epoch that hangs is reported by its own worker (`node/worker/watchdog`), since to the leader all members look alike: each waits for the others.

In seed 6500003 one of two workers had narrow links. It was left out, came back after 15 s, and stayed, as no quick link was left to compare with. For a minute after its eviction, a slow link of its own is now enough.

## What is still wrong

- **Each stuck name costs 4 to 7 s and a recovery.** With one name in sixteen hanging, writes to four workers waited for up to 75 s, as only one generation in four got through. Among 120 workers, one name in a few hundred would do the same. Only an alias would help there.
- **The first two blockages of a bad minute can meet the same worker and the same kind of object.** Nothing then shows that the store is at fault, and the worker is out for 15 s.
- **A takeover's notice has one name,** which all leaders must agree on. If the store doesn't take that, no new leader starts.
- **A worker that computes for ever looks like one large write.** It goes after about 90 s.
