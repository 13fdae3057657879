# Independent tests of format 28's code, and of the fixes that came with format 29

All testers were models, with 20 to 50 minutes each on real processes. The machine was crowded, so they judged answers and not time.
[bugs/](bugs/README.md) has what was fixed, and [the known issues](../docs/known-issues.md) the rest.

## Of `c3fd426b`

| part | covered | found | not covered |
| --- | --- | --- | --- |
| the core | 5,500 random views under retractions; 2,000 results beside shed views; bulk backfills with damaged caches; eight changes of the clocks | Nine: four needless waits, a hung file that stopped other views, and two wrong answers by the calendar. | retention and sinks beside trailing views |
| clients and connectors | mixed files in one load; exports; aborted Kafka transactions; Flight under 28 faults; dbt, JDBC, pandas | Nine. A sink's successor with another key was accepted, and `REVOKE USAGE` missed renamed schemas. | Protobuf's values; brokers that recompress |
| the operator's tools, and the promises | 411,149 calls under 116 faults; 358 upgraded clusters; 119 of the 168 promises, among them the 31 that were left last time, 13 of those in part | Five, of which three were regressions. Two restarts of the leader could stop commits on a small store. | half of capacity |

## Of the fixes

| fixes to | finds | worst | not covered |
| --- | --: | --- | --- |
| connectors | 7 | A deletion under another replica identity removed the wrong row, and a sink undid others' updates. Both were new. | silent leaders; large logical messages |
| transactions, rights and definitions | 9 | `SERIALIZABLE` missed a swap of tables, and the upgrade failed sound views on `now()`. Both were new. | cut links; shares of the catalog |
| the store and workers' health | 7 | One machine's clock had two votes, which was new. A lone slow clock loses rows to a retention. | hung reads; the scrub on a damaged store |
| memory and load control | 5 | A burst on one table shed another table's view, which was new. | Kafka on a full node; slow buckets |
| those finds | 4 | Debezium's deletion still took the wrong row if an unlisted index's value was 0. So any unlisted field now makes it doubtful. | tokens across restores |

Most of these were regressions, and each fix of one was tried by the tester's own case.

## Checks that are weaker than they should be

- The marked test of a heavy load excuses views that catch up only at rest, which is its open bug. It still judges their rows.

## Seen once, or only read

- A `CREATE MATERIALIZED VIEW IF NOT EXISTS` that does nothing parts a serializable string. After tables are swapped back, the older token wins.
- JDBC's `updateRow` fails, as results don't name their tables.
- A JSON sink that is read back turns `jsonb` null into NULL.
- A Kafka message with a byte-order mark is rejected without naming the mark. A password file with a second line is accepted, and its first line then fails.
- `corr` overflows near 1e75, where PostgreSQL answers.
- By the code, `backup` ignores the endpoint, so a replica could add its backups to the original's; and a backup whose machine vanishes may keep its commit for a week.
