# One machine's fast clock reached a sound worker's writes during a drain

- **Showed as.** Three machines each had a coordinator and a worker, and the leader's was a year ahead. With another worker drained, `DELETE ... WHERE at < now() - interval '90 days'` took all rows, although reads had the right time.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The confirmed time is the second lowest reading of the leader and the members. Two of those three were the fast machine's.
- **Fix.** It is no later than the barrier's time, on which standbys and absent nodes vote too.
- **Cost.** The confirmed time is earlier by up to an epoch.
- **Tests.** `test_a_purge_goes_by_no_other_machines_clock_during_a_drain`.
