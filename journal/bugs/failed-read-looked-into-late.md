# A worker that alone couldn't read an object was left out late

- **Showed as.** Commits resumed after 6.5 to 8.2 s, of the promised ten.
- **Found by.** The test of [that fault](one-workers-throttled-reads-stopped-commits.md).
- **Cause.** A failed read was reported for a second, and the leader dropped the report unless a commit was late by then. So the inquiry waited for a later retry to fail.
- **Fix.** The leader keeps the last failed read for 2 s, and looks into it as soon as a commit is late (`control/leader/health`).
- **Also checked.** A failed read that holds up no commit still costs no probe.
- **Cost.** None.
- **Tests.** `a_failed_read_is_looked_into_once_a_commit_is_late_although_its_next_retry_is_far_off`, and `test_a_worker_that_passes_its_probes_but_cannot_do_its_work_is_left_out`, which mostly passed before too.
