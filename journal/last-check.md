# A check of every promise at 637005d0

A model checked a release build. No person has. It had written none of the engine but the two small fixes below. [The list](../docs/promises.md) has each row's verdict.
Two later changes were not checked: a standby's refusal is `22023` again, and `4eb09556` is reverted.

**In 635 faults nothing was lost, and no read differed from its recomputation. Four findings are open, and have no test yet.**

| seed | check | store | faults | rows broken |
| --- | --- | --- | --- | --- |
| 5001 | features, upgraded from `0a942d44` | folder | 44 | 20, 52, 55, 61, 90 |
| 5002 | features, upgraded from `78d33489` | folder | 22 | none |
| 5003 | features | bucket | 35 | 61 |
| 5004 | features, upgraded from `dc78ed2b` | bucket | 24 | none |
| 5005 | stories | folder | 40 | 61 |
| 5006 | towers | folder | 27 | none |
| 5007 | features, with faults of full length | bucket | 9 | none |
| 5008 | stories | bucket | 1 | 61 |
| 5101, 5105, 5106 | chaos: kills, pauses, cuts, resizes and damaged caches; the first with sources | folder | 272 | none |
| 5102 | chaos with sources | folder | 34 | its check of 51 |
| 5103, 5104 | chaos; the second with sources | bucket | 127 | none |

Chaos judged no times. 5,000 fuzzed views equalled PostgreSQL's. The simulation ran 5,000 fresh seeds, none of them with zones; 3 failed (3730231, 731331, 1730496).

The mix `features` is new in [the outside check](outside-check.md). It has transactions and query strings, `COPY` from and to files, grants, views in blocks, temporary tables, schema swaps,
SQL functions, topics in JSON, Avro and Protobuf, and sinks to Kafka in JSON. `--upgrade-from` begins a run on an earlier release. The mix's falsifications (`--doctor`) have not been run.

## Starved clusters

Seven clusters, the fuzzer and the simulation shared 16 cores, beside the full tests, at a load average of up to 340. Within a minute of the start of the fuzzer and of the tests on real clusters, four runs
failed row 61 together, for up to four minutes. Commits went on, at most 22 s apart, and other clients' `FLUSH`es succeeded in 3 to 35 s; the check gives each 10 s.
In seed 5001 some clients, two subscribers and a sink also didn't get on in the calm minute. Changes were unseen for up to 84 s. The crowding is the likely cause. The seeds were not run again on quiet cores.

## A subscriber that differed

In seed 5102, a subscriber's copy of one view differed from eight reads, from epoch 368960810 on, while a worker's links passed only small messages. The reads equalled their recomputation.
The subscriber was told nothing between epochs 368960804 and 368960826, not even progress. Row 51 speaks only of progress rows, while chaos compares at every epoch.
That fits a view that trailed: its subscriber is silent, and a block computes its query. Whether it did trail was not established.

## A tombstone for a live key

In seed 5001, while a worker was cut off from the leader, a sink's topic got a new row, then a tombstone marked with the epoch before, and within a second the row again. Both epochs were committed, and the last
message was right, so row 90 holds as worded. The check is stricter, and stays so: a consumer saw a deletion that never happened. Probably the old worker's sink and its successor both ran.

## A recovery without cause

Seed 3730231 of the simulation fails with those words, just after the leader has cut a slow worker's share. Seeds 731331 and 1730496 fail with "a takeover without cause". None was traced.

## Found before that commit

- [A view was listed as ready, and then as backfilling.](bugs/listed-as-ready-too-early.md)
- [A connection that PostgreSQL ended was reported as a wrong option.](bugs/broken-lookup-blamed-on-options.md)
- A moving bound gave wrong rows if the compared value was also a key. Random views showed that before it was merged, and it is fixed.

## Planted mistakes

Ten of the newest were tried in one build, each behind a switch.

| mistake | caught by seed |
| --- | --- |
| `shared_scan_to_the_latest_end`, `exhausted_group_not_refilled`, `null_key_finds_a_group`, `cut_off_outlives_its_winners` | 123, 133, 310, 374 |
| `fused_and_apart_at_once` | 1000188 |
| `older_plan_not_pinned`, `other_rows_taken_for_a_repeat` | 8000000 |
| `neighbours_without_their_frames`, `stopped_view_settled`, `totals_deferred_under_a_reader` | none, in the part of the suite's seeds that there was time for |

## Changed tests

Between `78d33489` and `637005d0`, no limit, timing or seed of a fault test was eased. Three refusals went because their features now exist, and have tests. A stored segment's checksum changed with its filter's size.
The model draws a bound without a key less often, and never one whose value is its key. The outside check's probes of row 77 now name the nodes' own secret file.
