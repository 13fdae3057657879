# A lock on one table upstream held up the others

- **Showed as.** While a stopped table was being indexed, the database's other tables stood still and said `running`. A table that couldn't
  be published kept all later ones from being copied.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A session waited for `ALTER PUBLICATION` before it read the log, and tried only its first copy, for ever.
- **Fix.** A table leaves the publication beside the reading of the log, without waiting for its lock, and that is tried every second.
  Publishing gives up after 3 s, and copies take turns.
- **Also checked.** The checks of the catalog take no lock on users' tables. A copy still waits for the transactions that are open upstream,
  as its slot must.
- **Cost.** None.
- **Tests.** `test_a_lock_on_a_table_that_has_stopped_holds_up_no_other`, `test_a_table_that_cannot_be_copied_yet_holds_up_no_other_copy`.
