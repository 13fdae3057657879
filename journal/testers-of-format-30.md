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

## Seen once, or only read

- After a restore, a live producer's newest token gets `ABORTED`.
- `VERIFY` of a trailing view gives `55000` in a block.
- If both copies of a vital file hang, each pass of the scrub may leave a thread waiting.
- A source whose lag is unknown adds nothing to the alert.
- The outside check ignores scrapes that fail, and so once blamed the alert wrongly.
