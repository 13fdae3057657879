# A test failed on a row that a `MATERIALIZED` query had left out

- **Showed as.** `WITH s AS MATERIALIZED (... WHERE at > now() - interval '1 day') SELECT ... WHERE ref::int > 0` gave `22P02` as a view, from an old row. So did a subquery with `OFFSET 0`.
- **Found by.** A tester of other fixes.
- **Cause.** Both of PostgreSQL's fences were ignored. A comparison with `now()` or a subquery is a join here, and the outer test went down beneath it.
- **Fix.** Both put up the fence that [a trailing view's query](errors-of-a-trailing-view.md) has. An order shows through it.
- **Options that lost.** Computing all columns of a `MATERIALIZED` query, as for a trailing view: a tester found errors that PostgreSQL never meets, and ties that a view broke otherwise than its query.
- **Cost.** Joins aren't reordered across a fence, and a correlated query behind one is planned like one with a `LIMIT`.
  With an inequality it then lists all pairs: on 30,000 rows and a debug build, an `EXISTS` took 10.8 s instead of 4.7, and a `LATERAL` that an outer test used to narrow took over 30 s instead of 0.06.
- **Tests.** Those of `test_queries.py` with `fence` in their names, and `test_a_materialized_query_of_recent_rows_breaks_ties_as_its_view_does`.
