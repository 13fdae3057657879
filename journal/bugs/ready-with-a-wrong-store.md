# A coordinator with a wrong store is ready

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** A standby with a misspelt store answered `/ready` with 200 for 35 s, while the leader listed it with "its store is not this cluster's". When the leader was restarted likewise, both exited. The rollout was made without Kubernetes.
- **Likely cause,** from reading. `check_ready` in `node/src/coordinator/mod.rs` probes only the commit log.
- **Open.** No fix has been tried. A proposal: answer 503 while the leader refuses it.
- **Tests.** `test_a_coordinator_with_a_wrong_store_is_not_ready`, expected to fail.
