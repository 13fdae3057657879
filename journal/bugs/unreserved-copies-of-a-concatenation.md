# A read's `string_agg` tripled its memory without asking

- **Showed as.** A crowd of large writes and reads took a worker of 768 MiB to 907.
- **Found by.** Not recorded: it was among the known issues.
- **Cause.** DataFusion copies the finished value twice, in one step. Three reads of 61 MB each came to 532 MiB before the ledger could stop any.
- **Fix.** The copies are reserved as the parts come in (`sql/read/copies.rs`).
- **Also checked.** `array_agg` and the JSON aggregates are concatenations too. With `GROUP BY` or `DISTINCT` nothing is reserved, as the input's size says little about the result's.
- **Cost.** Among many such reads at once, the largest gets `53200` sooner.
- **Tests.** `test_a_crowd_of_large_writes_and_reads_never_passes_the_memory` is still expected to fail, with a peak of 827. No passing test shows this fix: in profiles of that load, the copies are no longer at the peak.
