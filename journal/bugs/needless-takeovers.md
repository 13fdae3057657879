# A standby deposed a leader that was no worse off

- **Showed as.** Seeds 731331, 1730496 and 3730231 of the simulation, replayed at `637005d0`; and a standby that got the store back while commits were held.
- **Found by.** [The last check](../last-check.md#a-recovery-without-cause).
- **Cause.** Four, of which two are the system's.
  - In 731331 the bucket was slow and flaky for all. The leader kept quiet once its commit had taken 2 s, whoever was at fault.
  - A standby hears nothing until it has stored its proof, and took that silence for the leader's.
  - In 1730496 the first leader alone had lost the bucket, and could admit nobody. The takeover was right; the check knew only of commits that can't be stored.
  - In 3730231 one worker's bucket alone was slow for 13 s, and its commits took 2.9 s against the others' 24 ms. It rightly lost half of its share; the check knew nothing of stragglers.
- **Fix.** A leader keeps quiet after 2 s only if one of its own requests has failed or been overdue since the last commit, and most workers' don't fail. Otherwise it has 20 s. Going by its symptom of the moment was tried, and a tester, a model, found that a leader whose requests took 2 s each then stayed for 11 to 18 s. So a store that is slow for all, and fails one request of the leader's, can still cost a takeover. A standby counts no silence while its own store keeps it from being admitted. The check has the two causes, each only while the simulated bucket really ails for that node.
- **Also checked.** A leader that alone, or with half of the workers, has lost the store or the log gives way as soon as before.
- **Cost.** If the leader and most workers lose a service that a standby still has, it takes over after 23 s in place of 5. A leader that alone is slow stays, while each of its requests takes under a second.
- **Tests.** `a_leader_whose_requests_succeed_has_twenty_seconds_for_a_commit`, `a_leader_whose_every_request_takes_two_seconds_stays_quiet_between_their_symptoms`, `a_leader_holds_on_for_longer_if_most_workers_have_trouble_with_the_same_service`, `test_a_standby_that_gets_the_store_back_leaves_the_leader_alone`, and seed 1730496. The other two seeds have other stories by now.
