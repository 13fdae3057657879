# Recovery

**Problem.** Any node may die, pause or be cut off. Commits must resume within 10 s, a busy machine must not look dead,
and no answer may depend on a clock.

**Chosen: nothing is repaired.** Any failure ends the generation. The leader raises the next one in the
[commit log](commit-log.md), and all workers open the last commit again, keeping their caches. A worker's seat never
outlives its link to the leader, so the two agree that a generation is over without having to talk.

**Leadership rests on the log alone.** A standby claims the log after 3 s in which the entry hasn't moved and the leader
hasn't spoken. Leases in etcd would be a second mechanism, which the folder lacks, and the commit would still need its
compare-and-swap. A leader that can't write to the log, or has no workers, keeps quiet on purpose.

**One failure detector.** The first plan had heartbeats in the leader's state machine. But exchanges, calls and streams
each needed a timeout too, and no fixed timeout suits a call that may scan for a minute. So every link has heartbeats,
and breaks after six silent waits of 0.5 s. Counting waits, not time, keeps a node that was stalled from blaming others.

**Heartbeats aren't enough.** A worker that can dial out but can't be dialed looks healthy to the leader. So a member
that fails to dial another says so, and the leader leaves the other out for 15 s. At first only the exchange reported
this. That missed the first member, which dials all the others and is dialed only by streams: its producers could never
connect. Now every dial within a generation reports.

**Whom to blame.** Leaving out whoever was accused goes wrong when the accuser is at fault: one of 8 workers that couldn't dial had the
healthy ones left out in turn, and nothing committed. With two, both were blamed, and so both were kept. Now the leader keeps the failed
dials as a graph, and picks a set of workers with no edge inside it, those with the fewest edges first (`control/leader/reachability`).
One edge says nothing about which end is at fault, so both ends *check*: they dial all workers and are dialled back. The next generation
doesn't wait for that; if its guess was wrong it is given up when the answer comes, which is no later than waiting would have been.

| option | why not |
| --- | --- |
| count accusations over generations | each costs a dial's timeout and a recovery, and the last worker in the mesh dials only for streams: too slow for 10 s |
| all workers probe each other all the time | a dial for each pair, for ever, to prepare for something rare |
| try the worker again in a generation, every 15 s | that was the old way, and stalled commits each time; a check costs the others nothing |

A newcomer makes the same check, and like every node must first [show that its store is the leader's](identity.md).

The leader also tells all workers which peers are worth dialling. Reads of an older commit went to its members, and waited out a dial's
timeout in each statement if one was gone. **Left out:** with a single member and a single newcomer that can't reach each other, the member stays, even if it is at fault.

**What a client is told.** A write gets its receipt before its worker starts to upload. Without a receipt it can't be in
any commit, so it is tried again for 6 s, and then fails with `57P03`. With one, but no word of the commit, the log is
asked; only if that doesn't show it is the answer `40003`.

These waits have since been shortened: see [failover](failover.md).

## Measured

Seconds from the fault until a `FLUSH` sent 0.15 s later returned. Three workers and two coordinators on one machine,
a development build, three streams, a counter being updated and a throttled backfill. One trial each. Readers checked
offsets against views and acknowledgements throughout, and found no violation; the backfilled view came out exact.

| fault | folder | etcd and SeaweedFS |
| --- | --- | --- |
| worker killed | 0.56 | 0.61 |
| worker stopped | 4.51 | 4.52 |
| worker drained, or joining | 0.16 to 0.18 | 0.16 to 0.17 |
| leader killed | 3.27 | 3.22 |
| leader stopped | 3.60 | 3.58 |
| leader killed, and started again | 0.26 | 0.27 |
| leader and a worker stopped together | 6.56 | 6.61 |
| all killed, and started again | 0.47 | 0.57 |
| etcd, or the store, stopped for 12 s (from its return) | | 0.18, 0.24 |

For false alarms, four workers of four threads and two coordinators were pinned to two cores, to load 3 million rows and
build 38 views. They stayed in their first generation.

`seamline chaos` printed 13 to 18 s for some kills that overlapped other faults. We took that for a slow takeover. But in each of
the five of one run, both coordinators or all workers were out, and the nemesis held that for its 12 s. Commits resumed 0.4 to 1.9 s
after the heal, which the checker now judges.

**Left out.** A generation that always fails, as on a write over [damaged rows](../docs/reference/operations.md#damage), is started
again and again, up to 2 s apart; the table that causes it is not set aside. A worker that has lost the leader for 20 s no longer holds
garbage back, so its long reads can then fail.
