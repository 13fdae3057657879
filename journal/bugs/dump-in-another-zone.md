# A dump that was restored in another time zone moved its views there

- **Showed as.** Daily sums of a UTC view were split at New York's midnight, without an error.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** UTC was stored as no zone, and so was not named; `pg_dump`'s script sets none. Defaults and functions had the same fault.
- **Fix.** A session that runs such a script defines things in UTC, which also mends the dumps that exist. `SHOW CREATE` names UTC if the view binds
  otherwise in another zone, and gives offsets to the literals of defaults and functions.
- **Also checked.** A function whose body was a string reads its literals in its caller's zone, and is shown as a string again if it has any.
- **Cost.** None.
- **Tests.** `test_definitions_keep_their_time_zone_when_they_are_run_in_another`.
