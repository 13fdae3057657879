# After a rolling restart, views stayed a minute behind

- **Showed as.** At half of capacity, `seamline bench --scenario disturbed` never ended with its new view ready after a rolling restart. Epochs grew from 0.6 s to over 2 s, views were shed, and they did not return.
- **Found by.** That benchmark. [The runs](../disturbances.md) have the traces.
- **Cause.** Work outside the epochs fed on itself. Each of the twelve generations refetched its second homes, and merged large runs that the next handover then had to fetch again.
  That kept the cluster from the spare time for which each join waited, one worker short. Views that were then shed could have two short steps under way in an epoch, so merges got the idle time.
- **Fix.** On a busy cluster, cold second homes are filled only with time to spare and no handover (`node/worker/prefetch.rs`), and large merges wait for a handover's end (`store/state/fuel.rs`).
  A join stops waiting once the cluster loses ground (`control/leader/recovery.rs`). Shed views queue as many steps as memory allows (`dataflow/runtime/scheduler.rs`).
- **Also checked.** A lost zone and a worker at half speed, after which the same fetches began within five seconds. A handover without end holds merges only until they are in arrears.
- **Cost.** A crash during a rolling restart, or soon after it, finds colder second homes. A cluster that stays full after a change of workers doesn't warm them at all. Lookups visit more runs until the merges are made up.
- **Tests.** `cold_second_homes_are_filled_once_a_busy_cluster_has_caught_up_with_a_failover`, `a_new_generation_that_loses_ground_sheds_views_without_waiting`.
  Only the long `test_machines_come_and_go_within_the_five_seconds` covers the merges and the steps.
