# A slow machine made ordinary views trail

- **Showed as.** Probably: staleness rose for 20 s or more, while intakes were nearly empty.
- **Found by.** The benchmark.
- **Cause.** Views were stopped after 1.5 s of processor time, if 3 s had passed. Quotas aim at those 1.5 s, so sharing a core was enough. Their tables were then overwhelmed, and took a quarter of their quotas.
- **Fix.** Only the readers of a bulk change are stopped by the wall clock.
- **Also checked.** The limits on a view's excess and on its waits, which stay.
- **Cost.** On a crowded machine, rows that suddenly become dear may hold one epoch for 3 s of processor time, and not 1.5.
- **Tests.** `a_full_intake_on_a_crowded_machine_makes_no_ordinary_view_trail` in `dataflow/host/budget.rs`.
