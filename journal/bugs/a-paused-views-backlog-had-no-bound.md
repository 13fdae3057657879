# On a full cluster, a paused view's backlog had no bound

- **Showed as.** Found by reading the code.
- **Found by.** A reader of the code; who is not recorded.
- **Cause.** A full cluster stops all steps of new views, which is bounded by their refusal after 50 s. A paused view is not refused, but was stopped.
- **Fix.** It goes on catching up. If it stays behind for ten minutes all the same, it is refused (`dataflow/runtime/scheduler.rs`, `control/builds`).
- **Also checked.** A stop for staleness lasts 10 s at most, and is treated alike.
- **Cost.** Paused views take idle time on a full cluster, and can now be refused there.
- **Tests.** `a_paused_view_keeps_up_while_new_views_are_stopped`, `a_paused_view_that_stays_behind_on_a_full_cluster_is_refused_as_its_backlog_would_have_no_bound`.
