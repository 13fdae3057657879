# One view that was shed had every new view refused

- **Showed as.** A join trailed for a hot key, on one of four threads. A sum over an unrelated table of 1,000 rows was then refused with `53000`.
- **Found by.** A tester of views' progress, a model, at `586a21a3`.
- **Cause.** While any view was shed, the load counted as 100%, for up to two hours. In the trace, trials of 1 ms failed in epochs of 20 ms.
- **Fix.** Views that were shed keep the spare time only [while they gain on their backlogs](../progress.md#a-reservation-that-lapses), and never from a view that costs next to nothing
  (`control/load`). The oldest one shows `its processor time` if it gets no nearer on a cluster that is mostly idle.
- **Also checked.** Backfills that take seconds, which the same flag stopped.
- **Cost.** A view that has got no nearer for 10 s may find its room taken by a new one when its trouble ends.
- **Tests.** `test_a_view_that_trails_for_a_hot_key_keeps_no_unrelated_view_out`, and `scenarios::shedding`.
