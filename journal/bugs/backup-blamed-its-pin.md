# A backup to a destination that failed from the start was silent for minutes

- **Showed as.** `seamline backup` to a read-only folder said nothing for far longer than its 20 s.
- **Found by.** A tester of the operator's tools.
- **Cause.** Each retry read the copy of the commit's entry again, which the leader soon deletes. The real error so became "missing", which was taken
  for a pin that had lapsed, and all was tried again up to 100 times.
- **Fix.** The entry is read once, and each step is retried by itself.
- **Also checked.** The same goes for a store in which the marker can't be made. On a full one, where the first backup failed for that, the marker now draws on the reserve.
- **Cost.** The first backup of a full store may take up to half of the room that is kept for a `DROP`, as a node that restarts does.
- **Tests.** `test_a_backup_to_a_destination_that_fails_from_the_start_ends_with_that_error`, `test_a_full_store_can_have_its_first_backup`.
