# A client that paused got a needless `53200`

- **Showed as.** On a worker of 128 MiB, a query of wide computed values failed if its client stopped fetching for a moment.
- **Found by.** Not recorded: it was among the known issues.
- **Cause.** A computed column's buffer grows by doubling, and is charged its capacity. The batches that waited for the client so passed 5/8 of the memory.
- **Fix.** A read's computed values are trimmed to their length (`sql/read/evaluator.rs`).
- **Also checked.** Queries, cursors and exports share that evaluator.
- **Cost.** A copy of a column that fills under half of its buffer.
- **Tests.** `test_a_client_may_pause_while_it_reads_wide_computed_values`.
