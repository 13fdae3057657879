# Closing a day dropped rows that had been counted

- **Showed as.** The all-time total fell, in 22 of 48 closings beside late rows.
- **Found by.** A tester of the guides, a model.
- **Cause.** The recipe's `INSERT ... SELECT` read one epoch and committed at a later one, as `READ COMMITTED` allows. `SERIALIZABLE` refused it.
- **Fix.** The recipe asks for `SERIALIZABLE`, which now [checks its read of the view](../ordered-transactions.md#closing-a-day).
- **Also checked.** Kills during the closing, and a Kafka table. Other days' rows are no conflict.
- **Cost.** Users must change their daily job.
- **Tests.** `test_closing_a_day_keeps_the_late_rows_that_were_counted_while_it_was_open`.
