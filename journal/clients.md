# What clients are told

## Transactions, when each statement commits by itself

psycopg, by default, sends `BEGIN` before everything. We have no atomicity across statements. The options, weighed and
not measured:

- **Refuse writes in a block.** Honest, but the first program that anyone writes with psycopg fails.
- **Hold one write until `COMMIT`.** Atomic, but an `UPDATE` has no row count until it runs, and a second write is refused.
- **Accept `BEGIN` and `ROLLBACK` and do nothing.** A rollback that undid nothing would be reported as done.
- **At first: apply each write at once, and make the rollback that can't be honoured an error.** Nothing was hidden, but a
  transfer whose second `UPDATE` failed was left half made. This remained for a while as `atomic_blocks = off`, which only old programs used, and was then deleted.
- **Then: hold the changes until `COMMIT`,** if they come to one write or one command, and refuse the rest.

The `UPDATE`'s count was the obstacle. Counting at a snapshot and writing later would tell a client that locks optimistically
(`WHERE version = 3`) that it had won when it had lost. So the count travels with the edit as a promise. The workers already add
up their counts in a vote, and drop the edit if the sum is another. Holding definitions is what dbt needs: it creates a view and
renames two in one block. The price is that a script which creates a table, fills it and reads it had to use autocommit. [General transactions](transactions.md) have since replaced this, and the gathering of inserts below.

## The catalog is tables, and not answers to known queries

We logged what psql, JDBC, SQLAlchemy and dbt send to PostgreSQL. It needed little of the catalog but much of SQL: arrays,
`unnest` and `generate_subscripts` in step, `ARRAY(subquery)`, vectors that count from 0, `regclass`, savepoints. Recognizing those
queries would have been less code, and would break with each release of a client, so they are run like any other. The tables and
views are declared in SQL. A function such as `pg_get_indexdef` becomes a list of all its answers when it is bound, as the
evaluator knows no catalog; that is also why a `regclass` reaches the client as text.

## Pipelined inserts share a commit

A single `INSERT` took 4.6 ms with early commit on, and waits for the commit timer with it off. So consecutive inserts that
read nothing become one write, and their answers stay in the output buffer until it commits. `executemany` of 10,000 rows took 2.0 s
(dev build, two workers, a busy machine).

This, and flushing notices in the middle of a statement, is why the conversation is ours and only the messages are
pgwire's. Its decoder replaces bytes that are not UTF-8, which would store altered text, so we check them first.

## A join that could not be cancelled

We assumed that dropping a query's stream stops it. With a real cluster, a self-join of 3M rows ignored a cancellation for
the four minutes that we let it run. It held both threads that served clients, so the worker answered no SQL at all:
DataFusion gives way only where it reads a leaf. Now queries have threads of their own, joins give way as they emit, and
a join's test fails once the query is abandoned, which stops those that emit nothing. The same query ends within 2 ms of its cancellation.

The first version made *every* join give way, and the test of huge statements then spun for ever: each join takes a
turn from its task's budget of 128 before it polls its input, so a deep plan never reached a leaf. Hence the limit of 32.

## COPY, against PostgreSQL

1,500 random inputs in text and CSV were given to both. They differ in one case, which we keep: a header line with an
unclosed quote swallows all the data, and PostgreSQL reports success with no rows where we report `22P04`.

## Which stream is the newer

A producer doesn't number its streams, so the cluster goes by when each reached it. The worker that takes a call notes the time, and sends the call's age to the producer's home. A worker
that finds that it has been hung dates what it then reads from the hang's beginning. These are estimates, so a stream that comes to the home after one that arrived later is told to
connect again, and not to stop. If its producer has left it, nobody hears that; if not, the next attempt wins.

A delay in the network can't be mended. Let stream A be acknowledged up to some offset, and let B then arrive and resend it. B may be a call that A's producer gave up before it opened A, and
then A must go on. Or it is from a successor that starts at its last checkpoint, and then A must be fenced. The cluster gets the same bytes at the same times in both cases. Options that lost:

- **A stream fences only with its first new batch.** A replaced producer could write for as long as its successor resends or is idle, and the successor's own batches at those offsets would be skipped as repeats.
- **`UNAVAILABLE` for a stream whose successor was cancelled.** The cancellation is as late as the call, so the live stream has had its answer by then. And a replaced producer would come back whenever its successor reconnects.
- **A round trip to the client before fencing.** Its answer can be delayed like the call.
- **A worker that wakes refuses all streams.** That fails producers that have no other stream.

## Telling a repeat from other rows

A producer that restarted at offset 1 with new rows was acknowledged, and its rows were dropped: running the documented example twice did it.
Now each batch's digest commits with it. The options for storing them were reasoned about, and only the chosen one was built.

| option | why not |
| --- | --- |
| one running digest of all batches | It proves a resend only at its end. A producer that waits for each acknowledgement never gets there. |
| the last thousand digests, in the offset's row | Each commit rewrites 8 KiB a producer, and a true resend of a few seconds of small batches is refused. |
| a row for each batch | It has no bound. |
| pages of digests among the offsets | Each read of `seamline.source_offsets`, by which clients measure staleness, would scan up to 2 MiB a producer. |
| **the last page of 128 in the offset's row, and a ring of 2,048 pages in a table of their own** | Chosen. A commit rewrites 1 KiB at most. The ring reaches as far back as a stream may be unacknowledged, and anything older is refused. |

The digest is of the values as sent, since the table's form of them changes with `ALTER TABLE`. It is XXH3, whose output is frozen.
For rows of 8 columns and 72 bytes, in batches of 1,000 or 16,384, it takes 15 to 35 ns a row (medians of 7 runs; the worst was 53), and 45 to 57 ns in batches of 100.
That is a tenth of a core or less at 3M rows a second. It was measured alone, on a crowded machine and with Arrow barely optimized, so these are upper bounds.

Batches travel to their home in groups. So once one is refused, the home refuses those behind it too: otherwise offset 2 of the new run would follow offset 1 of the old.
