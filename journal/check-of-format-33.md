# Every promise at `96701e79`, under 616 faults

A model that wrote none of the product made this check, and no person did. It gave [each promise](../docs/promises.md) its verdict.

**No answer was wrong, and nothing was lost,** in 616 faults on real processes and 5,000 fresh seeds of the simulation. Four faults of time or of an error's code were found, and none is mended.
The cause of one is unknown. Later commits, among them a change to how sums are rewritten, were not run.

## Method

[The outside check](outside-check.md) lacked the newest features, so it got a mix of clients, `--mix large`:

| | what runs | how it is judged |
| --- | --- | --- |
| hot keys (row 171) | Seven in eight of 1.2 million rows have one key. Joins, `min`, `max` and a top 3 are built again and again while rows and the key's match change. | Each transaction has a number, which each read takes along. DuckDB replays the transactions up to it, and runs the view's query. |
| backfill-only workers (172) | Two of them, under views of up to 1.2 million rows. They are killed, paused and cut off during backfills. | The same. |
| recursive views (170) | Reachability, a closure, hops and depths, over 70 vertices whose edges and depth keep changing. | The same. |
| Iceberg sinks (169) | One of a busy table, and one of a view that keeps being replaced. The link to the catalog is paused or reset. | pyiceberg reads the current snapshots. Their sums by group must be those of the epoch that they name, and never go back. |
| loads (132) | 1.2 million rows of Parquet, mostly into a table without a key, where a row that is loaded twice shows. Kills are aimed at them. | The table and its view have all rows once, or none. |
| an upgrade (82) | `7216076e` begins seven backfills. All nodes are killed under load and start as this release, and two are killed again. | Each of those views is compared as above. |

Nine falsifications of a real history, at least one for each of these rows, were all caught (`--doctor`). The 46 older ones were not tried again.

The build was a release build, with the stores in memory. The runs had eight cores of a busy machine to themselves. Seeds 47101 to 47103, 47141 and 47142 had four each.
The others shared four in pairs and kept them fully busy, but for two that ran on the crowded rest of the machine.

## The outside check

All runs had `--timed`, and none missed a time. Most faults lasted under 4 s, except in 47103 and 47132, so those two say the most about recovery times.

| seed | clients, workers, store | faults | calls | rows broken |
| --- | --- | --- | --- | --- |
| 47101 | large, 3 workers, a folder, upgraded | 49 | 147,894 | 20 |
| 47102 | large, 3 workers, a bucket, upgraded | 49 | 167,700 | 20 |
| 47103 | large, 4 workers, a bucket | 23 | 155,553 | 20 |
| 47113 | features, 3 workers, a folder, upgraded | 41 | 147,519 | 10, and so 90 |
| 47114 | towers, 3 workers, a folder | 24 | 85,047 | none |
| 47123 | stories without the large requests, 3 workers, a bucket | 47 | 152,143 | none |
| 47132 | a few clients, 3 workers, a folder; only `deafen_leader`; crowded | 5 | 45,074 | none |

At worst, views were 4.5 s stale (rows 25 and 26), and a producer waited 3.0 s for a death (62), 6.3 s for a cut (63) and 3.7 s after a heal (64).
The runs read 1,879 Iceberg snapshots, and built 46 views with spread keys. Of 138 loads, five went on past a kill and three started over. Seven views were in the middle of their scan at the two upgrades.
The backfill-only workers computed for 159 s.

## `seamline chaos`

Only [checks of time](../docs/internals/chaos.md) were violated.

| seed | flags | faults | violations |
| --- | --- | --- | --- |
| 47111 | a folder | 90 | 1, of check 35 |
| 47112 | a folder, 5 workers, sources | 70 | 17, of 32, 35 and 36 |
| 47121 | a bucket, sources | 70 | 12, of 32, 35 and 36 |
| 47122 | a bucket, 2 workers | 70 | 7, of 35 and 36 |
| 47131 | a folder, 5 workers, sources, `--only Isolate`; crowded | 24 | 7, of 32 and 35 |
| 47141 | a bucket, sources, `--only Isolate,Partial` | 30 | 17, of 32, 35 and 36 |
| 47142 | a folder, 5 workers, sources, `--only Isolate,Partial` | 24 | 1, of 36 |

