# A machine that was installed again left etcd a member short

- **Showed as.** Its etcd exited at each start, which only that unit's log said. The next loss stopped all commits.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** etcd refuses a member that comes back empty. Nodes ask only the member that answered last.
- **Fix.** `deploy/start-etcd` replaces such a member before it starts. The leader asks each member every 5 s, and names a missing one in its `error` and its log.
- **Also checked.** The script was run on three network namespaces, with the loss of a second machine afterwards. The suite has no test of it.
- **Cost.** The deployment needs `etcdctl`.
- **Tests.** `test_a_member_that_does_not_answer_is_named`.
