# `57P03` asked for a retry after a part of the request had been committed

- **Showed as.** `INSERT ...; SELECT * FROM view; ...; INSERT ...` commits its first row for the read. With the leader then lost, it got `57P03`, and the documented retry doubled that row.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** Only `40001` became `40000` in that case, and only outside a block.
- **Fix.** Both codes become `40000` once a part of their request is committed: for a read of a view, or by a `COMMIT`, and also if a `BEGIN` has followed.
- **Also checked.** The HTTP endpoint and pipelines report errors through the same function. `FLUSH` doesn't count as a committed part.
- **Cost.** None.
- **Tests.** `test_a_string_that_meets_an_outage_says_whether_it_has_committed_a_part`.
