# One wrong clock deleted rows

- **Showed as.** A leader that was a year ahead for seconds emptied every table with a retention. One that was less than 30 s ahead had
  subscribers' changes forgotten that much too soon.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** Both went by the leader's wall clock alone.
- **Fix.** Rows expire by a time that several nodes confirm, and subscribers' changes age by the cluster's uptime: see [clocks](../clocks.md).
- **Also checked.** A jump of a clock that all nodes share, and a worker whose clock is behind and which stamps rows with `now()`: both lost rows too, and are
  fixed. The collector, leases on reads and failure detection use monotonic clocks. Rate limits use the barrier's time, and a jump costs them only time.
  At first uptime ran on while a leader lived but nothing could commit, so a long pause or outage ended every lease. Now it hardly counts.
- **Cost.** Commits, barriers and histories change their format. After a clock has rightly been set ahead, rows may expire up to an hour late. With a single
  worker, a clock that is behind delays expiry.
- **Tests.** The last six of `tests/views/test_time.py`, from `test_a_leader_with_a_wrong_clock_deletes_no_rows_that_have_not_expired`; those of `core/clock`;
  `test_time_in_which_the_whole_cluster_is_paused_does_not_count_against_a_subscriber`, `uptime_keeps_pace_with_commits_and_all_but_stands_still_without_them`. They replace
  the two tests of noticing jumps in a history, which is no longer done.
