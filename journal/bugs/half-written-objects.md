# A folder store kept the files that a crash left half written

- **Showed as.** Files named `objects/<name>#1`, of up to 16 MiB each, stayed for good.
- **Found by.** The audit of `ea64f08`.
- **Cause.** An object is written under that name and then renamed, and listings leave such names out.
- **Fix.** The collector takes such a file for its object, and deletes it when it would delete that. So it never touches the file of
  an object that a commit may yet name, however slow its writer is.
- **Also checked.** A bucket in S3 has no such files. Those of the log's copies go with the copies, and a backup deletes those at its
  destination that are ten minutes old.
- **Cost.** Up to two more readings of the folder's names in each round of collection.
- **Tests.** `test_an_object_that_a_crash_left_half_written_is_collected`, `test_half_written_copies_of_the_log_and_of_backups_are_collected`.
