# The documented alert was silent while etcd was down

- **Showed as.** After 16 s without a commit, every worker's `/metrics` answered 503, so neither of the alert's two series existed.
- **Found by.** A tester of the promises, a model.
- **Cause.** A scrape needs a login, and a login is checked against the latest commit.
- **Fix.** A scrape whose login can't be checked gets one series, `seamline_leader_reachable 0`. That tells a stranger no more than `/ready` does.
- **Rejected.** Adding `up == 0` to the documented alert, which leaves existing alerts silent. Checking against the last known users, which lets a dropped user in.
- **Also checked.** An etcd that hangs, on clusters with and without users.
- **Cost.** Prometheus's `up` stays 1 for such a worker.
- **Tests.** `test_the_alert_fires_while_the_log_is_down`, `test_nobody_logs_in_without_a_password_while_the_log_is_down`.
