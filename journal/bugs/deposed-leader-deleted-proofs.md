# A deposed leader deleted its successor's proofs

- **Showed as.** `rebuild-log` refused the very `--meta` that the cluster had used.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A leader deletes other terms' proofs once, after 10 s. One that was paused until then took its successor's for old ones.
- **Fix.** It lists them first, and deletes them only if the log then still names its term.
- **Cost.** One read of the log in each term.
- **Tests.** `test_a_deposed_leader_leaves_its_successors_record_of_the_log`.
