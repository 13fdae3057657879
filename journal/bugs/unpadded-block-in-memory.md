# A backfill panicked on a table without a key that had just been given a column

- **Showed as.** A worker's panic, if a view or an index attached while rows from before the `ADD COLUMN` were still only in memory.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The hidden key moves behind each added column. The search for the highest key read a block in memory without padding it.
- **Fix.** It pads the block.
- **Also checked.** Every other reader of a run's blocks pads them: pages, lookups, gaps, backward counts, replicas, negation and flushes.
- **Cost.** None.
- **Tests.** `test_a_backfill_can_start_on_a_table_without_a_key_that_has_just_been_given_a_column`.
