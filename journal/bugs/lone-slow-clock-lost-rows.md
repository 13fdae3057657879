# A lone worker's slow clock lost rows to a retention

- **Showed as.** A row that was written with `now()`, while the only running worker was a year behind, expired as soon as a sound worker came back.
- **Found by.** A tester of the store and of workers' health, a model.
- **Cause.** A write's `now()` is at least the confirmed time. That was the earlier of the two clocks, and so went back with the worker's.
- **Fix.** Where it would go back, it runs on by the uptime instead, up to the barrier's time.
- **A wrong first fix.** Writes went by the barrier's time. A tester showed that a leader whose clock was ahead then made `DELETE ... WHERE at < now() - interval '90 days'` take all rows. Neither direction is safe on one clock's word.
- **Cost.** The uptime leaves outages out. So if the slow worker is the first to return from one, its rows are dated early by that long.
- **Tests.** `test_a_lone_worker_whose_clock_is_behind_loses_no_row_to_a_retention`; `test_a_leader_with_a_wrong_clock_deletes_no_rows_that_have_not_expired` for the other side.
