# The promises, checked by another hand

`tests/outside` checks [the promises](../docs/promises.md) as a user would meet them. It was written from the documents, by someone
who wrote none of the engine, and shares no code with it or with [`seamline chaos`](chaos.md).

```sh
cd tests
SEAMLINE=../target/release/seamline python -m outside --seed 1 --faults 42 --workers 3   # about twenty minutes
python -m outside --timed --only cut_pair join --without hauler   # missed times fail too; these faults, and no large requests
python -m outside --bucket --without usurper deepener   # on SeaweedFS and etcd; without two of the clients
python -m outside --mix towers --small-disk --partitions 16   # long keys under views that are built again; a disk that fills, which takes root
python -m outside --mix large --builders 2 --upgrade-from OLD   # hot keys, long loads, Iceberg and recursion: see check-of-format-33.md
python -m outside --judge HISTORY --doctor              # judge a history again, then falsify it in up to 55 ways
python -m outside.campaign FOLDER --seeds 1 40 --at-once 3 --brief --faults 50   # many seeds in eight shapes, with short faults
python -m outside.campaign FOLDER                       # the sum of their verdicts, for each run and each row
```

It exits with 1 if a promise is broken, and leaves the history and the nodes' logs in a temporary folder. A seed fixes the choices, not the timing.
A file `last-call` in that folder ends the faults early.

- **Nodes** are processes, and so are their links, which can be silenced, reset or impaired.
- **Faults:** kills of one node, several or all; pauses; wiped and damaged folders; rolling restarts, drains and joins; a node cut off
  from those who dial it, from the store or from the log; outages of either; crashes of the PostgreSQL that is followed and fed; damage to one copy of each object that has a spare;
  a full disk; workers without the secret. With `--brief` most last under 4 s, so they try answers more than times.
- **Partial faults** last for 20 s, so the cluster must get past them: a link that drops large packets or is narrow; connections that die silently; a cut between
  two workers, or a worker and the leader; a standby that reaches nobody; a slow node; a bucket that refuses one worker's reads or writes, one object, or all writes.
- **Large requests** come one at a time, first for a round without faults: a large `INSERT`, `DELETE` and `TRUNCATE` under joins, a window, readers, a subscriber and a sink;
  a large transaction and a `TRUNCATE` upstream; a costly view; long reads; statements that need too much memory; a crowd of large writes; floods, with writes that time out behind them.
- **Drills** end a run on a folder: all is dropped and the store must empty; a block keeps its epoch; the log is lost and rebuilt; an object is damaged; TLS is turned on.
- **Clients** record what they send and get: Flight producers, SQL writes, blocks with DDL, views that are created, replaced and
  dropped, changes to tables under streams, subscribers, sinks, followed tables, a Kafka topic, backups, and users.
- **Towers** (`--mix towers`) are tables whose keys share up to 66,000 bytes. They change in bulk and by the row, while the view under their other views, index, sinks and subscribers is replaced.
  Beside them, transactions upstream are large enough to be staged. Each report says which views were seen to trail, and how many transactions were staged. Shadows can't be seen from outside.
- **Checks** read only the history. SQLite recomputes each answer from the batches up to that answer's offsets.
- **Times** are reported, and fail a run only with `--timed`, but for the minute that a recovery may take. Rows 62 to 64 are timed for each producer, and rows 25 to 28 by reading a cheap view.

What no promise rules out is not held against the cluster:

- Commits may be slow while a link is narrow or a node slow, and stop while the store fails all nodes. Nothing is timed during a flood, and no staleness for 10 s after a fault.
- A producer isn't timed while it is on a paused worker, nor for its first 7 s on a faulty one. A fault is timed only if all nodes were in service when it began.
- A call may take 16 s: 10 until the fault is noticed, and 6 of waiting.
- Beside a large request, another statement may get `53200`, and a new view may be refused. So may one on a full disk, or while a tower's view is replaced.

## At 8056878

A release build, after which only two lines changed: which errors of a sink's updates are passing ones, and damage to the version in a backup's entry. No answer was wrong, nothing was lost, and no time was missed.

