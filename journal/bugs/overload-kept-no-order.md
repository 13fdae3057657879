# In an overload, views returned out of rank, and a new one waited for minutes

- **Showed as.** Of ten equal views at half speed, `v6` was back while `v5` trailed, in two runs of four. With the first of these fixes, a `CREATE` on an overloaded cluster still had no answer after five minutes.
- **Found by.** `tests/capacity/test_overload.py`.
- **Cause.** Each shed view was urgent for its first five seconds of steps, and so went ahead of older ones that had used theirs. A trial's noise could also favour the younger.
  A shed view that caught up and then failed its trial counted as returning, which gave new views ten minutes.
- **Fix.** Shed views take their steps by rank alone (`dataflow/runtime/scheduler.rs`), and only a clearly cheaper one passes a trial ahead of an older. Once their backlogs together have grown for 10 s,
  they don't count as returning. On a busy cluster, a view that was created meanwhile is then refused (`control/builds`).
- **Also checked.** A small view on a quiet table is still built. A view that began before the overload keeps its 50 s. That clock also stood still while every epoch took over 4 s, and now runs.
- **Cost.** The youngest view returns later: after 62 to 95 s in five runs, against 40 to 57 s in four. [The cause is not proven](../disturbances.md#half-speed-on-one-worker).
- **Tests.** `views_that_were_shed_return_oldest_first`, `an_overloaded_cluster_refuses_a_new_view_at_once_unless_it_needs_next_to_no_room`.
