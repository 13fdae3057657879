# Stalled commits were not explained

- **Showed as.** While a request to the store or the log hung, every node was `active`, the leader's log was silent, and `seamline status` might only say that it took too long.
- **Found by.** Not recorded.
- **Cause.** Only requests that failed were reported, and the leader never said what it waited for.
- **Fix.** After 5 s without a commit, the leader's log and its `error` in `seamline.nodes` name the workers, the store, the log or the source's transaction that it waits for, with their overdue requests and the last generation's failure.
- **Also checked.** Without the log no worker can list the nodes, so `seamline status` now waits for the worker's reason. A section that needs the store no longer hides the nodes.
- **Cost.** `seamline status` gives a worker 10 s instead of 5.
- **Tests.** `test_the_status_and_the_leaders_log_say_what_stalled_commits_wait_for`; `each_kind_of_stall_is_explained`.
