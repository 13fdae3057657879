# One commit for any transaction

## The problem

[Transactions](transactions.md) left three ways to a partial effect, each with a test that was expected to fail. A string with definitions and updates took two or three commits.
A string of inserts beyond an eighth of `--memory` was committed in parts. `CREATE SINK` committed what preceded it, and could then be refused.
Running old scripts showed a regression too: `BEGIN; DELETE FROM t; COMMIT` on a large table, which psycopg and JDBC send by default, had come to get `54000`.

None of the options below was timed. They differ in what they can promise, and single statements take the same path as before.

## Definitions with writes

The leader decides commands, and the workers vote on writes. Either may refuse.

- **Definitions first, and a recovery if the vote fails.** Little code, but any client's duplicate key would give all the others `40003`. Not built.
- **A prepared write.** The leader checks the command, and holds back all others. The write runs in an epoch that doesn't commit. If it passes, the definitions go into the next
  barrier, so no commit has one without the other. Chosen. It costs one short epoch.

That left `ALTER TABLE t ADD m int; UPDATE t SET m = 1` with two commits, as the write needs the new columns before the vote.

- **Delete the old rows in the prepared write, and load the new ones.** The session would have to hold all rows, and any concurrent update would be a conflict. Not built.
- **A delta.** Changes add, and old runs can be read in a later layout. So the write runs on an empty staging table with the new columns, laid over the real one, and leaves its difference there.
  The command loads that after the `ALTER`. No write may come in between, so a prepared write has its epoch to itself. Chosen. The table's views trail for a moment, as after any load.

## Large inserts

The commit e26bcef7 ("transactions: spill a large string's inserts to staging tables") handled only tables that were empty or had no key, as a load replaces no rows. With deltas, each staging table
is one more layer, and the owners retract what it replaces below. The price is an epoch as long as those lookups. A background pass would have to follow concurrent writes, and was not built.

## Large updates and deletions

The session counts the rows and keeps the statement, which the owners run at the commit. Two versions were written.

- e7b2e5f5 ("gateway, dataflow: hold an update or a deletion that is too large for its session") took one such statement for a table, in blocks and strings, and refused any later read of that table.
- 8c7c18e8 ("transactions: hold a string's large UPDATE or DELETE as a statement") applied the statement to later reads, but only in strings, and not after an `ALTER`.

The second was kept, and given the first's savepoints, its shared limit on memory and its tests. The session also computes and discards the new rows, so an error comes at its statement.
A block may not query a table after a bulk `UPDATE`: its client could act on values that the commit can't check.

The promised count is the weak point. If a stream keeps adding rows that match, the transaction never commits. Dropping the check would make the count in the command's tag wrong. [The tag is now corrected](starvation.md).
