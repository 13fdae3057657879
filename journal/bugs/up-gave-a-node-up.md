# `up` gave a node up after one failed start

- **Showed as.** A coordinator died while the binary was being replaced. `up` said "can't start" once, and nothing committed any more.
- **Found by.** A tester of the operator's tools.
- **Cause.** The time of the next start was cleared before the attempt, and only a process that ended set it again.
- **Fix.** A start that fails is tried again after a second. A binary that is an empty file, or begins with zeros, counts as such a start: it used to be run as a script,
  whose success was taken for a node that had left the cluster.
- **Cost.** A line of output each second for as long as it fails.
- **Tests.** `test_failures.py`: `test_up_restarts_a_node_that_it_could_not_start_at_first`, `test_up_restarts_a_node_that_died_while_the_binary_was_empty`.
