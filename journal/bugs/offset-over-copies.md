# An `OFFSET` took memory for each copy of a row

- **Showed as.** A view with `OFFSET` or a large `LIMIT`, over a self-join of 7,000 rows, took 1 GB; and again after each restart.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A top-N listed the rank of every copy before it emitted any.
- **Fix.** It keeps a range of ranks for each row, and numbers the copies a batch at a time.
- **Also checked.** Windows reserve memory by their rows' weights already. Billions of copies now meet the limit on one group's processor time.
- **Cost.** None.
- **Tests.** `test_an_offset_over_many_copies_of_a_row_stays_within_memory`.
