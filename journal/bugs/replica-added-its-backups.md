# A replica added its backup to the original's

- **Showed as.** A plain `restore` then gave the replica's rows.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** The histories were compared only if the destination's last backup had the higher epoch.
- **Fix.** The earlier of the two commits must have led to the later, whichever that is.
- **Cost.** A store that has been put back to before its last backup needs a new destination. A replica that was made after the last backup can't be told from a site that has taken over; if it backs up first, the original is refused.
- **Tests.** `test_a_store_that_has_left_its_backups_history_adds_none_to_them`.
