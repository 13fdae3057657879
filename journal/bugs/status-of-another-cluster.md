# `status --dir` showed another cluster

- **Showed as.** `up` ended with its terminal, and another cluster was started on the same port. The first one's status was then the second's.
- **Found by.** A tester of the operator's tools.
- **Cause.** A `cluster.json` that was left behind was trusted.
- **Fix.** It counts for nothing if neither `up` nor any of its nodes holds its folder. That goes for `backup --dir` too. Nobody holds a folder that has been wiped, which was overlooked at first.
- **Cost.** None.
- **Tests.** `test_failures.py`: `test_the_status_of_a_cluster_that_was_killed_is_not_that_of_another_on_its_port`,
  `test_the_status_of_a_killed_cluster_without_its_nodes_folders_is_not_that_of_another`.
