# A view was built without the rows of a record that a recovery couldn't read

- **Showed as.** After a recovery that couldn't read one record of the write-ahead log, a new view became `ready` with 0 of its 60 rows, and stayed so. With three workers it had 36, and a count of -24 once they were deleted.
  Ten seconds of hanging reads sufficed. Views that were built again by themselves came back wrong too.
- **Found by.** A tester, a model, on the release binary of `c49b8290`. The new tests then showed it through a shared index too.
- **Cause.** Each arrangement in that record got a stand-in: a run whose reads fail. It was a copy of the record's own run, which has no highest key. A backfill takes its end from the highest key of its input, so where that had no other run,
  the scan was empty, and never met the error. `ALTER TABLE` and a replacement also copied the stand-in among the stored runs, where it outlasted the damage and failed every backup.
- **Fix.** [There is no stand-in](../lost-records.md). `State::read_wal` removes the record's relations, and no epoch or step runs until a barrier has dropped their state. Stand-ins that format 33 has stored are recognized by their bounds,
  and their relations are built again in the same way.
- **Also checked.** Every other user of a run's figures (`is_blank`, the row counts, the bound on sums, local indexes, seeds, compaction, backups) now sees only real runs. A negated run has no highest key either, but only backlogs have those,
  and no scan takes its end from one. Reads of a commit go through the manifest's records, and fail if one can't be read. A lost manifest already ran no epoch.
- **Not mended.** A view that `c49b8290` has built wrongly has ordinary runs, and can't be told from a right one without `VERIFY`.
- **Cost.** A failure that passes, such as 5 s of refusals, now has the record's views built again, where those whose upkeep reads no state used to resume. Their subscribers start from a snapshot.
- **Tests.** `tests/storage/test_damaged_views.py`; the simulation's seeds from 9,000,000, with the planted mistake `stand_in_for_a_lost_record`.
