# One batch of a query's cross join kept a core beyond `--threads`

- **Showed as.** A worker with `--threads 1` used 2.01 cores beside a backfill.
- **Found by.** A developer, a model, while measuring [the executor](../executor.md).
- **Cause.** A long read moves to the executor between two polls, and its first poll took minutes.
- **Fix.** After a second, such a poll takes the executor's turns on the thread where it is (`store/executor/guest`). Its runtime gets another thread, so such queries no longer keep others out either.
- **Cost.** A parked thread for each, and the query is slower on a busy worker.
- **Test.** `test_one_long_batch_of_a_cross_join_takes_no_core_beyond_the_threads`.
