# The benchmark took a cluster that never caught up for merely late

- **Showed as.** Exit code 3, which the drills that are marked as known issues excuse.
- **Found by.** A reviewer of changed tests, a model.
- **Cause.** To check a late run's rows, the benchmark stopped its load. A fault that cost over 10 s had become lateness too.
- **Fix.** Both fail the run again. `disturbed` also fails unless all views are fresh, and all workers have their shares, from 60 s after the disturbance on (`tools/bench/src/scenario/disturbance.rs`).
- **Also checked.** Staleness over 5 s before then is still late, so no limit has eased.
- **Cost.** A run that never catches up takes ten minutes to say so, and its rows go unchecked.
- **Tests.** None of its own: a cluster that doesn't settle takes minutes to bring about.
