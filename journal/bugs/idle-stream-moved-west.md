# An idle stream's rows expired up to 12 hours late

- **Showed as.** Old rows stayed in a table with a retention on a `timestamp`, once it had got none for an hour.
- **Found by.** A tester, a model.
- **Cause.** [An earlier fix](retention-of-a-streams-local-times.md) bounds a stream's zone by the age of the newest row. Each pass took that age anew.
- **Fix.** The age counts as of the pass that first sees the row. It is stored among the table's offsets, so it outlasts a restart. [A later fix](slow-clock-left-a-zone-behind.md) stores the idle time in its place.
- **Left open.** [Rows that are old when they come](../undecidable.md).
- **Cost.** Each pass reads that whole column, where it stopped at the first recent row, and writes one offset if the newest time has changed.
- **Tests.** `test_the_rows_of_a_stream_that_falls_idle_expire_on_time`.
