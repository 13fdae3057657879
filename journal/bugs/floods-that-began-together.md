# Floods that began together overfilled an intake

- **Showed as.** With floods on ten tables at once, their views trailed.
- **Found by.** Not recorded.
- **Cause.** Quotas follow from the last intake, so each table had a whole one.
- **Fix.** Once all tables together have filled an intake, only those with little in it take more.
- **Also checked.** A table's first write always passes. Rows that suddenly become dearer still overfill two intakes.
- **Cost.** None known.
- **Tests.** `floods_that_begin_together_share_one_intake_and_a_trickle_still_passes` in `node/worker/turnstile.rs`. The test of ten floods passes, but with little slack, and keeps its mark.
