# Sessions, schemas and the SQL that analysts' tools send

Each of these had to fit a system whose expressions may be copied and run anywhere, and whose writes answer only with a count.
All are compared with PostgreSQL: `tests/clients/test_sessions.py`, `test_drivers.py`, `test_schemas.py`, `cases/statistics.txt` and both fuzzers.
None of the alternatives below was built; they were rejected by argument.

**Side effects.** `pg_terminate_backend(pid)` and `set_config` are called on columns, so the binder can't run them. The evaluator mustn't: it copies
operands, and retries a batch in halves. So the query returns their arguments, and the session makes the calls (`sql/effect`). The price is that a call
must be a whole item of the outermost select list, which is where the tools that we tried put it.

**`pg_stat_activity`** asks every worker when it is read. A list at the leader would cost a message for each statement.

**`RETURNING`.** Having the rows' owners send them back would put results of any size on the epoch's path. Instead an `UPDATE` reads its rows, and then
edits those that still have the same digest, on condition that they are as many. This reuses the count that a transaction block already promises. The
price is one winner for each commit on a hot row, where a plain `UPDATE` has no conflicts.

**`serial`.** A counter in the catalog, reserved in blocks of 1,000 by compare-and-swap. An `INSERT` of an existing key replaces its row here, so a number
that collides with an imported key would destroy a row where PostgreSQL raises an error. Each insert therefore looks its numbers up first. A key that
another client writes at the same moment is found by the epoch: see [generated keys](generated-keys.md).

**Schemas** are a prefix of the relation's name (`core/catalog/name`), so the coordinator, the engine and the Flight protocol needed no new concept.
A stored query already records what each name meant, and is rewritten with schemas when it is bound again. So it never depends on a `search_path`.

**Percentiles and `mode`** are windows that hand one value to one row of the group, as `string_agg` is. Built from `row_number` and `count`, every
row's result would change with every insert. They still recompute a changed group whole; an order-statistics tree in the store would not.

**`corr` and its kin** come from exact sums of products, as the variance of floats does. So they follow deletes, and may differ from PostgreSQL in the last digits.

**`approx_count_distinct`.** HyperLogLog keeps maxima, which a delete can't undo. Probabilistic counting with a counter in each cell is a plain sum,
which the engine already maintains. With 512 rows, over 40 groups of consecutive integers:

| distinct values | standard error | bias |
| --- | --- | --- |
| 100 | 2.2% | -0.6% |
| 1,000 | 2.3% | -0.5% |
| 100,000 | 2.9% | -0.5% |

A cell takes 20 bytes, so below some thousands of values in a group `count(DISTINCT)` is likely the smaller.

**Syntax errors.** `sqlparser` backtracks out of a subquery that fails, and blames its first words. We parse that subquery again by itself (`sql/parse/blame`).
PostgreSQL's own grammar was not tried.

**Not done.** Owners, `GRANT` and `REVOKE`; SQL functions; `WITH RECURSIVE`, without which asyncpg takes only arrays of `text`; transactions that read their own
writes, without which the SQLAlchemy ORM and `pandas.to_sql` need autocommit.
