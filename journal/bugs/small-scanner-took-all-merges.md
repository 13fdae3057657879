# One small scanner was given all owners' merges

- **Showed as.** Beside two owners of four threads, a `--backfill-only` worker of one thread did up to 11 slices of a view's merges. A join was ready after 12.0 and 12.3 s with it, and after 10.0 and 11.3 s without.
  The machine was crowded, so those times show only that it gained nothing.
- **Found by.** A tester of backfill-only workers, a model. No release has it.
- **Cause.** Steps go to a scanner only while it has a free slot, but merges went to any. A scan waits for its merges, which an owner does one slice at a time, so they ran on one thread where they had had eight.
- **Fix.** Owners lend merges only while the scanners together have as many threads as they. Fewer are kept busy by steps anyway.
- **Tests.** `owners_lend_merges_only_to_scanners_that_have_as_many_threads_as_they`. The simulation's scanner now has four threads, so that it still merges.
