# Transactions of several writes

## The problem

`DELETE FROM t; INSERT INTO t VALUES (1 / 0)`, sent as one string, left `t` empty, where PostgreSQL rolls back. A failed `executemany`
kept its first rows. A block was atomic, but could only add rows to one table or make one `UPDATE`, and could not read after that. So a string
could not simply be made a block: nearly every script would have been refused.

## The options

Only the last was built. The others were ruled out by argument, and not measured.

- **Row locks,** as in PostgreSQL. No `40001` on a busy row, but a lock table that moves with partitions, survives recoveries and finds deadlocks. Streams
  would either wait for an idle client or ignore the locks.
- **Send the statements, and run them whole in one epoch.** Increments commute. But each statement costs one to three rounds of all workers, and a scan, while every
  commit waits. A count changes whenever a stream adds a matching row. And the session needs its own rows anyway, to read them.
- **Send the resulting rows, on condition that the old ones are unchanged.** One round, but two increments of a row conflict. The built design does this for
  rows that the client has seen, which gives its figure: of 160 blocks by 8 clients on one row, 139 were refused.
- **Settle the keys in the session, and compute the values at their owners.** The session runs each statement on a commit and its own writes, as `READ COMMITTED`
  does. The owners run it again on just those keys, with its `WHERE`. Each key stands alone, so there is one vote for any number of statements, and no scan.
  Of the same 160 blocks without `RETURNING`, none was refused.

A row falls back to the third option once its values matter: when they are returned or read, are random, or move to another key. At first only reading a *computed*
column did that. It would have lost updates for a program that locks a row with `SET n = n` and then reads it, so any column but the key does.

## Definitions together with writes

The leader decides a command, and the workers vote on a write, and neither can call the other back. Rows for a new or truncated table need no vote. They go to a staging table,
which the commands load, so `DROP; CREATE; INSERT` and `TRUNCATE; COPY` are one commit. For the rest, the leader would have to hold back commits and the catalog while
a session's write is voted on. At first that was not built: a block was refused, and a string took several commits. [Now it takes one](one-commit.md).

Committing each `CREATE` at once would have been less code, but a failed script could then not be run again.

## Strings must not start to fail

A string never got `40001` for a row before. Its answers wait in the output buffer, so the connection runs it again and replaces them. This also took the place of the code
that gathered pipelined inserts. A limit of 16 tries would fail most of 32 clients on one row, as one wins in each commit. So the limit is 10 s, and the transaction that
has lost most often goes first in its epoch. [That was not enough](starvation.md).

A string larger than an eighth of the memory used to work, and can't be held. At first it was committed in parts if it had only created and inserted, and otherwise refused. [Now it spills](one-commit.md).

## Speed

Debug builds before and after in turn, three workers, a machine with a load of 70 on 32 cores. Single statements take the same path as before, and the noise is far above any difference.

| | before | after |
| --- | --- | --- |
| one `INSERT`, median of 200, ms | 49, 51, 16 | 53, 20, 41 |
| one `UPDATE` | 52, 48, 17 | 49, 20, 36 |
| one `SELECT` by key | 2.2, 1.7, 0.9 | 2.0, 1.1, 0.8 |
| `executemany` of 5,000 inserts, s | 0.9, 1.6, 0.9 | 1.1, 0.9, 0.9 |
| `executemany` of 300 updates, s | 15.7, 13.6, 11.5 | 0.6, 0.5, 0.4 |

## What the tests found

- The first `UPDATE` of a table noted its keys in a temporary write set, so every increment conflicted. The comparison with PostgreSQL has one client, and could not see that; the table of races did.
- Commands were tried out after their staging tables had been made, but against the catalog from before, and so always failed.
- A statement that can fail in two ways may give the other error than PostgreSQL, which goes row by row. And `ON CONFLICT DO UPDATE ... WHERE` refuses a key that is
  proposed twice (`21000`) even if the `WHERE` passes over both, as it does outside a transaction. The generator now avoids both.
