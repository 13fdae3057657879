# A batch was applied after a rename or a `REVOKE`

- **Showed as.** A table that was rotated and archived later got an acknowledged row, which its `DROP` then took.
- **Found by.** A tester of transactions, a model.
- **Cause.** A batch was checked on arrival, and then waited for capacity and for a data epoch. Commands commit without one.
- **Fix.** The check is repeated under a lock as the batch is admitted. If a new catalog refutes a waiting batch, the inbox is emptied into the commit
  that has the change (`node/worker/inbox`). Forcing a data epoch for every command was rejected: it costs all workers, and leaves the race at
  admission.
- **Also checked.** `DROP USER`, swapped columns and schemas, and commands that follow a prepared write.
- **Cost.** Such a commit takes in one worker's waiting batches.
- **Tests.** `test_no_batch_is_acknowledged_into_a_table_once_another_has_its_name`,
  `test_a_batch_in_flight_is_committed_no_later_than_a_change_that_would_refuse_it`.
