# The alert on staleness ended when the leader changed in a stall

- **Showed as.** `seamline_staleness_seconds` had no sample, while a view was 52 s stale.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** The metric came from the present leader's own commits, and it had none. It also went by the worker's clock.
- **Fix.** The status has the time of the last commit of any leader, and the age is by the leader's clock.
- **Cost.** None.
- **Tests.** `test_the_alert_goes_on_firing_under_a_new_leader_that_cannot_commit`.
