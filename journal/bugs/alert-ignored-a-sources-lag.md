# The alert was silent while a followed table lagged

- **Showed as.** A view on it was up to 32 s stale, behind a large transaction or a full store.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Staleness counted only the waits of batches that had reached a worker's inbox.
- **Fix.** It is at least the lag of each readable table whose source is running. The console names that table.
- **Cost.** The alert also fires while a table catches up after its source's outage.
- **Tests.** `test_a_followed_table_that_lags_sets_off_the_alert`.
