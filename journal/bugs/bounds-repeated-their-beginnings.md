# Each bound had its own copy of what many wide rows began with

- **Showed as.** Thirty rows of 4 MB that differed only at their ends took a worker of 256 MiB to 693, and failed their view.
- **Found by.** A fuzzer.
- **Cause.** A bound is as long as the rows beside it begin alike. Each segment had two, which each manifest and each lookup copied.
- **Fix.** A long key shares its beginning with its neighbours and its copies (`store/order/key_bytes.rs`). From format 29 on, a stored bound leaves out what it shares with the one before
  (`store/trace/front_coding.rs`), and a run with long bounds is listed once. Older lists are shared as they are read.
- **Rejected.** Cutting bounds short. They would overlap, so a merge's slice could not end between them, and a top N would have to read every such segment.
- **Also checked.** An index's separators share in memory too; they are stored whole, and are no larger than their segment.
- **Open.** A run still holds one copy of each *different* long beginning that spans several segments.
- **Cost.** A key has 8 bytes more, and a comparison one more branch. The format and the protocol between nodes change.
- **Tests.** `test_many_wide_rows_that_differ_only_at_their_ends_stay_within_memory`, `test_rows_that_begin_alike_stay_exact_through_merges_an_upgrade_and_a_restart`.
