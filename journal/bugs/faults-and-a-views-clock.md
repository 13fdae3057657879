# Faults got views refused, or put their refusal off for ever

- **Showed as.** After an outage of a minute at 55% load, a cheap view failed for not keeping up. A hopeless one had no verdict while a worker restarted every 40 s.
- **Found by.** A tester of views' progress, a model, at `586a21a3`.
- **Cause.** Each recovery reset a new view's clock once, and scanning rows again counted as progress. But the time in which the leader stopped the view for the
  outage's backlog counted in full.
- **Fix.** [One clock](../progress.md#one-clock), which only progress resets (`control/load/headway`, `control/load/waits`).
- **Also checked.** A view that waits for its upstream, its uploads or late commits has ten minutes. One that stands still for no known reason had no limit, and now has the same.
- **Cost.** A hopeless view is refused up to 15 s later for each recovery, and after an outage not before the backlog is cleared.
- **Tests.** `scenarios::admission`; with `LONG_DRILLS`, `test_the_backlog_of_an_outage_fails_no_backfill` and `test_a_hopeless_view_is_refused_although_a_worker_keeps_restarting`.
