# Statements that timed out in an outage of the bucket filled a worker's memory

- **Showed as.** While nothing could be stored, a client whose `INSERT` got `40003` sent the next, and the worker grew without end.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Only streams and sources were pushed back when rows not yet in the store passed their share. Statements were thought to wait for their commits.
- **Fix.** Every write waits for that before it enters the inbox. One that times out meanwhile is dropped.
- **Also checked.** `COPY`, blocks, `CREATE TABLE AS` and writes that another worker passes on all take the same way.
- **Cost.** While the store is that far behind, a statement waits before its epoch as well as after it.
- **Tests.** `test_statements_that_time_out_in_an_outage_of_the_bucket_stay_within_memory`.
