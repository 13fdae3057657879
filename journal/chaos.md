# Checking the promises from outside, while nodes fail

**The problem.** Tests by the authors of a protocol share its blind spots. `seamline chaos` was written from the documents
alone, and must judge a history in which many writes have an unknown outcome. [docs/chaos.md](../docs/internals/chaos.md) has
the list.

## No search

A general linearizability checker searches over orders, and each write of unknown outcome widens the search. Here the
tables are shaped so that one read says exactly which writes it holds: source offsets for streams, a base-4 digit for each
increment, a keyless table for inserts. All statements commute and none is sent twice, so one that was left open may land
at any later time without confusing the check. Judging is then a replay and some comparisons. No other design was built.

The cost is small tables, since every row of every read is kept: 146 MB of history for 200 faults.

## Can it fail?

- Unit tests plant a violation of each promise in a small, sound history, and require exactly those promises to break.
- On a real cluster (`--connect`), the store was swapped for a copy 3 s old and all nodes were killed. Ten promises broke,
  each with the right evidence: epoch 479 read after 577, epoch 484 with two contents, lost increments, a dropped view back.

## What it found

| | evidence | fix |
| --- | --- | --- |
| `seamline.views` showed DDL that was not committed | A view was listed, then missing for a read. One was `backfilling` for 12 s, and then its `CREATE` got `57P03`. A ready view vanished for 6.5 s under a `DROP` that got `57P03`, and came back. | The set of views and their readiness come from the commit. |
| A new leader reported `rows_scanned = 0` | 4,189, then 0, then 4,444, with the leader and a worker paused. No work had been repeated, but nobody outside could know. | Never less than the commit's progress. |

In the runs before those fixes, about 750 faults, it found no wrong row, lost write, early acknowledgement or undocumented error.

## After the fixes

The seeds that had failed were run again, with the original checks. Dev builds, on a busy 32-core machine; the last three
rows are of a later commit (`3fb8130`). None had a violation or an untested promise.

| run | faults | minutes | lone kills | to the next commit: median, worst | worst staleness |
| --- | --- | --- | --- | --- | --- |
| folder, seed 2 | 200 | 9.5 | 38 | 0.6 s, 3.4 s | 2.3 s |
| etcd and SeaweedFS, seed 3 | 100 | 6.8 | 26 | 0.6 s, 3.4 s | 0.9 s |
| folder, seed 6: 60,000 keys, 15,000 changes a second, 1,024 partitions, 50 ms barriers, a 4 MiB cache | 60 | 4.1 | 9 | 0.8 s, 4.0 s | 1.4 s |
| folder, seed 5 | 200 | 10.1 | 42 | 0.6 s, 3.3 s | 2.5 s |
| folder, seed 7: 5 workers, 7 partitions, early commit off | 80 | 6.6 | 13 | 0.6 s, 3.2 s | 3.6 s |
| etcd and SeaweedFS, seed 3780696574 | 101 | 6.6 | 22 | 0.6 s, 3.4 s | 0.6 s |

## Repeated by a second checker

Someone else who had not read the engine ran `seamline chaos --faults N` with fresh seeds, on dev builds. Each was run once.
**One had a violation**, the last; none had an untested promise.

| commit | run | faults | lone kills | to the next commit: median, worst | worst staleness |
| --- | --- | --- | --- | --- | --- |
| `92b260e` | folder, seed 905025667 | 200 | 36 | 0.6 s, 3.4 s | 1.7 s |
| `92b260e` | etcd and SeaweedFS, seed 1617232921 | 100 | 18 | 0.6 s, 3.3 s | 1.6 s |
| `f082e07` | etcd and SeaweedFS, seed 1159464896 | 100 | 19 | 0.6 s, 3.3 s | 1.4 s |
| `f082e07` | folder, seed 3163294428 | 200 | 38 | 0.6 s, 3.3 s | 1.7 s |
| `afab167` | etcd and SeaweedFS, seed 2004520362 | 100 | 20 | 0.6 s, 3.3 s | 1.7 s |
| `afab167` | folder, seed 1721437912 | 201 | 31 | 0.6 s, 3.3 s | **6.2 s** |

