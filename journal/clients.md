# What clients are told

## Transactions, when each statement commits by itself

psycopg, by default, sends `BEGIN` before everything. We have no atomicity across statements. The options, weighed and
not measured:

- **Refuse writes in a block.** Honest, but the first program that anyone writes with psycopg fails.
- **Hold one write until `COMMIT`.** Atomic, but an `UPDATE` has no row count until it runs, and a second write is refused.
- **Accept `BEGIN` and `ROLLBACK` and do nothing.** A rollback that undid nothing would be reported as done.
- **Chosen: apply each write at once, and make the rollback that can't be honoured an error.** A warning alone would not
  do, as psycopg shows none unless asked. A block that only reads is honoured in full.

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
