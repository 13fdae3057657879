# A backup to a full disk never ended

- **Showed as.** `seamline backup` and `seamline restore` ran for ever, and printed nothing.
- **Found by.** The audit of `ea64f08`.
- **Cause.** They retried each object without end, as a worker's background work does.
- **Fix.** An object that has failed for 20 s ends the command, with the store's error.
- **Also checked.** Both commands copy by one function. Their other requests to the buckets were never retried without end.
- **Cost.** After a longer outage of either store, the command must be run again. It keeps what it has copied.
- **Tests.** `test_a_backup_to_a_full_disk_ends_with_an_error`.