**Promise 21 broke once,** for 24 batches of one producer. A brief cut had a worker left out for 15 s, which outlasted the cut.
A join then ended all streams, and the producer connected again to that worker. It held the stream for its 6 s of waiting, while the
others went on committing. Nothing was lost or wrong. A worker that is left out now passes streams on, as a scanner does.
Test: `a_worker_that_is_left_out_passes_streams_and_writes_on`. With that fix (`4a8f077`) the same seed ran 201 faults with no violation,
and the simulation's seeds 100000..120000 passed.

Some commits earlier, they tried by script what the checker leaves out: cancelling a `CREATE` or letting it time out, `ALTER`,
`DROP TABLE ... CASCADE`, `ON CONFLICT`, `53000` and `--backfill-only`. In the midst of each came `kill -9` of the client's worker, another,
the leader or all nodes, or a hang. All of those held, as did `72000` and reads with no coordinator.

One promise did not: that `FLUSH` and a look settle a `40003`. A write that timed out during a recovery landed after the look, in
7 of 9 such cases; after the [fix](bugs.md), in 0 of 9. The checker can't see this, as it lets an open write land at any later time.

## A third checker, after indexes, sources and subscriptions

A third person who had not read the engine added promises 27 to 30 and ten kinds of view, and reviewed 22 to 26. Those could fail,
but a subscriber or a source's later copy that stood still would have passed. Both must now catch up as the run ends.

Release builds and fresh seeds, each run once. **None had a violation** or an untested promise.

| commit | run | faults | lone kills | to the next commit: median, worst | worst staleness |
| --- | --- | --- | --- | --- | --- |
| `d74196d` | folder and `--sources`, seed 802781330 | 200 | 35 | 1.3 s, 4.4 s | 2.4 s |
| `d74196d` | etcd and SeaweedFS, seed 1436967497 | 100 | 18 | 0.8 s, 3.7 s | 1.6 s |

Nor had nine runs on earlier commits, with 719 faults. Two scripts, under 71 kills and pauses, found nothing either: one raced
updates that search 400,000 rows, settled each `40003` by `FLUSH` and a look, and demoted and dropped users; the other sent random DDL.

Recovery is slower than it was. In the first run a killed worker cost 0.6 s at first, 2.2 s nine minutes in, and under a second
again at the end. The cause is not known. Subscribers' retained changes were the guess, but 3,000 retained commits cost nothing
in a trial of their own (0.55 s either way).

## A fourth checker, after warm caches, shared queues and long reads

