# A stranger was let in while the commit log was down

- **Showed as.** A worker that had seen no login since the first `CREATE USER` let anyone in without a password, if the log was slow. Tables stayed closed,
  but the stranger could set settings and have text parsed.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A cluster that had been open was taken to be so still.
- **Fix.** Only the latest commit says that a cluster is open. Until it has, a SQL connection's requests are discarded unread, with `57P03`.
- **Also checked.** Flight and HTTP had the same flaw, by which `/metrics` gave a stranger the process's own figures.
- **Cost.** While the log is down, an open cluster's `/metrics` gives 503, and its new connections can't even `SET`.
- **Tests.** `test_nobody_logs_in_without_a_password_while_the_log_is_down`.
