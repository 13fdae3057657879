# The promises, checked by another hand

`tests/outside` checks [the promises](../docs/promises.md) as a user would meet them. It was written from the documents, by someone
who wrote none of the engine, and shares no code with it or with [`seamline chaos`](chaos.md).

```sh
cd tests
SEAMLINE=../target/release/seamline python -m outside --seed 1 --faults 42 --workers 3   # about nine minutes
python -m outside --bucket --without usurper deepener   # on SeaweedFS and etcd; without two of the clients
python -m outside --judge HISTORY --doctor              # judge a history again, then falsify it in 29 ways
```

It exits with 1 if a promise is broken, and leaves the history and the nodes' logs in a temporary folder. A seed fixes the choices, not the timing.

- **Nodes** are processes, and so are their links, which can be silenced or reset.
- **Faults:** kills of one node, several or all; pauses; wiped and damaged folders; rolling restarts, drains and joins; a node cut off
  from those who dial it, from the store or from the log; outages of either; crashes of the PostgreSQL that is followed and fed.
- **Clients** record what they send and get: Flight producers, SQL writes, blocks with DDL, views that are created, replaced and
  dropped, changes to tables under streams, subscribers, sinks, followed tables, backups, and users.
- **Checks** read only the history. SQLite recomputes each answer from the batches up to that answer's offsets.
- **Times** are reported, and fail no run, but for the minute that a recovery may take.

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
