# A lost second copy was never noticed

- **Showed as.** A catalog stayed at one copy, or at none until the next restart failed.
- **Found by.** A reading of the code, by a model.
- **Cause.** Nothing read a spare while its object was sound, nor a catalog that was in memory.
- **Fix.** The leader reads both copies of each vital object in turn, and mends either from the other. If both of a catalog are lost, its next commit stores that again (`node/coordinator/scrub.rs`).
- **Cost.** Four reads a second at most.
- **Tests.** `test_a_running_cluster_makes_up_for_copies_that_nothing_reads`.
