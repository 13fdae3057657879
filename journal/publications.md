# A publication that others own

## The problem

Adding a table to a publication takes its owner, and few teams give a reader that. A failover lost the slot, and `transaction_timeout` ended each copy.

## One slot for each publication

All tables of a database could share a slot that reads several publications. But PostgreSQL looks publications up in the catalog of each change's time, and before version 18 fails if one
didn't exist yet. So the publication is part of what identifies a slot, and a transaction is whole only within one.

## Gaps between two checks

Our own publication lists each table, and nobody else alters it. Another may lack a table for a while, and have it again at the next check. Each way leaves a trace, and has the table copied again:

| gap | trace |
| --- | --- |
| the table or its schema is taken out, an operation is turned off, or the publication is made anew | the OID of the entry, or the `xmin` of the publication |
| the table moves to another schema and back | the `xmin` of its row in `pg_depend` |
| it is unlogged for a while, which PostgreSQL forbids only for a listed table | a new file and a new TOAST table. Without one, `TRUNCATE` looks the same, and costs a copy |
| it is a partition for a while, under `publish_via_partition_root` | the `xmin` of its row in `pg_class` |

## Failover

Each session marks its slot with `ALTER_REPLICATION_SLOT`, rather than creating it so, which also covers older slots. History tokens already tell whether the new primary has all that was read.
