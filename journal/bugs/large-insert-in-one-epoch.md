# One `INSERT` of narrow rows held all commits for seconds

- **Showed as.** 40M integers took one epoch of 4.1 s on one thread. With more `--memory`, six times as many would have gone into one.
- **Found by.** Not recorded; it was a known issue.
- **Cause.** A statement became a bulk load only when its bytes outgrew an eighth of the memory. An epoch's time goes by rows.
- **Fix.** An `INSERT` or a `COPY` of over 2,097,152 rows is a bulk load, and no part of any load has more.
- **Open.** Rows that a block or a string holds still go into one epoch, as a block may have only 16 staging tables. So does the removal of the rows that a load replaces.
- **Cost.** A commit for each part. The table's views always trail from it, and a recovery fails it with `57P03`.
- **Test.** `test_millions_of_rows_that_fit_in_memory_take_several_epochs_and_one_commit`.
