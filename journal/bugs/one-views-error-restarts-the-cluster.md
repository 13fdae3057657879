# An error in one view's work restarted the cluster for ever

- **Showed as.** After a `TRUNCATE` of a broadcast join's small side, a recovery several times a second, and no commit.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A rescan evaluated the join's key for a whole page, and got `54000` for its size. Only `53000` and damage were laid to a view;
  any other error ended the generation, and came again in the next.
- **Fix.** A rescan evaluates wide keys in slices, and leaves to the probe what it can't evaluate. And any error in a view's work but an
  outage is that view's: it trails, and fails if the error stays.
- **Also checked.** Epochs, steps on the owner and on scanners, and merges all pass through the one function. No other operator evaluates an
  expression without halving the batch on an error.
- **Cost.** None.
- **Tests.** `test_an_error_in_the_work_of_one_view_does_not_restart_the_cluster_for_ever`,
  `an_error_that_no_recovery_would_mend_is_the_views_own`.
