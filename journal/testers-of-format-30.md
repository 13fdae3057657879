# Independent tests of format 29's code, and of the fixes that came with format 30

All testers were models, with 25 to 55 minutes each on real processes. The machine was crowded, so they judged answers and not time.
[bugs/](bugs/README.md) has what was fixed, and [the known issues](../docs/known-issues.md) the rest.

## Of `a824b545`

| part | covered | found | not covered |
| --- | --- | --- | --- |
| the core | 8,706 comparisons with DuckDB, amid 337 replacements, 527 `ALTER`s and 62 faults, with retention, shedding and damage; 6,236 reads by key; once 18 workers in zones | Six: four stalls, two of which need no fault. No wrong answer. | a bucket; recursion under kills |
| clients and connectors | 7,700 operations upstream; 7,900 queries with collations; 787 cut links; 200 variants of files; Protobuf's field kinds | Seven. Three showed rows or values to a user without the right, two of them through `SUBSCRIBE ... SINCE`. | the console in a browser; Protobuf's maps and evolution; sinks' rights |
| the operator's tools | 65 faults under TLS, with rotations, a full etcd and an upgrade; 177 restores, of which 27 were started | Eight. A replica's backup passed for the original's, and the alert was silent in two ways. | power loss; expiring certificates |

## The promises

The tester of the operator's tools also ran the outside check, with 297,377 calls under 67 faults, and 976 of the suite's tests. It matched those to the promises by their names.

| verdict | promises |
| --- | --: |
| held | 105 |
| held in the part that was tried | 26 |
| broken by a new find | 7 |
| broken by a known issue | 28 |
| not exercised | 2 |

Recovery missed its 60 s twice in one run, while the machine was starved. That seed passed on calmer cores.

Another tester went through all rows again at `dfd7ec73`: 54 with recorders of its own, and the rest with the outside check (30 faults), chaos (36) and 210 of the suite's tests.
It refuted no row that a known issue didn't break already. The load average was 90 to 150 on 16 cores, so it left the five seconds undecided.

## Of the fixes

| fixes to | finds | worst | not covered |
| --- | --: | --- | --- |
| clocks, workers' health and the operator's tools | 2 | A leader's fast clock dated writes ahead, so that a `DELETE` took live rows. It was new. | the read probe, the scrub and awaited indexes were only read |
| connectors | 7 | A sink took the topic of its namesake in another schema. Six were new. | copies that give up; zstd |
| transactions and rights | 7 | A block got a revoked right back, which was new. A serializable string still lost a row. | large loads beside sinks |
| load control, long epochs and memory | 1 | A view was built again on a replacement that hadn't been swapped in. That fix was replaced. | batches that stay in the inbox: one flood timed out, untraced |

## Of `dfd7ec73`, and the fixes after it

| part | covered | found | not covered |
| --- | --- | --- | --- |
| the core | 2,419 comparisons with DuckDB under 43 faults, also of clocks; 1,544 with keys of up to 120 kB; top N under 351 kills; five runs on a bucket | none | cuts between nodes; shedding |
| clients and connectors | 192 loads and other operations beside five sinks, under 35 faults; 35,000 compressed messages; the console in a browser; some 20 Protobuf schemas | Five: two stalls, and no loss. All are fixed. | a real broker; cut links |
| the operator's tools | four upgrades from `586a21a3` with 55 views, and 12 restores; 12 losses of a machine, in network namespaces | none | systemd |
| fixes to transactions and rights | 1,048 random serializable strings; 1,253 conflicting requests over HTTP | Four: a write skew, a forgotten revocation, and two needless errors that were new. The first two are open in part or whole. | connectors' tables; the leader's faults |
| fixes to connectors, the inbox and hung reads | pauses beside first copies; three upgrades and renames of sinks | Three. **A first copy lost its rows beside a paused table,** which was new, and is fixed. The others are open. | restored sinks |
| the corrections to those | 550 strings and 397 races; 3,287 resumptions under random roles; two loads beside pauses; `ALTER SINK` | Four, with no loss. Three are fixed; no tester has seen those last corrections. | trailing views; cut links |

## After the last fix

A model ran the outside check and chaos on a release build of `b9e1c825`, on fresh seeds. **In 526 faults and 1,427,286 calls, nothing was lost and no answer was wrong.**

| seeds | check | store | faults |
| --- | --- | --- | --: |
| 91500, 91501 | features, upgraded from `586a21a3` | a folder; etcd and a bucket | 19; 23 |
| 91502 | stories | a folder | 28 |
| 91503 | towers | etcd and a bucket | 18 |
| 91504 to 91516 | chaos; seven of the thirteen with sources, and ten with only the short kinds of fault | a folder; etcd and a bucket | 250; 188 |

Ten clusters at a time shared 16 cores, at a load average of up to 280. So no time was judged: rows 25 and 26 were late 12 and 32 times, which decides nothing.
[The simulation](long-runs.md#at-b9e1c825) ran 5,000 fresh seeds. The hour of 900 views and the day on 120 workers were not run again.

## Seen once, or only read

- After a restore, a live producer's newest token gets `ABORTED`.
- `VERIFY` of a trailing view gives `55000` in a block.
- If both copies of a vital file hang, each pass of the scrub may leave a thread waiting.
- Replacing a machine's disk 14 s after its loss stopped commits for 7 to 12 s, in five runs. In one, etcd was blocked in `member remove`.
- `count(DISTINCT t)` over two million texts gets `53200` on 512 MiB, while the same with a subquery succeeds.
- Once, a worker that was stopped for 99% of the time stayed in for 15 s.
- Texts that share their first 18 bytes make a top N keep far more rows. Its answers stay right.
- By the code, two nodes whose clocks both began ahead keep that time if only the worker's is set right.
- The console says "Healthy" while a view fails on a row.
- A source whose lag is unknown adds nothing to the alert.
- The outside check ignores scrapes that fail, and so once blamed the alert wrongly.
