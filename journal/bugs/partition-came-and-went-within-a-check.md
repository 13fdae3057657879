# An epoch lacked the rows of a partition that came and went within one check

- **Showed as.** A table lacked a row at an epoch where another table of its slot had the marker that was committed with it. The test holds one request up at two places, as a busy server's scheduler may.
- **Found by.** Reading, by a model. It had been [left as a requirement](../undecidable.md), as the lock that would prevent it fails migrations that use `NOWAIT`.
- **Cause.** [A boundary](../partition-boundaries.md) compares the partitions before and after its look at the log's end. They agree if one was attached before that look, and detached after it.
- **Fix.** Both statements invalidate the parent's entry in every backend's cache, and PostgreSQL then analyzes anew each prepared statement that names it. A statement with `'now'::timestamptz` tells whether it was, and a `regclass`
  constant names a relation without a lock. So such a statement is prepared just before the request and run at its end, and the boundary is given up if it was analyzed anew. The two are sent together.
- **Rejected.** `ACCESS SHARE` on the parent doesn't keep `NO INHERIT` out either. A digest of all of `pg_class` costs a scan a hundred times a second, and misses a table that is created and dropped meanwhile.
  Giving up whenever two transactions have ended within the request would starve under load.
- **Also checked.** Partitions of partitions, a visitor that is dropped, and inheriting children. A partition that is unlogged for a moment changes its own row, which the digest has.
- **Cost.** Three more small statements for each boundary, and no more round trips. A boundary is also given up if a parent is analyzed or altered just then. It ran only against PostgreSQL 15.
- **Tests.** `test_no_epoch_lacks_rows_that_come_and_go_within_one_check`.
