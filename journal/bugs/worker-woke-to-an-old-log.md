# A worker that woke to a restored log served an old epoch

- **Showed as.** A read that had waited out its worker's pause lacked an acknowledged write, if the log had been put back meanwhile.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A worker with a link to the leader takes itself to have heard of each commit, and so doesn't compare the log with the store. After a pause it had yet to notice that the link was closed.
- **Fix.** That holds only while its upkeep has run on time within the last second.
- **Cost.** For half a second after a pause, reads also ask the store.
- **Tests.** `test_a_worker_that_wakes_to_an_old_log_reads_no_old_epoch`.
- **Still open.** On a new link, reads ask the store until a commit is announced. So in an outage of the store, a worker that was paused gives no status
  (`test_the_status_can_be_read_in_an_outage_of_the_store_on_a_worker_that_was_paused`). The leader could repeat its last commit on a new link. That was not built: so could a deposed one, beside an old copy of the log.
