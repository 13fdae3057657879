# Broadcast joins and range joins held all the rows that a batch of keys matched

- **Showed as.** 4,000 new keys, each of which matched one row of 128 kB, took a worker of 256 MiB past 512.
- **Found by.** Not recorded.
- **Cause.** These two looked up a whole batch at once, where other operators go in slices.
- **Fix.** A range join locates its keys in slices. A probe takes a quarter of its rows whenever their matches are too large. Any lookup gives up sooner on a node that is short of memory.
- **Also checked.** The test of existence behind a broadcast `EXISTS`, and deletes from a table without a key, now go in slices too. The remaining whole lookups are of one key. A broadcast join has one match for a row, so its pairs need no bound.
- **Cost.** A lookup that gives up has read some blocks in vain.
- **Tests.** `test_a_few_keys_may_match_more_wide_rows_of_a_broadcast_table_than_memory_holds`, and the same of a range join.
