# One order and one read set for a transaction

## The problem

A transaction's meaning depended on its path. Its size and protocol chose among a log of held rows, bulk statements, spills and staged loads, and two rounds of testing found
over a dozen bugs where those disagreed. Fixing them one by one made more: refusing serializable strings that both read and wrote missed `TRUNCATE`, and forcing altered tables
onto the bulk path refused an update of one row. Nearly all had one of two causes.

- **Order.** Held rows were always written last, so a later bulk statement or load overtook them. Each such pair had its own correction or refusal.
- **Checks lived in the rows.** Whatever dropped or merged rows dropped checks too, and each kind of statement tested the isolation level for itself.

## The design

The owners get one ordered list, and run it in one epoch: the reads; then each table's layers, withdrawals and bulk statements, in the order of their statements; then the held rows.
A rollback to a savepoint takes entries out, and no later statement does.

### Order

Before a bulk statement or a layer, the log becomes a *withdrawal* (`gateway/session/held/withdrawal`). That checks what the log has read, and deletes the keys that it has written.
Its resulting rows are then plain insertions, which may come at any later place. This replaced a second scan for each bulk statement, the rule for when its count could be corrected, and
the refusals of bulk statements and loads after other writes.

### Reads

A serializable transaction notes each read of committed rows (`gateway/session/held/read_set`). Queries, subqueries, `CREATE TABLE AS` and the searches of `UPDATE` and `DELETE` all
pass there, below the transaction's own rows and columns. `gateway/session/isolation` decides whether there is a read set, and the held statements ask only that.

The owners first see whether the relation has changed at all. If it has, they repeat the read and compare digests. A read that is too large for that counts for its whole relation, as
PostgreSQL's predicate locks do, so size can cause a conflict but no refusal. A view is true only between epochs, so a transaction that has read one gets an epoch to itself.

### Closing a day

Any recipe must switch from a day's live rows to a copy of their totals, and a row can come between the copy and the switch.

- **Move the rows,** by marking, adding up and deleting them in one string. That is exact, but a Kafka table takes no `DELETE`.
- **Check by default any write that reads a view of its own table.** The old recipe would then be right. But a work queue has the same shape, and beside a stream it would begin to fail under `READ COMMITTED`.
- **Have the recipe ask for `SERIALIZABLE`.** This was chosen. Only a change to the days that are being closed is a conflict.

## What was not chosen

These were ruled out by argument, and not measured.

- **Run every statement whole at the commit.** That is one path, but [costs rounds and scans for each statement](transactions.md#the-options).
- **Check reads against the changes since their epoch.** That needs no digests, but every table would have to keep a backlog in case someone is reading it.
- **Only ask whether the relation has changed.** Any stream would then starve every reader of its table.
- **Withdraw in place of turning small statements into bulk ones.** It would delete more code, but a withdrawal keeps the old rows in memory, and makes two increments conflict.
- **Note the lookups of `ON CONFLICT` too.** A large upsert would count for its whole table. It still writes back the rows that it passes over.

So the session still has several forms for a statement. The fuzzer is what holds them to one meaning.

## The check

`tests/transactions/test_path_fuzz.py` runs random transactions here and in PostgreSQL: small and large; as strings, pipelines and blocks; with and without `UPDATE`; at both levels; with definitions, truncations,
savepoints and failures. Beside a rival, answers and rows must be those of one of the two serial orders, so no timing can fail it. It was written before the redesign.

Its first seed has 260 transactions, in four tests of under 40 s each. On `586a21a3` they find:

- a `DELETE` that had matched nothing, run again after a later `UPDATE`. It shows as a conflict with no rival;
- a row that two transactions both claim, as one then truncates or drops its table;
- a failed pipeline that has committed its writes before a `CREATE INDEX`;
- torn reads under `SERIALIZABLE`, a stale read before a write, and a stale `CREATE TABLE AS` before a `DROP`;
- rows that were replaced without the right to `UPDATE`.

On `c3fd426b` they find the dropped checks of free keys, and the needless refusals. The first of those finds needed a rule that pairs a large `UPDATE` with a `DELETE`, as pure chance missed it.
Chance also missed three bugs, which each need a rival at one exact moment. So three more kinds of case fix that moment, and draw the rest. Each finds its bug on `586a21a3`:

| kind | the rival commits | found |
| --- | --- | --- |
| overtaken | after a large write was counted, and before its answer is sent | the `UPDATE ... FROM` that skipped rows, in 2 of 5 cases |
| rolled back | just after a `ROLLBACK TO` | repeated serial numbers, in 5 of 20 |
| searched | just before and after a block with bulk loads | the kept search that missed rows, in its one case |

The last has little room for chance. With loaded rows of 400 bytes it found nothing, in any of the sizes that we tried; with 4,000 it does.

The first build of the read set noted nothing before a transaction's first change, as an early return skipped the wrapper. Seven tests failed on it.
A later one missed the query of an `INSERT` on its own table. The fuzzer has no such statement; counters under load showed it, and it now has a test.

A tester found two costs. A slow string reserved the table that it only read through 17 attempts that a stream doomed anyway, and writers waited 39 s; now only a quick one does. And a view of
over 131,072 rows counted as a whole, which starved a first closing of 150 days; the bound is now that of one statement's rows.
