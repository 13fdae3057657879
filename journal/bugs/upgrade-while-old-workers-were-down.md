# A newer leader upgraded the log if no old worker answered at that instant

- **Showed as.** The old standby exited with `0A000`, and the old workers never came back.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** One round of dials decided whether to watch for an old leader at all.
- **Fix.** It always watches, unless the store's proofs show that the cluster has had no node but the last commit's workers, and the last leader had its own name. Only then do the dials decide.
- **Also checked.** To watch in every case is simpler, but would add 10 s to each upgrade on a laptop, where no other coordinator exists.
- **Cost.** The upgrade of a cluster with a standby pauses 10 s longer.
- **Tests.** `test_a_newer_leader_leaves_the_cluster_to_the_old_standby_although_no_old_worker_answers`.
