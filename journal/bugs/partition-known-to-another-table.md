# A followed table lost the rows of a new partition that another table already knew

- **Showed as.** A partition was created and written to while a second table on the same partitioned one was being copied. The first table lacked those rows for good, and said `running`.
- **Found by.** A tester of clients and connectors.
- **Cause.** A session checked the committed links, but gave the log those from before the check. The log asks for a check only at a partition that *no* table knows, so it routed the rows to the second table alone.
- **Fix.** The log starts with the links as the check has left them, which are all from one snapshot of the catalog, as its later ones are.
- **Also checked.** By reading: a second table on the partition itself, `REFRESH TABLE`, and a crash between the commits of two links all come by the same path.
- **Cost.** None.
- **Tests.** `test_a_partition_that_one_table_has_learnt_of_by_its_copy_reaches_the_other`.
