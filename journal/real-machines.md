# On real machines

**Problem.** On one machine nothing loses power, packets aren't silently dropped, and all nodes share a clock.

## Set-up

Ten virtual machines, linked by tunnels. Three of 2 cores each ran etcd and SeaweedFS (master, volume server, filer with S3; two
copies, synced), as [storage.md](../docs/reference/storage.md#ways-to-lose-data) says. Four of 2 cores were workers, and two of 1 core coordinators,
each with HAProxy in front of the three gateways. Nothing restarted a Seamline process but the return of its machine's power. The
tenth was never hit, could reach both sides of every partition, and ran the checker:

```sh
seamline chaos --connect URL,URL,URL,URL --duration 480 --seed 1 --keys 30000 --rate 5000
```

A loss of power kills a machine's processes and drops what they hadn't synced. A single machine was cut off first, so that it went
silently. The tenth machine also sent a plain `PUT` twice a second, to tell the bucket's outages from ours.

## With subscribers

The faults are those of the next section, under the checker's later load: subscribers, indexes, replacements, transactions and long reads.
Promises 1 to 19 and 26 to 31 are judged. No run had a wrong row, a lost write or a crash. The last fix, `ebd734c`, was not run here.

| commit | seed | verdict |
| --- | --- | --- |
| `686e420` | 4158637563 | **Broke 15 and 19.** When the leader's clock jumped ahead, [all six subscribers got `72000`](bugs.md#a-clock-that-jumped-ended-all-subscriptions) and could never resume. |
| `f26b46d` | 4095849752 | Passed, though it has the same bug. |
| `d2961d1` | 4158637563 | Passed, with the fix: 21,652 reads, 2,359 statements and 353 views. A first start was given up, as no fault had been injected. |

So a pass here says little about that fix; probably the bucket refuses a leader with a wrong clock before it can commit. On one machine with a folder store,
libfaketime moved all nodes' clocks by +1 hour, -1 hour and +2 days under `chaos --connect`. `f26b46d` broke 15 and 19; `d2961d1` and `ebd734c` passed.

| fault | longest wait for a commit in each run, s |
| --- | --- |
| a worker loses power | 4.8; 4.5; 4.4 |
| the leader is cut off, in three ways | 3.8; 5.4; 4.4 |
| a worker is cut off, in two ways | 4.8; 6.0; 9.0 |
| a coordinator, a worker and a storage machine are split from the rest | 32.3; 40.0; 34.6 |
| a clock is an hour wrong, in four ways | 6.5; 7.3; 6.5 |
| a worker is destroyed and replaced | 5.8; 6.3; 3.9 |
| a storage machine loses power | 50.8; 100.1; 71.3 |
| all nine lose power | 27.4; 26.2; 25.9 |

The loss of a storage machine still costs more than the bucket's own outage: plain `PUT`s were failing for the first 35, 78 and 33 s of those waits.

## Before subscribers

Commit `afab167`: **no violation** of promises 1 to 19, in 17,391 reads, 2,225 statements and 155 views. No node ended unasked.
From one to four backfills were running at each fault, and none repeated more than 4.9 s of work.

| fault | lasted, s | longest wait for a commit, s |
| --- | --: | --: |
| a worker loses power | 13 | 4.6 |
| the leader is cut off: both ways; from sending; from hearing | 12 | 3.8; 4.0; 4.0 |
| a worker is cut off: both ways; from sending | 12 | 4.8; 4.8 |
| a coordinator, a worker and a storage machine are split from the rest | 25 | 33.5 |
| the leader's clock is an hour ahead; behind | 10 | 5.9; 7.0 |
| a worker's clock is an hour ahead; behind | 15 | 6.5; 6.0 |
| a worker is destroyed, and replaced by a fresh machine | about 50 | 4.4 |
| a storage machine loses power | 105 | 32.0, then 16.8 |
| all nine lose power | 5 | 26.4 |

The long waits are mostly the bucket's: SeaweedFS took no `PUT` for about 30 s whenever one of its machines fell silent. After the
loss of a storage machine we waited longer than that, by up to 40 s. Probably requests that had hung sat out their timeouts of 30 s;
this was not looked into, and is not fixed.

## The runs before it

No run had a wrong row, a lost write, an undocumented error or a crash of Seamline. The load and the seed never changed.

| run | verdict | what was wrong | what changed |
| --- | --- | --- | --- |
| 1 | broke 17 | A new leader reported 0 rows scanned. | Found on one machine too, and [fixed](bugs.md). |
| | | After the loss of all power no volume server started: `weed fix` stops at an empty volume. | They were removed by hand, 2 minutes later, and all was there. Now the start script does it. |
| | | One worker's wrong clock stalled all commits. | It is [left out](bugs.md#one-worker-without-the-store-stalls-all-commits). |
| 2 | broke 17 | 14.6 s of a backfill were repeated, as it had gone on during an outage of the bucket. | [Scans wait](bugs.md#a-backfill-runs-far-ahead-of-a-commit-that-is-stuck). |
| 3 | passed | Only a storage machine was off, for 150 s, to explain that outage. The bucket was out for 210 s: filers hung on the silent etcd member. | Each filer gets only its own member. |
| 4 | passed | | |
| 5 | broke 18 | A view over equal rows outran its rate limit. | [They count as stored](bugs.md#a-scan-over-a-view-with-equal-rows-outruns-its-rate-limit). |
| 6 | passed | | |
| 7 | broke 18 | On `92b260e`, which lacks the fix of run 5. It was stopped before its last fault, to run a newer commit. | |

The storage machine stayed off for 30 s in run 1, 60 s in run 2 and 105 s from run 4, to see the bucket go on without it.

**Wrong guess.** After run 2, SeaweedFS's master, which takes over a minute to give up on a volume server, seemed to explain the
outage. Run 3 outlasted that, and showed the filers.

## Recovery in a long run

```sh
seamline bench --scenario kill-worker --threads 1 --copies 2 --seed 1      # or kill-leader, or join-drain
```

This is the standard run on half its cores, with each new view twice and all 16 at once, so that a round of backfills lasts over
60 s. Each scenario had an 8-core EPYC virtual machine, with a folder store; their speeds differed by up to a half. A node comes back,
empty, only once the cluster has recovered without it. A fault counts towards the ten only if the backfills outlast its node's return;
one that doesn't is in the figures all the same.

On `afab167`, all views were exact. The worst of each, in seconds; the targets are 10, 10, and 5 for a drain or a join:

| scenario | faults | resumed | scanned again | staleness while away | staleness on its return |
| --- | --: | --: | --- | --: | --: |
| `kill-worker` | 10 | 3.33 | 1.93 (45.6M rows) | 5.07 | 4.28 |
| `kill-leader` | 12 | 6.24 | 1.57 (42.4M rows) | 7.84 | 2.80 |
| `join-drain` | 10 | 2.00 | none | 3.54 | 4.32 |

"Resumed" is from the signal until a read shows all that was due by then, which is later than the first commit. Rows scanned
again are the fall in `rows_scanned` over all views, and their time is the longest that any view had taken over them. That
column sees neither read-aheads in flight nor a view's later stages, which are committed in the same way but not counted.

Joins missed the target twice on the way. Before the governor they reached 5.9 s, and 7.8 s after a kill, with 40 views over 100M
rows. With it they reached 6.5 s at 200M, until [a new generation started warily](bugs.md#a-join-in-the-middle-of-heavy-backfills-breaks-the-five-seconds):
4.4 s on the same machine. That margin is thin. A worker joins with an empty cache, which on a distant bucket would take longer to
fill; this was not measured under the standard load.