| seed | clients, workers, store | cores | faults | calls | rows broken |
| --- | --- | --- | --- | --- | --- |
| 3501 | towers, 8 workers, a bucket, brief | crowded | 18 | 120,743 | none |
| 3502 | towers, 2 workers, a small disk, 4 partitions, brief | crowded | 30 | 116,284 | 55, 61 |
| 3503 | stories, 3 workers, a bucket, brief | crowded | 31 | 110,368 | none |
| 3502 | as above | eight of its own | 42 | 156,824 | none |
| 3502 | as above | eight of its own | 38 | 151,126 | none |

In the run that broke two rows, a costly view trailed for the last 210 s, a minute of calm included, so its sink and three readers waited. That fits [the starving of such views on crowded cores](../docs/known-issues.md), but was not traced.
The last two runs were made to tell the two apart, as was one of `1b1b45d`, which broke nothing either. Seed 3504 ran out of its time after 49 faults, and has no verdict. A thousand fresh seeds of the simulation passed.

## At 1b1b45d

A tester ran a release build on six cores of a crowded machine. In four runs of this check no row was broken. Row 25 missed 158 of 9,255 times, by a staleness of up to 9.8 s, all in one run that shared its cores with others.

| seed | clients, workers, store | faults | calls |
| --- | --- | --- | --- |
| 3202 | stories, 8 workers, a folder, brief | 21 | 144,634 |
| 3203 | towers, 3 workers, a bucket, 16 partitions, brief | 51 | 143,406 |
| 3207 | stories, 3 workers, a bucket, brief | 42 | 143,195 |
| 3208 | towers, 3 workers, a folder, 16 partitions | 27 | 181,606 |

Two checkers of their own dealt 511 more faults, some overlapping and with wrong clocks, over 242,775 calls, and found no lost write and no wrong row. Nobody showed that those two can fail.
Rows 7 and 52 held for 585 s, and row 71 was barely exercised. Aimed requests broke rows [9 and 43](bugs/stale-read-trusted-a-new-key.md) and [78](bugs/window-taken-for-an-alias.md), which has been fixed, and 52, which is a known issue.
With the tests of the known issues, the tester judged 57 rows to hold, [23 to be broken](../docs/promises.md), and row 25 to be undecided.

## At f7367f9

Another tester ran this check four times (seeds 3103, 3104, 3106 and 3108; 129 faults, 712,095 calls). Only row 68 was broken, at 829 MiB of 768. Their own checkers dealt 822 faults over 48,229 statements, 18,048 reads
and 26 restores, and nothing was lost or wrong. They judged 56 rows to hold and 25 to be broken: eight by new finds, and the others by known issues or by crowded cores.

## At 741df12

