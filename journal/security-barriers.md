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

**Cost.** A test that can fail, such as `a + b > 5`, runs after a view's joins. A materialized view then stores the rows that it would have dropped before them. To avoid that, put the test in the plain view.

**`EXPLAIN`.** Its estimates ran the reader's tests on samples, and so counted hidden rows that match a `LIKE`. They are left out for a reader who may not read the table.
The order of joins, timing and the sizes of state still depend on hidden rows.

**Upgrade.** A stored plan doesn't say which tests were the reader's. So a view is built again if it inlines a plain view and has a test that can fail beneath a filter, an unnest or a join, or in a join's condition or key.
