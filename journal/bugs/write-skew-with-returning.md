# Serializable updates with `RETURNING` were not serializable

- **Showed as.** Two of them at once, one from white to black and one the reverse, both succeeded and swapped the colours, which no order gives.
- **Found by.** A tester of the promises.
- **Cause.** Such an edit is narrowed to the rows that matched at its snapshot, and so ignored those that had come to match since.
- **Fix.** Under `serializable`, a row that matches in the epoch and wasn't read fails the edit with a conflict. It is then planned again.
- **Also checked.** Lower levels allow this in PostgreSQL too, and are as they were. So is a `WHERE` with `random()`, which may pass over any row.
- **Cost.** At that level, it gets `40001` if matching rows keep coming through 16 more attempts. Expressions have one more function.
- **Tests.** `test_writes.py`: `test_serializable_updates_that_return_rows_come_out_as_in_some_order`.