A release build, on one crowded machine, after nearly all [the testers' finds](testers.md) had been fixed.
In three runs, with 115 brief faults and 359,683 calls, no row was broken and no time was missed. Row 26 was not exercised.

| seed | clients, workers, store | faults | calls |
| --- | --- | --- | --- |
| 3001 | stories, 2 workers, a bucket | 38 | 115,605 |
| 3002 | stories, 8 workers, a folder | 34 | 126,595 |
| 3003 | towers, 3 workers, a bucket, 16 partitions | 43 | 117,483 |

## At c140bf4

A tester ran this check five times (173 faults), and a checker of their own twenty times (1,245 faults, some overlapping; 2 to 18 workers; wrong clocks). No acknowledged row was lost, and no read, subscriber or sink had wrong rows.
With the tests of known issues and their own finds, they judged 63 rows to hold, and 18 to be broken: 13, 22, 31 and 46 by new finds, and 16, 20, 25, 42, 47, 49, 52, 54, 55, 61, 63, 68, 69 and 78 by known issues.
Rows 22 and 42 have been fixed since, and 31 and 46 in part. Under row 13, a `CREATE` that is cancelled still takes along the views that others have built on it, but now says so.

## At 9059453

A release build, on one crowded machine. In four runs, with 125 brief faults and 525,483 calls, no answer was wrong and nothing was lost.
Row 68 was broken once more by the crowd of large writes, at 788 MiB of 768, and that crowd also left a change unseen for 5.7 s (row 69). Seed 1044 exercised each row.

| seed | clients, workers, store | faults | calls | rows broken | missed times |
| --- | --- | --- | --- | --- | --- |
| 1041 | stories, 2 workers, a bucket, brief | 26 | 112,548 | none | none |
| 1042 | stories, 8 workers, a folder, brief | 23 | 145,662 | none | none |
| 1043 | towers, 3 workers, a bucket, 16 partitions, brief | 39 | 127,755 | none | none |
| 1044 | stories, 2 workers, a small disk, brief | 37 | 139,518 | 68 | 69 |

## At e794d37

A release build, on one machine. In five runs, with 252 faults (224 of them brief) and 987,386 calls, no row was broken and no time was missed. Each row was exercised.
[The list](../docs/promises.md) has each row's counts. Row 68 is still open, though: the crowd that broke it below took a worker to 744 MiB of 768.

Here and below, about four brief runs shared twelve cores, which they kept busy, and a timed run had four others. "Less 21" means without 21 kinds of client:
to deal more faults, most runs had no large requests and a third of the other stories, in turn. A run with no number of partitions has 1,024.

| seed | clients, workers, store | faults | calls | rows broken | missed times |
| --- | --- | --- | --- | --- | --- |
| 1031 | stories, 2 workers, a bucket, 8 partitions, brief, less 4 | 65 | 186,938 | none | none |
| 1032 | towers, 2 workers, a small disk, 4 partitions, brief | 55 | 208,279 | none | none |
| 1033 | stories, 3 workers, a folder, 16 partitions, brief, less 4 | 68 | 208,821 | none | none |
| 1034 | stories, 8 workers, a folder, 8 partitions, brief, less 21 | 36 | 157,852 | none | none |
| 1111 | stories, 3 workers, a folder, timed | 28 | 225,496 | none | none |

## At be624ef

A release build, on one machine: 33 runs, with 2,120 faults and 7,359,114 calls. Each row was exercised. No answer was wrong, nothing was lost, no error was undocumented, and no node died.

- **Faults.** 1,953 were brief, and 167 of full length and timed. 762 were on a bucket with etcd, and 1,775 in runs without some clients. 1,062 were in runs that began with 2 workers, 859 with 3, and 199 with 8.
- **Row 68 was broken by the engine,** in three timed runs: workers of 768 MiB took 797, 824, 809 and 907. The last two peaks have a time, and both came in the crowd of six large writes and three large reads on one worker.
  The one that was sampled lasted under a second, as the reads got `53200`. That crowd took a worker to 776 MiB without any fault. It is a [known issue](../docs/known-issues.md).
- **Timed runs missed no time.** The worst were 2.1 s for row 25, 2.2 s for 26, 1.3 s for 27, 1.9 s for 28, 2.8 s for 62, 8.1 s for 63, 2.4 s for 64, 6.7 s for 65, 8.6 s for 66 and 4.1 s for 69.
- **Six brief runs missed the 5 s** of rows 25, 26 or 69, with up to 9.2 s. That is probably the crowding of their cores, and was not traced further.

| seed | clients, workers, store | faults | calls | rows broken | missed times |
| --- | --- | --- | --- | --- | --- |
| 1001 | stories, 2 workers, a bucket, brief | 55 | 258,684 | none | none |
| 1002 | stories, 8 workers, a folder, brief | 37 | 278,262 | none | none |
| 1003 | towers, 3 workers, a bucket, 16 partitions, brief | 63 | 244,402 | none | 25 |
| 1004 | stories, 2 workers, a small disk, brief | 62 | 290,059 | none | 69 |
| 1005 | stories, 2 workers, a folder, 4 partitions, brief, less 21 | 90 | 235,766 | none | none |
| 1006 | stories, 3 workers, a bucket, 16 partitions, brief, less 21 | 113 | 281,194 | none | none |
| 1007 | stories, 3 workers, a folder, 16 partitions, brief, less 20 | 104 | 282,979 | none | none |
| 1008 | stories, 8 workers, a folder, 16 partitions, brief, less 21 | 64 | 268,716 | none | none |
| 1009 | towers, 2 workers, a folder, 4 partitions, brief, less 6 | 118 | 321,911 | none | none |
| 1010 | stories, 2 workers, a bucket, 8 partitions, brief, less 20 | 93 | 242,205 | none | 26 |
| 1011 | stories, 2 workers, a folder, 64 partitions, brief, less 21 | 115 | 277,273 | none | none |
| 1012 | stories, 3 workers, a bucket, 8 partitions, brief, less 21 | 61 | 204,230 | none | none |
| 1013 | stories, 8 workers, a bucket, 16 partitions, brief, less 20 | 16 | 221,247 | 20 | 25 |
| 1014 | towers, 3 workers, a folder, 16 partitions, brief, less 6 | 102 | 253,923 | 20, 61 | none |
| 1015 | stories, 2 workers, a folder, brief, less 21 | 94 | 250,195 | none | none |
| 1016 | stories, 8 workers, a folder, 32 partitions, brief, less 21 | 37 | 206,929 | none | none |
| 1017 | stories, 3 workers, a folder, brief, less 20 | 100 | 245,984 | none | none |
| 1018 | stories, 2 workers, a bucket, 4 partitions, brief, less 21 | 89 | 219,767 | none | none |
| 1019 | towers, 2 workers, a bucket, 4 partitions, brief, less 6 | 83 | 223,750 | none | 25 |
| 1020 | stories, 3 workers, a folder, 8 partitions, brief, less 21 | 109 | 265,599 | none | none |
| 1021 | stories, 2 workers, a folder, 4 partitions, brief, less 20 | 112 | 281,470 | none | none |
| 1022 | stories, 3 workers, a folder, 16 partitions, brief, less 21 | 114 | 273,257 | none | none |
| 1023 | stories, 2 workers, a bucket, 8 partitions, brief, less 21 | 86 | 220,312 | none | none |
| 1024 | towers, 8 workers, a bucket, 16 partitions, brief, less 6 | 13 | 87,503 | 20 | 25, 26 |
| 1025 | stories, 8 workers, a folder, 8 partitions, brief, less 21 | 18 | 112,842 | 66 | none |
| 1026 | towers, 2 workers, a folder, 4 partitions, brief | 5 | 29,106 | none | none |
| 1101 | stories, 3 workers, a bucket, timed | 30 | 244,868 | 68 | none |
| 1102 | stories, 3 workers, a bucket, timed | 30 | 237,317 | 68 | none |
| 1103 | stories, 2 workers, a folder, timed | 30 | 240,820 | 68 | none |
| 1104 | towers, 3 workers, a folder, 16 partitions, timed | 30 | 184,467 | none | none |
| 1105 | stories, 2 workers, a bucket, less 4, timed | 30 | 210,099 | none | none |
| 1106 | stories, 3 workers, a folder, timed | 3 | 67,474 | none | none |
| 1107 | stories, 8 workers, a folder, 16 partitions, less 21, timed | 14 | 96,504 | none | none |

The other failures were traced, and stay in the counts. The check wants each client to finish a round in the calm minute at the end:

| seed | rows | cause |
| --- | --- | --- |
| 1013 | 20 | Slowness, on crowded cores: a backfill kept advancing and ended right, but its client's round ended 65 s into the calm. |
| 1014 | 20, 61 | The same: two costly views trailed for their processor time, as row 27 allows. The replacements under them returned after 77 and 79 s. Of their two subscribers, one went on after 55 s, and one still waited when the clients were ended, after 75 s. |
| 1024 | 20 | The same: a replacement took 45 s, and its client then slept for 25 s. |
| 1025 | 66 | The check: a ninth worker joined, but could get none of 8 partitions. Such a shape is now refused. |

- Seeds 1002, 1004 and 1005 ended before the drill of TLS and the restores, as the check lacked a file. Their histories were judged, but have no peaks of memory.
- An earlier run, seed 901 (18 faults, 3 workers, a folder, 154,000 calls), broke no row, and didn't exercise 26 and 71. Its history is gone, and it is not in the counts.
- All 40 falsifications were caught: 35 in seed 1106, and the towers' five in 1026. In 1026, two were missed at first, as they left a true answer: zeros for counters that were zero, and an earlier epoch for an empty tower. They now pick other calls.
- Row 7 is tried for 12 s, and rows 74, 76 to 78, 80 and 81 by a few kinds of request each. No clock is wrong, and no disk hangs.

## At c19730c

A release build, on one machine. In five runs, with 128 faults and 565,425 calls, no row was broken but for times. Each row was exercised. [The list](../docs/promises.md) has each row's counts.
That is far short of the 2,000 faults that were the aim, most of the faults were brief, and no run had 8 workers.

| seed | clients, workers, store | machine | faults | calls | rows broken | missed times |
| --- | --- | --- | --- | --- | --- | --- |
| 339 | towers, 3 workers, a bucket, 16 partitions, brief | crowded | 38 | 154,872 | none | 26 |
| 340 | stories, 2 workers, a small disk, brief | crowded | 37 | 172,320 | none | none |
| 342 | towers, 2 workers, a small disk, 4 partitions, brief | quiet | 27 | 98,493 | none | none |
| 344 | stories, 3 workers, a folder, brief | quiet | 25 | 84,430 | none | none |
| 345 | stories, 3 workers, a bucket, timed | quiet | 1 | 55,310 | none | none |

- A crowded machine had up to ten times as many busy threads as cores. The one time that was missed there was 10.4 s of staleness during a join.
- Row 71's `DROP` got through all six full disks. A bucket that is full is tried only by reads.
- Row 7 is tried for 12 s, and rows 74, 76 to 78, 80 and 81 by a few kinds of request each. No stranger is a coordinator, no clock is wrong, and no disk hangs.

## At b9a03e0

A release build, on one machine: 16 runs, with 325 faults and 1,951,062 calls, while the newer clients were being written. No answer of the cluster's was wrong, and nothing was lost. Two rows were broken by the engine:

- **Row 71** (seeds 311 and 312). On a full disk, each small `DROP` halved the room that is set aside, until a large one hung for over a minute. Writes now wait until that room is whole.
- **Row 68** (seed 327). A worker took 834 MiB of 768, once. The run had a crowd of large writes, but the time of a peak isn't recorded. Memory has been worked on since, and no run at c19730c passed 768.

| seed | clients, workers, store | machine | faults | calls | rows broken | missed times |
| --- | --- | --- | --- | --- | --- | --- |
| 301 | stories, 3 workers, a folder | crowded | 26 | 257,960 | 10 | 25, 26, 28, 62, 69 |
| 306 | all, 3 workers, a folder, 16 partitions, brief | crowded | 3 | 21,316 | 61 | none |
| 310 | all, 2 workers, a small disk, 16 partitions, brief | crowded | 1 | 9,104 | 61 | 27 |
| 311 | towers, 2 workers, a small disk, 16 partitions, timed | quiet | 12 | 74,540 | 10, 20, 61, 71 | none |
| 312 | towers, 2 workers, a small disk, 16 partitions, brief | quiet | 22 | 81,271 | 71 | none |
| 313 | stories, 3 workers, a folder, timed | quiet | 8 | 79,013 | none | none |
| 320 | towers, 3 workers, a folder, 16 partitions, brief | crowded | 17 | 107,853 | 10 | 25, 26, 64, 66 |
| 321 | stories, 2 workers, a bucket, brief | crowded | 21 | 140,576 | many | 25, 26, 27, 28, 64, 69 |
| 322 | stories, 8 workers, a folder, brief | crowded | 14 | 140,694 | 42 | 26, 64, 69 |
| 323 | towers, 3 workers, a bucket, 16 partitions, brief | crowded | 36 | 149,526 | none | 25, 26 |
| 324 | stories, 2 workers, a small disk, brief | crowded | 27 | 156,435 | 67, 69 | 69 |
| 325 | towers, 8 workers, a bucket, brief | crowded | 8 | 114,322 | 61 | 25, 26, 64 |
| 326 | towers, 2 workers, a small disk, 4 partitions, brief | crowded | 26 | 123,110 | 20 | 25, 26, 64 |
| 327 | stories, 3 workers, a bucket, brief | crowded | 34 | 158,156 | 68 | 25, 64 |
| 328 | towers, 3 workers, a folder, 16 partitions, brief | crowded | 52 | 169,423 | none | 25, 26 |
| 335 | stories, 3 workers, a bucket | crowded | 18 | 167,763 | 20, 61 | 25, 63 |

All the other failures were traced:

| seeds | rows | cause |
| --- | --- | --- |
| 321; 324 | many; 67 | The check: other clusters on the machine took the ports of a node that was down, and in 321 answered its clients. It now keeps to ports of its own. |
| 301; 311, 320; 324 | 10; 10; 69 | The check: it didn't expect a documented `53000`, `0A000` and `54000`. |
| 311 | 20, 61 | The check: a view was rightly refused on a full disk; and its disk of 2 GiB filled with the objects that trailing views and subscriptions keep. |
| 306, 310, 325, 335 | 61 | The crowding: commits went on, but took so long that the check, which gives each `FLUSH` 10 s, gave up. In 325 and 335 other clients' `FLUSH`es succeeded within 19 s. |
| 326, 335 | 20 | Probably the crowding: two replacements took longer than the calm at the end, as others had taken 100 s; two views were refused for want of capacity, with that reason. |
| 322 | 42 | Probably the crowding: expired rows stayed for 140 s in a table of 5,000. On quiet cores (313) it was 7 s at worst, during faults. |
| 301 | 62's time | Probably the check: its relays searched all of the machine's sockets, and the leader heard nobody for 20 s. With a direct lookup, on quiet cores (313), producers waited 1 s. |

Seeds 307 and 309 were given up, at the start and after one fault, on the crowded machine; 311 and 320 were cut short, before their drills. The seven new falsifications were caught, in seed 312; the older 33 were not tried again.

## At 1b87e97

Seed 211 (26 faults, 3 workers, a folder) made 221,000 calls. Every row that was exercised held, and so did its times. Rows 71 and 74 were not exercised.

## At 57b1ac2

A release build. In six runs, with 91 faults and 600,000 calls, no answer was wrong, nothing was lost, no error was undocumented, and no node died or passed its memory. Only times were missed.

| seed | faults | workers, store | machine | rows that held | missed times |
| --- | --- | --- | --- | --- | --- |
| 201 | 42, before there were partial faults and large requests | 3, a folder | crowded | 57 | none |
| 202 | 7 partial ones | 2, a folder | crowded | 68 | 27, 63 |
| 203 | 14, mostly partial | 3, a bucket | crowded | 65 | 25, 28, 63, 65 |
| 204 | 9, without large requests | 3, a folder | quiet, `--timed` | 73 | none |
| 205 | 14 kills, pauses and spoilt folders | 3, a folder | quiet, `--timed` | 76 | none |
| 206 | 5 of the store and the log, without large requests | 3, a bucket | quiet, `--timed` | 64 | none |

| row | what was missed |
| --- | --- |
| 63, 65 | While a worker's link drops large packets, no producer is acknowledged for 16.6 s (to its peers), and one for 19.9 s (to the bucket), where `FLUSH` waits for all 20 s. |
| 63 | A worker without its store holds a new stream for longer than 6 s: 12 s in seed 203, and 9.1 s in 206. Those producers waited 20 s and 16 s in all, and the others 7 s. |
| 63 | While the bucket refuses one worker's writes, producers wait 10.3 s; on a quiet machine 8 to 10 s. |
| 25, 27, 28 | Only on the crowded machine: 11.6 s stale under a large `INSERT`, 7.5 s under one into a table with views, 6.0 s under long reads, and 6.1 s under the usual load. |

- The large requests are not large enough to show the known issues of freshness on a quiet machine (3.6 s at worst), nor those of memory (605 MiB of 768). A pass says little about those.
- A cut between the only two workers, and a worker without the log, missed no time, though both are known issues. Each was dealt only once or twice.
- **Not exercised:** 74. Row 71 is tried only by reads while a bucket refuses all writes, row 7 for 12 s, and rows 76 to 78, 80 and 81 by a few requests each. No clock is wrong, and no disk fills or hangs.
- The four new falsifications were caught; the older 29 were not tried again.

## At c790ffa

A release build, on a crowded machine, after the fixes for all that broke below. Seed 101 (42 faults, 3 workers, a folder) and seed 102 (30, 5, a bucket) made 232,000 calls, and
each of the 57 rows that they check held. The worst times were 1.6 s for row 25, 2.4 s for 62, 3.5 s for 63, 1.7 s for 64 and 3.8 s for 66. Seed 7 held too, on a debug build of about the same commit, with a
peak of 270 MiB. One expectation was widened meanwhile: a subscriber that resumes across a change of columns may get `72000` as well as `42P01`. The same rows as below were not exercised.
At ec5f67b, after further fixes, the same 57 rows held with seed 103 (25 faults, 4 workers, a folder; 99,000 calls).

## At ea64f08

A release build, on a crowded machine. The counts are of three runs, with 110 faults and 351,000 calls: seed 3 (51 faults, 6 workers, a bucket;
before the clients of `load/crossings.py`), seed 5 (42, 3, a folder) and seed 6 (17, 5, a bucket). Three earlier runs, with 67 faults, broke no other row.
Seed 7 (7 workers, a folder) ended at its 16th fault, from which the cluster didn't recover; it is not in the counts. All 29 falsifications of a history were caught.

| broken | times | of checks | how |
| --- | --- | --- | --- |
| 6 | 27 | 788 | A broadcast join keeps its error after the bad row is gone. |
| 20 | 20 | 6,177 | A roll-up of another view's sums of floats fails with an internal error. |
| 38 | 78 | 650 | A value is lost if its column was added in the middle of the block. |
| 42 | 70 | 509 | A block's retention empties the table that it had renamed. |
| 44 | 64 | 5,136 | A backfill counts rows twice, or gives `XX000`, after a view that it reads is replaced; a replacement lands on another view. |
| 52 | 80 | 28,099 | A subscriber that resumes gets its columns in another order. |
| 54 | 61 | 32,740 | Two sinks write to one table. |
| 61, 68 | | seed 7 | Manifests grow to 1.1 GB, a node takes 10404 MiB where workers have 768, streams resume up to 18.9 s after a heal, and at last not within a minute. |
| 67 | 9 | 45 | Workers log panics, those of rows 20 and 44. No node died. |
| 73 | 89 | 769 | A dropped user goes on reading in an open block. |

A story's wrong answer or error counts under its own row, so those of rows 6 and 44 aren't counted under 1 and 10 again.

| held, with so many checks | rows |
| --- | --- |
| over 10,000 | 1, 2, 3, 4, 5, 10, 12, 30, 31, 34, 37, 51, 56 |
| over 1,000 | 8, 11, 13, 17, 18, 19, 32, 33, 36, 43, 45, 48, 49, 50 |
| over 100 | 15, 21, 22, 23, 24, 35, 39, 40, 41, 46, 53, 72, 79 |
| fewer | 14, 55, 57, 58, 66, 75 |

- A check is one comparison, and each audit compares every earlier write again, so the counts overstate the variety. Rows 39, 49 and 79 have one kind of request each.
- **Times** are inconclusive, as the load is light and the machine was not. In the three runs, the worst were 2.4 s for row 25 (to an acknowledgement), 3.0 s for 62,
  6.5 s for 63, 3.2 s for 64 and 3.7 s for 66.
- **Not exercised:** 7, 9, 16, 26 to 29, 47, 59, 60, 65, 69 to 71, 74, 76 to 78, 80 and 81. No clock is wrong, no disk fills, and no link is cut between just two nodes.
- A restored cluster may show its followed tables as `running` at first. Row 58 doesn't rule that out, so the check now waits until they are `stopped`.
