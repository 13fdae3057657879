# While the log was down, `/metrics` gave a series without a password

- **Showed as.** Anyone got `seamline_leader_reachable 0`.
- **Found by.** A reviewer of changed tests, a model.
- **Cause.** Passwords were checked only against the latest commit, and the alert had to fire without one.
- **Fix.** For that series, they are checked against the newest catalog that the worker has read or had from a barrier.
- **Cost.** A worker that starts during the outage knows no users, and answers 503. Its scrape then counts as down.
- **Tests.** `test_nobody_logs_in_without_a_password_while_the_log_is_down`.
