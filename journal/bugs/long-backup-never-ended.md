# A backup that took over ten minutes never ended

- **Showed as.** A first backup through a slow link failed as its pin lapsed, and so did each further attempt, while the cluster committed.
- **Found by.** A tester of the operator's tools.
- **Cause.** Objects were taken in the order of their names. So each attempt read back all that the earlier ones had copied, before it came to
  its commit's newest objects, which had been collected by then.
- **Fix.** What the destination lacks is copied first. Reading back comes last, and needs no pin.
- **Cost.** A backup that is refused for another history has first copied what was missing. One [still couldn't end](backup-outrun-by-writes.md) if the cluster made objects faster than they were copied.
- **Tests.** `test_backup.py`: `test_a_backup_copies_all_that_is_missing_before_it_reads_anything_back`.
