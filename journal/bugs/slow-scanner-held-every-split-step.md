# A slow scanner held up every step of a large partition

- **Showed as.** In the engine's tests, each step of a large partition took 5 s longer while the second of two `--backfill-only` workers hung in its uploads. Each slice of a merge could wait in the same way.
- **Found by.** A tester of backfill-only workers, a model, reading the scheduler. No release has it.
- **Cause.** The parts of such a step go to all scanners in turn, but only the scanner of the first part was rested for losing a race. Nobody was rested for a merge.
- **Fix.** Whoever fails or loses a step, a part of one, or a part of a merge is noted in one place (`Laggards` in `dataflow/backfill/offload`), and rested.
- **Tests.** `a_scanner_that_hangs_in_the_later_parts_of_a_large_partition_is_passed_over`. The rest after a merge has no test of its own.