A fourth person who had not read the engine added promises 31 and 32, views that queue for one index, a subscriber that lags by minutes,
and that every worker gets a share. Release builds and fresh seeds, each run once. **None of these had a violation** or an untested promise;
a run [on real machines](real-machines.md#with-subscribers) did. `ebd734c` has the last fix.

| commit | run | faults | lone kills | to the next commit: median, worst | worst staleness |
| --- | --- | --- | --- | --- | --- |
| `686e420` | folder and `--sources`, seed 4279630554 | 120 | 28 | 0.6 s, 3.3 s | 0.5 s |
| `686e420` | etcd and SeaweedFS, 60,000 keys, 15,000 changes a second, seed 1916956521 | 70 | 12 | 0.9 s, 1.4 s | 3.1 s |
| `f26b46d` | folder and `--sources`, seed 2913884110 | 200 | 41 | 0.6 s, 3.3 s | 0.8 s |
| `f26b46d` | etcd and SeaweedFS, seed 1549072259 | 121 | 24 | 0.6 s, 3.4 s | 1.8 s |
| `d2961d1` | folder and `--sources`, seed 417328689 | 200 | 39 | 0.6 s, 3.4 s | 0.9 s |
| `d2961d1` | etcd and SeaweedFS, seed 1154148334 | 122 | 25 | 0.6 s, 3.3 s | 1.4 s |
| `d2961d1` | etcd, SeaweedFS and `--sources`, 30,000 keys, seed 4147555109 | 100 | 24 | 0.8 s, 3.4 s | 1.3 s |
| `ebd734c` | folder and `--sources`, seed 2366506134 | 160 | 33 | 0.6 s, 3.3 s | 0.8 s |
| `ebd734c` | etcd and SeaweedFS, seed 1869561574 | 120 | 23 | 0.6 s, 3.4 s | 0.3 s |

Nor had five runs on earlier commits, with 324 faults. After a lone pause or a heal, a commit came within 5.0 s. A script deleted a Kafka topic
and made it anew amid a kill or a pause, 20 times each on three commits up to `d2961d1`: the table always stopped, and never showed a new message.

Runs have gaps of 13 to 40 s without a commit. Nearly all are the nemesis's, which held down every coordinator, every worker, the log or the
bucket. Two kinds were the system's, though no numbered promise covers them:

- **[Two coordinators took turns](bugs.md#two-coordinators-took-turns),** twice, for 15 and 16 s. After the fix, seed 4279630554 ran again with no
  violation. Under the same cuts commits now came in between, but the coordinator that was cut off still took the lead once from the sound one.
- **A cut between the only two workers** held up all streams until it healed, 12 s later, on `d2961d1` and on `ebd734c`. The first time, the leader
  kept trying both; the second, it left one out after 10 s, and took it back at once. This was [fixed later](bugs/a-worker-that-was-left-out-held-streams.md). Among four workers, on real machines, one was left out after 7.7 s.

## A fifth checker, after trailing views, planned joins and the paged store

Someone who read the documents but no source recorded clients of 46 shapes of view, at about 2,000 changes a second over 120,000 rows, and compared their reads with a replay in SQLite.
Nodes were killed (and came back with their folder, an old one or none), paused, added and drained, and their caches damaged. The checker caught all seven errors planted in its record.

| | an earlier build | `fd35673` |
| --- | --: | --: |
| runs, and faults | 5, 148 | 3, 145 |
| reads of views compared, and stale reads | 10,219; 7,760 | 8,005; 5,732 |
| wrong answers or lost writes | none | none |
| most staleness while no node failed, s | **8.2** | 2.2; 4.4 with `--slow-store` |
| `seamline chaos`: faults, and violations | 305, none | 300, none (seeds 2846731061 and 347632196) |

- **The 8.2 s broke the fourth promise,** once: a second view began to trail beside another, just after damage to a cache, on a machine with twice the load that it had cores for.
  It did not recur, and **nothing was changed to fix it.** Our guess is that a view's try at rejoining gets a budget that grows with its backlog.
- In that run, streams resumed after 11.6 to 13.7 s when faults overlapped. At `fd35673`, two short pauses and costly batches left a producer without an acknowledgement for 9.5 s.
- Not covered: heavy load, long backfills, S3, etcd, power loss, sources and sinks, and types other than `bigint`. Only `seamline chaos` cut the network.

## Eight workers, and faults while a view trails

`--only` deals one kind of fault, and the report counts the faults that were seen to do what they are for: logs that had really lost entries, and
kills and resizes that came while a view trailed. The test suite takes etcd back under load that way.

`seamline chaos --workers 8 --faults 40 -- --second-homes on` (seed 3863861764), on a machine with three times the load that it had cores for,
had no wrong answer, but broke promises 19 and 32:

- **Producers never caught up** after a restart of all nodes. A stream that enters away from its home sent one batch for each round trip, and through
  starved proxies that was 16 a second, of the 20 that fell due. Batches that have already arrived now travel together.
- **A dialling cut stopped commits for 12 s,** as all nodes lost even the coordinators. We put that down to the proxies: at a cut, each connection searched `/proc` for
  its dialler before it passed on another byte. One search now serves them all.

With both changes the same seed had no violation in 41 faults, on a machine with two thirds of that load. Nor had two workers, with `--only DiallingCut` (12 faults)
and `--only Isolate` (25).

## Partial faults, copies, and each client's wait

The deck gained slow nodes, hung disks, bad links, a bucket that refuses, and wrong clocks; the checker gained promises 35 to 42.

- **Copies are judged by the subscribers.** A sink's receiver, a restored backup and a `CREATE TABLE AS` each show some epoch that perhaps no read saw. Replaying to it needs its offsets, which
  none of them has. A subscriber is told every epoch, and is itself compared with every read. So all three share one comparison.
- **Times and answers are judged apart.** On a crowded machine chaos's own proxies starve: finding who dialled a connection has taken seconds, so that a cut of one node silenced all. That can't make an answer
  wrong, so `--untimed` runs anywhere. Times are judged on cores of their own (`tests/faults/test_drills.py`).
- **A write that has been taken has no limit of 6 s.** It waits for its commit or for a recovery, as an error could only say `40003`. It is held to the 10 s of commits instead.
- **The checker blamed the cluster wrongly** for the kill of an only worker, and for a subscriber that gave up before the end of a large snapshot. Both are mended.

Fresh seeds, each run once. The engine is that of `b9a03e0` with `6dbd45f`, unless another is named. Untimed runs shared 24 to 28 cores with a load of about 220. **No answer was wrong, and no write lost.**

| run | seed | faults | violations |
| --- | --- | --: | --- |
| untimed, folder | 1190032715 | 28 | none |
| untimed, folder, `--sources` | 1622526326, 964237733 | 6, 40 | none |
| untimed, folder, 2 workers | 3468467508 | 50 | none |
| untimed, folder, 8 workers, second homes, 512 MiB | 712511643 | 37 | none |
| untimed, etcd and SeaweedFS, `--sources`, 512 MiB | 4128128949 | 38 | 16: a view was given up after 50 s of staleness. That is admission at work on a starved machine, perhaps with a Kafka client spinning under a faked clock (below), and `--untimed` now allows it |
| untimed, folder, `79cdcfa` | 4210383537, 3332655215 | 31, 28 | none |
| untimed, folder, `--sources`, `79cdcfa` | 3109909011 | 20 | 19: a worker whose clock was 220 s ahead read no Kafka for as long. That is libfaketime, which fakes the deadlines of librdkafka's `cnd_timedwait` and not the call. Such runs now fake only coordinators' clocks |
| untimed, folder, `--sources`, `79cdcfa` | 2214743024, 2422710263 | 20, 20 | none |
| untimed, `0f0c835`: folder; with `--sources`; etcd and SeaweedFS with refusals only | 1241815911, 4039860566, 371150389 | 29, 20, 11 | none |
| untimed, etcd and SeaweedFS, `0f0c835`: 2 workers and `--sources`; 8 workers and second homes | 2098610647, 3863861764 | 45, 40 | 2, 15, 19: [sound objects were called unreadable](bugs/stalled-connections-taken-for-damage.md), so clients got `58030`, a ready view was built again, and its subscriber got `72000` |
| the same after that fix, 8 workers, refusals and hung disks only | 1426613081 | 10 | none |
| timed, kills, pauses and resizes, 100,000 keys: the first engine; `bc539f8` twice | 52848819, 2688996874, 3859247266 | 12 each | none |
| crowded but timed, etcd and SeaweedFS, partial faults | 1298548218 | 11 | 21, 32, 35, 36: the starved proxies, which then held up all connections at each cut |
| timed, folder, partial faults | 2619597040 | 13 | 36: four writes took over 7 s, three of them behind a narrow link. Writes then had the limit of other calls |
| timed, etcd and SeaweedFS, partial faults and cuts | 3874287541 | 14 | 35, 36: **a narrow link** |
| timed, kills, pauses and resizes, 200,000 keys, 10,000 changes a second | 3221883349, 2284071158, 3405300827 | 12, 12, 14 | none. A producer waited for 2.9 s at most, and views were 1.6 s stale |

**A narrow link between workers stops commits,** and is a known issue. At 140 to 400 kB a second the worker passes the checks of 32 KiB, so it stays a member, and an epoch took up to 22 s.
On cores of their own, commits got past every other lone fault within 7 s.

**Nobody was left out wrongly** in half an hour of the standard load (`b9a03e0`; 500,000 rows, 2,000 changes a second, 30 views, 3 workers) on the crowded cores, nor in another with `--slow-store`.
Each had one generation. Staleness reached 2.7 s and 3.6 s.

## Wrong guesses

- For the first two symptoms of uncommitted DDL I blamed the checker, since the system views "show the present", and
  relaxed it twice. The third symptom showed that they were one fault of the system: looking in `seamline.views` is the
  obvious way to resolve a `40003`. The original checks are back. A reviewer compared them with the first version,
  and found the same logic.
- Nodes that "crashed" were the harness's doing. Other clusters on the machine took a node's ports while it was down,
  so each run now has a loopback address of its own. A paused node got SIGHUP when the calling shell exited, so each has
  its own process group.

## A sixth outside check

A checker who had the documents and not the code recorded clients through 127 faults of its own on `1c8e3bb`, with second homes on, at about 5,000 changes a second.
It compared 10,022 reads of views, 6,118 of altered or truncated tables, 5,532 epochs of subscribers and 487 reads of restored backups with its model, and found no violation.
Between faults, staleness reached 3.1 s. `seamline chaos --faults 150` also passed twice, once with 8 workers.

On an earlier commit it had found **a silent wrong answer:** a shared index was seeded from a filtered view's state, so its later readers missed rows. `1f713c5` fixed that.
It did not try loads near capacity, sources, sinks, S3, etcd or power loss.
