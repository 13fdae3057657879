# Ties, and errors in subqueries

**The problem.** The binder copies subtrees: a `WITH` query for each reference, the outer query for the domain of a correlated
subquery, the subquery of `IN` for its NULL test, the input of grouping sets. That is right only if both copies give the same rows.
With `LIMIT`, `DISTINCT ON`, positional window functions and `array_agg`, they didn't: column pruning left each copy other
columns to break ties by, and DataFusion breaks them by arrival.

| option | why not |
| --- | --- |
| Compute a shared subtree once | Reads would have to buffer it, and filters could no longer be pushed into a copy. A view would still differ from `VERIFY`. |
| Order by every column of the subquery | `SELECT a FROM (SELECT *, row_number() ...)` would store, and compute, columns that nobody reads. |
| **Order by the columns that any copy needs** | Chosen. |

The first two were weighed on paper. `sql/rel/ties.rs` prunes the plan once to learn what each copy needs, and gives all copies the
union as further sort keys. For an operator with one copy, those are the columns that it stores anyway, so a view pays nothing.
A one-off read gets the keys only where there are copies, so `SELECT * FROM t LIMIT 10` still stops after ten rows. `VERIFY` gets them
everywhere, and now agrees with a view that has ties. `LIMIT` without `ORDER BY` works in a view: it keeps the least rows.

Sums of floats needed nothing, as they are exact. `random()` was already refused in most copies; grouping sets had been missed.

## Errors

A subquery is a join below the expression that holds it, so it ran for rows that a `CASE` would have kept from it. We weighed
carrying errors as values, to be raised where the expression reads them: every operator would need an error column. Instead
`sql/rel/guard.rs` derives the condition under which evaluation reaches the subquery, and filters its domain by that. An uncorrelated
subquery gets a domain of one row or none. Only subqueries that can fail and are guarded pay for this, with a copy of the outer query.

What remains is in [docs/sql.md](../docs/reference/sql.md#errors): cases where PostgreSQL avoids an error by luck of its plan, and promises nothing.

## The fuzzer

`FUZZ_VIEWS=20000 pytest tests/views/test_fuzz.py -n 4` draws fresh seeds. A query with ties also shows which choice it made, and PostgreSQL is told to
break ties that way: the two agree just when the choice was valid and every copy saw it. Divisions stand anywhere. A guarded one must not fail, and
PostgreSQL divides by 1 in place of 0, so that an error that was swallowed shows as a difference.

About 10,000 views on fresh seeds found four bugs, which are in [bugs.md](bugs.md), and no wrong row.

**Runs of 20,000 views,** each on 200 fresh seeds.

| Commit | Seeds | Seeds that failed |
|---|---|---|
| 961e5b8 | from 349766275 | 4: a guard two subqueries out, and three statements refused as too complex; fixed |
| 19efbac, debug build | from 47473041 | 19: 18 reads wrongly refused for memory, fixed; 47473211 timed out on a view of over 625,000 rows, and passes in a release build |
| 66ff1b4 before its rebase, debug build | around 356216300 | 4: `LIMIT 0`, a cast that failed too early, and the order of `now()`, fixed; 356216406 was refused for the size of one row's output, did not recur at 2233ae8, and is unexplained |
| fbf16ec | 677949519–538, 786711051–110, 960049670–729, 10975899–958 | 2, both **wrong rows**, fixed in 5e0a37c: `WHERE x = x` was dropped when joins were reordered, and unordered `array_agg`s of one group disagreed on their order |
| 5e0a37c | 777067312–331, 258791739–798, 884649244–303, 103419231–290 | 3, all **missing rows**: an aggregate without keys was moved below its join with a single row; fixed |
| a1dc184 | 223861498–529, 829031705–760, 665578302–357, 672643281–336 | 1, and no wrong row: in 223861502 a division two subqueries deep fails although `OR` guards it; fixed since |
| 1ab3f0c | 326512606–655, 590219909–958, 222449084–133, 580019900–949 | 1, and no wrong row: 222449096 timed out in `VERIFY`. Replayed, it waits for a view of a window over a cross join, which trails for its processor time |

At b9a03e0 there was time for only 73 seeds, between 320141158 and 320141255, and no wrong row was ours. In 320141186 PostgreSQL 15 gives one group twice, above grouping sets whose keys a join
equates. 320141187 was disturbed by another program's client, and passes. 13 more from 320141400 passed on a debug build of 0f0c835 before its rebase.
