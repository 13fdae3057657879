# An unlogged load passed for a truncation while another truncation was open

- **Showed as.** A partitioned table was readable without a row that had been loaded unlogged, for as long as a later `TRUNCATE` stayed
  open.
- **Found by.** A review of the journal, by a model.
- **Cause.** The open transaction overwrites the `cmin` that [tells the two
  apart](../partition-boundaries.md#a-truncation-or-an-unlogged-load), and the truncation was believed meanwhile.
- **Fix.** Such a look at the catalog doesn't count. The check looks again for up to 5 s, and then has the table copied again.
- **Also checked.** A table that is truncated again and again still moves on without a copy. To believe a truncation unless an earlier check
  saw a tablespace would miss one that came and went.
- **Left open.** A row filter that a partition gets and loses between two checks. No row of any catalog table differed afterwards, the
  stream has nothing if all rows were filtered, and the statistics count all publications together:
  `test_a_partitions_row_filter_that_no_check_has_seen_loses_no_row`.
- **Cost.** If a second `TRUNCATE` begins before a check has seen the first, the slot's tables wait for it, up to 5 s. A longer one costs a
  copy.
- **Tests.** `test_a_table_lacks_no_unlogged_rows_while_a_later_truncation_is_open`.
