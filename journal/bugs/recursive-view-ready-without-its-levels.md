# A recursive view counted as ready before it had its levels

- **Showed as.** A cancelled or timed-out `CREATE` reported success, and the view was unreadable. A replacement took its place at 16 levels, and blocks then got `55S02`.
- **Found by.** Two testers of 0.33.0, models.
- **Cause.** Only a ready view could be deepened, in a shadow. So each place that asked whether a view was finished needed a second test, and only one had it.
- **Fix.** An unfinished view that runs out of levels starts its backfill again with twice as many, and so is ready only with enough. A gauge's stage is never the last, as the last stage's output may arrive only in the epoch that admits the view.
- **Also checked.** A flag for "ready, but never yet deep enough" would have had to be read in ten places. Starting again also saves the rest of each shallow backfill, and its admission.
- **Cost.** One more barrier for a recursion without a join.
- **Tests.** `tests/views/test_first_levels.py`.