## The simulation

| first seed | seeds | failed | first seed | seeds | failed |
| --- | --- | --- | --- | --- | --- |
| 847000 | 1,000 | | 6047000 | 80 | |
| 1847000 | 900 | | 6247000 | 80 | |
| 2847000 | 500 | | 6347000 | 80 | 6347079 |
| 3847000 | 300 | | 6847000 | 80 | 6847076 |
| 3947000 | 200 | | 8847000 | 600 | |
| 4847000 | 130 | | 8947000 | 250 | |
| 5847000 | 800 | | | | |

The ranges whose seeds take eight times as long got fewer.

## The failures

### Deep recursive views

In each run of `--mix large`, the closure of 70 vertices was still unreadable at the end: after 300 s, 90 s and 270 s. Views of 1.2 million rows were built beside it meanwhile.
Two standing recursive views gave `55S02` in transactions for up to 22 s at a time, while they got more levels.

A build takes about five epochs for each level of depth, whatever the rows: 39 for a chain of 5, 112 for 20 and 254 for 45, against 8 for a join (measured at `07a81d63`).
On an idle cluster the closure of a changing chain of 70 was readable after 24 s. On a busy one each epoch is longer, and in 47101 `throttled_by` was mostly `live load`, so the view also failed to catch up or to find room. That part was not traced.

### Commits that stop during a cut

In six runs of `seamline chaos`, one node was cut off and commits or streams stopped for 11 to 53 s, often until the heal. The longest stall met a second fault after 25 s. In each case that was read, **nodes that were not cut** couldn't dial each other or the store, or a standby didn't take over from an isolated leader.
**The cause is unknown.**

- The suspect is the tool's proxy. While a cut stands, it searches `/proc` for the owner of each new connection, one search at a time, and cuts a connection whose owner it doesn't find.
- The outside check has a process for each link, and never showed this. A leader that heard nobody was replaced at once there, five times in five (47132).
- A wrong guess was that the machine's 15,000 sockets and the shared cores made that search slow. Seeds 47131, 47141 and 47142 ran in a network namespace, the last two on cores of their own, and 47141 had the longest stall of all.
- Nor did reading `/proc/net/tcp` miss an open socket, in 30,000 tries.

The next step is to log the proxy's searches in `seamline chaos --seed 47141 --only Isolate,Partial`. Two more misses were not traced: writes took 13 s in 47112 and 12 s in 47142, each while one worker's links were narrow.

### The others

| seed | what happened | cause |
| --- | --- | --- |
| 47113 | `CREATE SINK` to Kafka gave `22023`, "Meta data fetch error: OperationTimedOut". The client didn't try again, so its topic stayed empty, which counted against row 90. | Its worker was paused for 3.5 s, and the timeout is reported as a bad option. |
| 6847076 | Of two workers, one had links of 1 kB a second. It was left out, and taken back 15 s later though nothing was mended. It then stayed in for 30 s, with commits up to 10 s apart. | Not traced further. |
| 6347079 | "more recoveries than stranded workers need", after 0.6 s. | The simulation's own mistake. `spread_over_zones` lowers the number of workers that the leader waits for, but eight still start. The last one's ordinary join is counted as a recovery. |

Rehearsals on `07a81d63`, on crowded cores, had no wrong answer either. They missed two times narrowly: 10.0 s to replace a leader that had lost etcd, and 10.3 s for a producer on a worker whose large packets were dropped.

## Not tried

- The large requests of the outside check, and so rows 27, 28, 29 and 69. Nor rows 83, 85, 98, 99 and 153, or a small disk.
- Real machines, a real disk, and any Iceberg catalog but SeaweedFS's.
- Most of the smaller promises of the reference pages.

Each line of "Not built" was tried, with 82 statements, and what was refused changed nothing. Two entries were corrected: floats and `numeric` do have `infinity`, and a table's name as a column's type gets `42704`.
