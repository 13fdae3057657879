# Upstream's types and DDL

**Problem.** A followed table must give PostgreSQL's answer or an error. It gave other answers in three ways ([bugs.md](bugs.md)): through types
that we lack, through values that we can't hold, and through DDL, which PostgreSQL doesn't log. [docs/streams.md](../docs/reference/postgres.md#types) says
what a user sees. Options without figures were only reasoned about.

## Types that we lack

| option | why not |
| --- | --- |
| refuse the table | most real schemas have an enum, a `char(n)` or an `en_US` collation |
| leave the column out | `SELECT *` then differs, and an enum is usually what one groups by |
| implement them | an enum's order changes with DDL, and collations need upstream's very libc |

Chosen: `Type::Foreign`, stored as printed, with no implicit cast. So every function refuses it without knowing of it, and only what is provably
the same is allowed: showing it, equality where that is equality of the text, and PostgreSQL's own cast to text.

## Letter case and enum labels

`C.UTF-8` sorts as `C` does, but gives a case and a class to letters outside ASCII. It is the default of many containers, so it must stay usable.

| option | why not |
| --- | --- |
| a foreign type, as for `en_US` | `ORDER BY`, `LIKE` and `length` would be refused, though their answers are right |
| Unicode case mapping | the answer depends on the version of upstream's libc, and the binder would have to propagate collations through every expression |

Chosen: in a statement that reads such a table, directly or through views, the functions that depend on case or class fail on text outside ASCII.
The price is an error also where the text came from another table.

An enum's type has its OID, and the catalog has its labels, committed before any row that uses them. A view records the labels that it names.
After a rename its query would fail upstream, so reading it fails too; without that it would silently become empty.

## Values that we can't hold

Reads must fail at exactly the epochs at which upstream has such a value, through crashes, and a row's repair may omit its other large values.

| option | why not |
| --- | --- |
| stop the table | one `infinity`, soon corrected, would cost a new copy and all views |
| a set of keys in the connector | unbounded: `valid_to = 'infinity'` may be in every row |
| a hidden column with the error | every reader of a table's layout would have to know of it, and a read would have to scan for it |

Chosen: the rejects table is keyed by row and column, and written in the same batches. The row itself is stored with NULL in that place. A commit
already lists the views that may have errors; it now lists these tables too, so a read of a sound table costs nothing more. Only columns that have
had a reject pay for a deletion with each write. An omitted value's reject moves to a new key by the same mechanism as the value does.

## DDL

| option | why not |
| --- | --- |
| an event trigger that writes DDL to the log | exact, but it needs a superuser, and puts our code into upstream's every migration |
| poll the catalog (as before) | for up to a second, a table has old values under a new offset |
| stop at any change of `relfilenode` | `VACUUM FULL` and `TRUNCATE` change it too |

Chosen: check the catalog *before* each batch is admitted, in a snapshot that sees the batch's transactions. (A commit is sent a moment before it
is visible.) The `xmin` of catalog rows serves as their version, so a change that was undone again still shows. A conversion is a new file
*together with* a new version of the column, so the last shape that was seen is committed with the table.

A check is one prepared query for a digest, at most every 50 ms or 2 MiB, and the full description is read only when that changes. With tables of
20 columns, on a busy machine (the best of 30 runs for the digest, of 3 for the description, and one run with JIT):

| tables | digest | description | the same with PostgreSQL's default `jit = on` |
| --- | --- | --- | --- |
| 1 | 0.3 ms | 9 ms | 13 ms |
| 10 | 0.6 ms | 43 ms | 226 ms |
| 100 | 5 ms | 388 ms | 1,865 ms |

So 100 tables cost a busy upstream up to a tenth of a core. The tests' server has JIT off, which hid the last column; our connections now turn it off.

A name in the log is the one of its time, and between two checks it may have been lent: two new labels swap, or a column takes its neighbour's name
and gives it back. So a link keeps the names of earlier checks until the slot has passed them, and a row's use of a name must be unambiguous between
then and now (`postgres/names.rs`). Copying again whenever two labels appear would be simpler, but most such migrations write no row with them at once.

## A second copy

At first a table in doubt stopped. But doubt is common (`int` to `bigint`, a dropped partition), and a stopped table cost all its views. A second
copy makes it cheap to be conservative: whatever can't be proved harmless is settled by the data.

| option | why not |
| --- | --- |
| empty the table, and copy | every view undoes and redoes all its work, as live changes |
| a new table and new views, swapped in | a backfill of each view, and subscriptions end |
| put all rows, and let equal ones cancel at their owners | finds no deleted row, and can't serve a table without a key |

