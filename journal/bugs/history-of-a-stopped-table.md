# A subscriber could not resume after a stopped table was refreshed

- **Showed as.** `72000`, where it was to get just the difference.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A table's history was dropped as soon as its source stopped.
- **Fix.** It is kept for as long as its lease lasts. The commits in between are doubtful, and never shown.
- **Also checked.** The views on such a table, and a table that is being copied again, already kept theirs. A failed view has no state, and
  its subscribers get an error.
- **Cost.** None.
- **Tests.** `test_a_subscriber_gets_just_the_difference_after_a_stopped_table_is_refreshed`.
