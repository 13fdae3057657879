# `RESTART IDENTITY` was ignored

- **Showed as.** After `TRUNCATE ... RESTART IDENTITY` the numbers went on.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The parser dropped the option, from before there were serial columns.
- **Fix.** The counter goes back to 1, and counts its restarts. A worker's reserved numbers, and a write that has any, hold only for that count.
- **Also checked.** Other workers' reservations; a block that was numbered before the restart (`40001`); a restart of the cluster.
  An `INSERT` that a restart overtakes while it reserves numbers is planned again.
- **Cost.** The catalog's format.
- **Tests.** `test_writes.py`: `test_truncate_restarts_identity_or_is_refused`, `test_inserters_on_all_workers_are_never_refused_and_share_no_number`.