Chosen: a grace hash join of the stored rows with the copied ones, in the connector (`postgres/difference.rs`). It compares with what is
*committed*, so a crash in the middle needs no repair: the next attempt finds a smaller difference. The table's state says whether its offset is
the old copy's or the new one's. Since a state can now go back, a connector's commands carry their generation; a replaced one could otherwise
have declared a half-copied table ready.

A copy that starts by itself does so in the middle of somebody's migration, and its lock would stall the next `ALTER`, with the application queued
behind that. So a copy watches for anyone that it blocks, and gives way. One connection keeps the snapshot and another reads, so the next reader goes on behind
the last `ctid`. After a `TRUNCATE` the rest is gone, but also needless: the table takes its offset, and is ready once the log has brought that truncation.
Keeping the lock after a few tries would be simpler, and would stall the application for the length of a copy.

## Partitions

The log names partitions, not their parent. `publish_via_partition_root` would hide that, but it also hides the truncation of a partition.
So rows are routed by the partition's OID, and one that no link knows makes the reader check the catalog at once, before its first row.

A partition that is *created* has all its rows in the log, and one that is *attached* doesn't; yet `pg_inherits` looks the same for both. The
difference is that `ATTACH` updates the rows of all its columns in `pg_attribute`, but not that of `ctid`. Dropping last month's partition costs a
second copy, since nothing here says which rows were its. Evaluating the partition's bound on the stored rows would avoid reading upstream; not built.

A partition, unlike a published table, can be made unlogged for a while. That leaves a new file and a new TOAST table, as any rewrite by `ALTER TABLE` does, so
those cost a second copy. `VACUUM FULL` and `CLUSTER` keep the TOAST table, and cost one only if there is none. Publishing each partition would make PostgreSQL refuse `SET UNLOGGED`, and so break upstream's bulk loads. A `TRUNCATE`
can be told apart, by the numbers of its files. It makes up for rows that the log lacks, but only from then on, so no batch ends between a check that finds one and the log's end at that time.

## A wider integer

After `int` becomes `bigint` upstream, the same values give other answers: `sum(n) / 2` is no longer an integer division. Our first version kept
the column an `int`, and so was wrong. Storing it as a `bigint` would rebuild every view and index on the table, whose plans and state have the old
type. Instead newer queries read it through a cast, which filters and key lookups see through, and older views keep their meaning, also for `VERIFY`.
The price is that a value beyond `int` is rejected. Lifting that needs `ALTER TABLE ... TYPE` for tables in general.

One table of 3M rows of about 110 bytes, on two workers of 256 MiB, a dev build, a busy machine, one run: the first copy took 4 s. After `int` to `bigint`
the second took 14 s and wrote nothing; after `USING n + 1`, 29 s for 6M changes. The copying worker's peak memory went from 242 to 319 MiB. The table was
unreadable for that long.

## Can the fuzzer fail?

`CDC_FUZZ=100 pytest tests/connectors/test_cdc_fuzz.py -n 4` follows 16 random tables for each of 100 fresh seeds. It also fails for an error or a second copy that has
no cause, or else refusing everything would pass. It found no wrong answer, so seven mistakes were planted, each against the seeds 0 to 7.

| mistake | caught |
| --- | --- |
| the catalog is only polled; a conversion is ignored; the difference inserts before it deletes | at once |
| a renamed label is ignored; so is one that was added and renamed between two checks | by the last seed; after the change below, by the first three |
| an attached partition counts as empty | not at all; after the change below, by the third seed |
| an omitted value loses its reject | never, probably since other rejects hide it; `test_cdc_schemas.py` catches it |

Most of its DDL had been aimed at types that the table didn't have, and it attached a partition only after dropping one, which starts a copy anyway.
Its own failures were mistakes in its oracle: PostgreSQL's sum of floats depends on the order of rows, and a widened column may reject for good.

At b9a03e0, the 100 seeds from 750978052 found one wrong answer, [`max` of `"char"`](bugs/default-collation-upstream.md), which is fixed. 750978136 and 750978137 stopped at a second copy that
the fuzzer didn't expect: it added a label to an enum inside a key's array or composite, which always costs a copy. It means to avoid that, but had taken a change of the key's type for done
that PostgreSQL had refused. It now asks the catalog. That was traced in the first seed; the second, in four more runs, did not fail again.

It now also requires each reject to be in a column that has had an odd value or another type, and each query that PostgreSQL refuses to be refused.
That found [four lenient checks of types](bugs.md). Then one seed of 200 failed, 575026109, through one more mistake in the oracle. Upstream swapped the names
of an `int` and a `bigint` column; after `REFRESH TABLE` the `int` here rightly rejected a `bigint` value, and the oracle hadn't counted a swap as a change of type.
An earlier run had failed once, and its output was lost. The older oracle had the same hole, so this is its likely cause, but that can't be shown.
