# `rebuild-log` overwrote another cluster's log, or made a second one

- **Showed as.** Given another cluster's `--meta`, it stopped that cluster. It also gave a second log to a healthy cluster that committed
  seldom.
- **Found by.** The audit of `ea64f08`.
- **Cause.** It compared only the entries' numbers, and took 4 s without a commit for a cluster that is down.
- **Fix.** The log must be of the same cluster, lead to the store's last commit, and stand still. A leader that commits nothing writes a
  pulse to the store.
- **Also checked.** The log of a copy has the same cluster id, and is told by its lineage. A leader that was paused shows no pulse, so a
  rebuild deletes the copy of its last entry, without which it commits nothing.
- **Cost.** A small `PUT` every 1.2 s while nothing commits. A log from over 256 leaders ago must be emptied before it is rebuilt.
- **Tests.** `test_rebuild_log_leaves_the_log_of_another_running_cluster_alone`,
  `test_rebuild_log_builds_no_second_log_for_a_running_cluster_that_commits_seldom`,
  `test_a_leader_that_slept_while_its_log_was_rebuilt_elsewhere_commits_nothing_more`.
