# An object whose reads hung after their first bytes stopped all commits

- **Showed as.** An epoch waited for it for good.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** The test for a hang asked for the read's first byte, which came.
- **Fix.** It asks for the first byte that the read lacks. If that comes too, it asks for a little more than the read has received, beside as much of another file (`store/bucket/hangs.rs`).
- **Also checked.** A wrong MTU and a narrow link are still no damage, as the other file fares no better.
- **Cost.** Such files stay in the store, at 8 MiB in all. Answers that each stop only after 4 MiB still count as a narrow link.
- **Tests.** `test_an_object_whose_reads_hang_halfway_stops_only_what_needs_it`.
