# Where a partitioned table's batches end

**Problem.** A followed table can hold rows that PostgreSQL's log lacks: those of an attached table, or of a partition that was unlogged. If they left again between two checks of the catalog,
the epochs in between lacked them. [The first fix](bugs/partition-came-and-went.md) went by upstream's statistics, which can be off, late or reset, and tests showed that it then failed.
So did DDL whose commit was [logged but not yet visible](bugs/hold-ended-in-the-next-partition.md) at a check.

The catalog keeps no trace of such a visit. So a batch must end only where a check has seen the catalog. Options without figures were only reasoned about.

| how a check gets a place in the log | why not |
| --- | --- |
| under `LOCK ONLY parent IN SHARE UPDATE EXCLUSIVE MODE NOWAIT` | `ANALYZE`, `CREATE INDEX` or a long load into a new partition would stall all tables of the slot. And `SET UNLOGGED` doesn't lock the parent |
| wait until nobody has a DDL lock | the same stall. Whether another user's transaction is committing is hidden |
| give the place up if the batch has any transaction that the check didn't see | under steady writes, most would be given up |

Chosen (`postgres/boundary.rs`): read the partitions, the log's end, the DDL locks and the partitions again, in one request. The place is given up only if a holder of such a lock turns up in the batch.
An unseen transaction that isn't in the batch was invisible upstream too, so the epoch is a state that readers there saw. The two readings can agree wrongly only if one transaction's arrival becomes visible, and a second one
removes it, between two statements of that request. Random visits of about 2 ms didn't hit that (`test_no_epoch_lacks_rows_that_come_and_go_at_random_moments`, whose attached partitions make the earlier release fail).

## How many boundaries

The log between two boundaries is one batch, and one that doesn't fit in an epoch is staged, which makes views trail. So polls leave boundaries ahead of a reader that is behind.
One writer flooded a table with rows of 130 bytes for 15 s, under one view: two workers of 512 MiB, a dev build, and a shared machine whose speed varied, as the rates show.

| boundaries | rows a second | staged batches | worst staleness |
| --- | --- | --- | --- |
| none (a plain table) | 230,000 | 0 | 1.0 s |
| none (a plain table), three runs | 450,000 to 480,000 | 0 | 4.7, 4.7 and 3.5 s |
| one a second | 92,000 | 0 | 0.7 s |
| one a second | 230,000 | 8 | 8.3 s |
| ten a second, three runs | 500,000 to 520,000 | 10 or 11 | 15.5, 13.7 and 15.6 s |
| **one for each 2 MiB of log, 10 to 100 a second,** three runs | 530,000 to 550,000 | 0 | 6.2, 5.3 and 4.6 s |

A wrong guess on the way was that the busy reader starved the polls, which share its task. Yielding changed nothing (13.7 and 13.8 s).
What was logged while Seamline was down has no boundaries, and is one batch. That is the price of needing no statistics.

## A truncation or an unlogged load

Both give a partition without a TOAST table a new file. The numbers of its indexes' files tell them apart, unless it has moved between tablespaces, and only statistics showed a tablespace that was dropped.
Now the log must also have a `TRUNCATE` by the transaction that made the file. That can't replace the numbers, as one transaction may truncate and then load unlogged. A `TRUNCATE` under a savepoint has another id, and costs a second copy.

That left one transaction that truncates, loads unlogged, moves the partition between tablespaces and reindexes it, if the tablespace is dropped before the next check.

| evidence | why not |
| --- | --- |
| none: copy again after each `TRUNCATE` of a partition without a TOAST table | a table that is truncated again and again would never be current |
| `reltuples` | a copy after each `TRUNCATE; INSERT; ANALYZE`, which is ordinary work |
| rows that are older than their file, by `cmin` | a scan of the partition, and it misses an unlogged deletion |
| **the commands of that transaction which have left no row in `pg_class`** | chosen |

A row's `cmin` counts the writing commands before it. On PostgreSQL 15 the hidden load put a partition with two indexes at 29, where a `TRUNCATE` puts it at 0. Ten commands without a trace now mean a second copy.
We first expected each command of a `TRUNCATE` to leave a row. An index takes two, so the last of 802 partitions was 1,602 commands in doubt; now a gap of one is free.
Reading the shape of that table went from 62 ms to 100 ms, in one run each.

A later writer of the row overwrites `cmin`, even if it rolls back. After a rollback the table is copied again. While the writer runs, as the next `TRUNCATE` often does, the check
looks again, for up to 5 s. At first it believed the truncation meanwhile, which [let a table lack rows](bugs/truncation-believed-without-evidence.md).
