# Every plain view is a security barrier

**Problem.** Views are the only way to restrict rows, and a reader's cast quoted a hidden row in [its error](bugs/errors-quoted-hidden-rows.md). A division by zero tells as much, one guess at a time.

| option | verdict |
| --- | --- |
| A barrier only with `security_barrier`, as in PostgreSQL | The default would leak, and so would every stored view. |
| Leave values out of error messages | Whether a statement fails still tells of a hidden row. |
| A barrier only for readers who lack `SELECT` beneath | A materialized view's plan outlasts a `REVOKE`, and `VERIFY` would meet other errors for each user. |
| The fence of `MATERIALIZED` around every view, as it was | It stayed in the plan as a sort, which hides a view's scan from the join planner's costs and from the rewrites of idioms. |
| **That fence, removed as tests are pushed down** | Chosen. A query without a test that can fail is pushed down as before. |

These were weighed by reading the planner; none was timed.

**Why the fence can go so early.** A query ends in a projection. After `push`, no pass moves a test beneath one: the join planner takes it as an input, and the rewrites of idioms
already keep what can fail behind the tests that guard it. DataFusion is told that our expressions are volatile, and so moves none.

**No fence for a filter on a scan.** `SELECT * FROM t WHERE tenant = 'a'` is the commonest view. A reader's test joins that filter, after the view's own, and sees only the rows that
pass them. So it still runs where the rows are stored.

**What failed: holding back every test that can fail.** The planner takes nearly any function for one that can, even `trim` and `~`. So `WHERE raw ~ '^[0-9]+$'` no longer guarded
a view's `raw::int`, and the upgrade rebuilt healthy materialized views into unreadable ones. A view's `WHERE upper(tenant) = 'ANA'` no longer guarded the cast of a view beneath it, which
then quoted a hidden row. And such tests ran after the joins: a read of a many-to-many self-join took 34 s in place of 0.115 s (debug builds).

| option | verdict |
| --- | --- |
| Put the fence beneath the view's top projection | A cast may be beneath the join, and the join still gets all rows. |
| Know more functions not to fail | It helps, but leaves casts and arithmetic. |
| **Also push down a copy that can't fail** | Chosen. It passes the rows on which the test is true or fails. The test stays above, and raises its error only for a shown row. |

What an `OR` implies without its fallible parts crosses too, for key lookups. The fence of `MATERIALIZED` lets no copy through, as it is there to keep rows from a test that fails on many of them.

**Cost.** Such a test is computed twice for the rows that pass. The copy finds failing rows by halving a batch, which is slow where many fail. An equality that can fail is no key of a join inside the view:
a key that is NULL on failure would drop a shown row in silence.

**What failed: trusting a view's own expressions.** A staging view's cast runs before the join that restricts its rows, and quoted a hidden one. Computing every fallible column after all joins would
change the plans and the state of most views. Instead, the session drops the values from the errors of a statement that scans what its user may not read. It can't tell a shown row's error from a
hidden one's, so both lose them. That the view's own expression fails on some row can still be learned.

**`EXPLAIN`.** Its estimates ran the reader's tests on samples, and so counted hidden rows that match a `LIKE`. They are left out for a reader who may not read the table.
The order of joins, timing and the sizes of state still depend on hidden rows.

**Upgrade.** A stored plan doesn't say which tests were the reader's. So a view is built again if it inlines a plain view and has a test that can fail beneath a filter, an unnest or a join, or in a join's condition or key.

## Restricted readers

**Problem.** The copy that can't fail could still [exhaust a limit](bugs/limits-told-of-hidden-rows.md), and a reader's tests chose the rows on which the view's own cast failed.

| option | verdict |
| --- | --- |
| Push no copy of a test that can grow | A long constant in a `CASE`, or `try_cast(repeat(...))`, crosses as a test that can't fail. And an owner's `a \|\| b = c` would no longer guard a view's cast. |
| Catch the limit as an error of the row | A limit is the statement's, and is met by whatever allocates next. |
| Treat a row on which the view fails as hidden | A row that should be shown would be dropped in silence. |
| **A list of leakproof functions, for restricted readers only** | Chosen. Nobody else's plans change. |

The reader is whoever names the view: the session's user, or the owner of the view that does. So an owner's tests in a view on a view cross as before.

The view's columns that can fail are computed after its joins and filters, as PostgreSQL computes them. That leaves its tests, keys and aggregates. If one of those can fail on a row that is not shown, nothing crosses,
so the statement fails or not whatever the reader asks. Letting just key lookups cross would tell which keys fail, which was the bug.

**What stays.** That some row fails the view's own test. And a materialized view keeps the plan that it got while its owner could read the tables.
