# The test of warm handovers failed one time in three

- **Showed as.** `assert!(is_read_at_once(101))` failed in 9 of 30 runs, on the virtual clock.
- **Found by.** A test of the suite.
- **Cause.** The test was wrong. It wrote a row through the newcomer, which committed after the newcomer's last fetch. If the row fell to a partition that moved, reading it took one request
  to the bucket. A handover is meant to leave that much cold.
- **Fix.** Two tests: one of warm reads after a join and a drain, and one of the write. Both passed 200 runs.
- **Cost.** None.
- **Tests.** `workers_take_partitions_over_with_warm_caches` and `a_worker_takes_writes_while_it_waits_for_its_partitions`, in crates/node/tests/cluster/main.rs.
