# An export misreported its outcome

- **Showed as.** `57014` or `58030`, and the file appeared. Two exports to one object were both confirmed. A file of uncommitted rows named an epoch.
  A string that was run again met its own file.
- **Found by.** Testers of the promises and of clients, both models.
- **Cause.** An interrupt could drop the last step, and a bucket was asked for the name only at the start.
- **Fix.** An upload is completed with `If-None-Match`. After an error, a mark in the object's metadata says whose it is; if there is no object, or
  the step is interrupted, the error is `40003` (`gateway/files/new_file`). A transaction that has exported is not run again.
- **Also checked.** A folder's last sync. A store that ignores the condition leaves a window of one request.
- **Cost.** One more request for each export.
- **Tests.** `tests/transactions/test_unknown_outcomes.py`.
