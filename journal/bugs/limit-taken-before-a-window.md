# A read applied its `LIMIT` to the groups before a window function had seen them

- **Showed as.** `SELECT day, sum(day) OVER (ORDER BY day) FROM t GROUP BY day ORDER BY day DESC LIMIT 2` summed only the last two days. So did `count(*) OVER ()` count only two groups. Views were right.
- **Found by.** The random comparison with PostgreSQL, on the fresh seed 236380087.
- **Cause.** DataFusion's rule `TopKAggregation` goes from a sort with a limit down through a window, and has the aggregate keep only the first groups.
- **Fix.** The rule is off, like two others of its kind (`sql/read`).
- **Also checked.** Of 1,056 generated queries with windows and limits, the six that were wrong all had this form.
- **Cost.** A read of the first few groups by a key, a `min` or a `max` now holds all groups. Not timed.
- **Tests.** `tests/language/test_top_groups.py`.
