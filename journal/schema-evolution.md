# Changing tables and views under their readers

**Problem.** A column couldn't be added, a table couldn't be emptied, and a view with readers couldn't be replaced. Each must work while streams
flow and other views stay within 5 s, so none may cost an epoch time in proportion to the data. [docs/changes.md](../docs/reference/changes.md) says what a user
sees. The options here were reasoned about, and only the chosen ones were built.

## Columns

| option | why not |
| --- | --- |
| backfill a copy of the table, and swap it in | costs the whole table for one column, and must redirect the writes |
| copy each old block with the new column as it is read | a lookup of 100,000 keys would hold as many copied blocks, where now it shares the cache's |
| apply the default in SQL, to stored NULLs | can't tell an old row from a NULL that was written since |

Chosen: PostgreSQL's scheme. A column keeps its index for good, a dropped one is only hidden, and an added one has a *missing value*. An old block is
paired with one shared block of those values (`store/block/padding.rs`), so searching and unpacking work on it as on any other.

Widening an integer was nearly free. Blocks are bit-packed whatever the type, and the hash already sign-extended. Only the keys that bound
segments depended on the width, so they now encode every integer in 8 bytes. That makes even a primary key widen without a rewrite.

**The trap:** a commit that is being uploaded is of an earlier epoch, but shared its arrangements with the running one. A compaction in the new layout
could have put blocks with the new column into the old commit's manifest. After a crash, a *different* new column would then have read those values.
So a change puts a new arrangement object in the old one's place, and work that is under way keeps the old (`store/state/replace.rs`).

A view's text is bound again for `VERIFY`, and for every read of a plain view. So a view records the columns that each relation showed it, or else
`SELECT *` would grow. It also records which it names. Taking those from the plan would miss the columns of a join that the planner left out.

## Rows: truncate, load, replace

All three change a relation by whole runs: minus the old ones, plus the new ones. A run can be marked as *negated* without being read. The runs go
into the relation's backlog, and its readers trail from the epoch before. From there it is the backfill's catch-up, in bounded steps, and a subscriber
reads the same backlog. Equal rows cancel as a page is added up, so only the difference is emitted.

| option for a replacement | why not |
| --- | --- |
| rebuild all readers beside the old ones, and swap all | costs every reader's backfill, with its other inputs; subscribers still need the difference |
| point the readers at the new view | its key and column order decide how they are lowered, so their state might not fit; the difference would need repartitioning |

Chosen: the new query is projected onto the old view's stored columns and key, and takes over its id. Readers' plans then stay as they are. The price
is that a view may now read a younger one, so the catalog's order is no longer a dependency order; the three places that relied on that now sort.

Readers always trail, even for a small change. Letting them try the same epoch would save about a commit. But all workers must agree on that
before any knows the others' sizes, and a wrong guess delays every view by the budget's second.

A reader's plan may rely on a unique key of the old query. We don't record where, so a replacement that loses a key whose columns a reader uses is
refused. That refuses some that would be right.

`CREATE TABLE AS` writes to a staging table in ordinary epochs, and moves its runs at the end. Building it as a view would be quicker, but a
table without a key needs a unique hidden one, which no maintainable query gives.

One run, with a debug build on a busy machine: 5M rows of about 50 bytes, two workers of 2 threads and 512 MiB. On the table is a copying view, on that
a grouped `max`, and on both a join. Meanwhile a client writes to another table and reads its view on the other worker, again and again.

| statement | took | readers caught up after | slowest write and read of the other view |
| --- | --- | --- | --- |
| `CREATE TABLE AS` | 8.9 s | | 0.2 s |
| `ALTER TABLE ADD COLUMN ... DEFAULT` | 0.02 s | | 0.05 s |
| replacing the copy by one without 1% of its rows | 7.5 s | 11 s | 1.1 s |
| `TRUNCATE` | 0.01 s | 19 s | 1.0 s |

The workers peaked at 443 MiB. Catching up took longer than the readers' own backfills (5.6 s), as a step reads old and new rows alike. After a `TRUNCATE`, a
reader of that table alone could simply be emptied; that is not built.

## Retention

A timer that runs `DELETE ... WHERE at < cutoff` fails once a backlog exceeds what one statement may change, and no cutoff splits the rows of one
`date`. Dropping rows in compaction, as RocksDB's TTL does, would hide the deletions from views. So a pass reads the expired keys like any query, and
deletes them 65,536 at a time, testing each again (`connectors/expiry.rs`). The price is a scan of the time column for each pass.

## Backup

A commit names all that it needs, and objects never change, so a backup is a copy of those objects and of the commit's record (`store/backup.rs`).
Copying the latest commit without a pin races the collector, which deletes an object about a second after its last use. So the command holds an
ordinary `READ ONLY` transaction. If that ends first, it pins a newer commit and keeps what it has copied, which is most of it.
Object names are unique only within one store, so a destination records whose backups it has, and refuses another's.

## Sinks

A sink to PostgreSQL is a subscriber whose position is stored by the receiver, in the transaction that applies the changes. Keeping the position in our
own commit would need a two-phase commit, or deliver an epoch twice. In the catalog a sink is a plain view with a destination, so drops, `ALTER TABLE` and
replacements treat it as a reader with no code of their own.

A sink to Kafka is not built. Ending with exactly the view's rows needs transactions to fence a worker that was paused, and neither of the brokers
that the tests can start is known to fence.

## Stored formats

A view's expressions were stored with each function as its place in an enum, so adding a function in the middle changed the meaning of stored views. They
are now JSON, in postfix order because the decoder limits nesting. Everything else is still positional. `tests/storage/test_formats.py` keeps a digest of each stored
type's definition beside the format's version. A stored sample would have caught only the variants that it happened to contain.
