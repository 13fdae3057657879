# A followed table's copy could start over for ever, and keep upstream's log

- **Showed as.** The table stayed `down`, while its slot stood still.
- **Found by.** A model that read the project's own documents.
- **Cause.** Nothing bounded the attempts. The new test also showed that [their count](copy-started-over-in-silence.md) only grew at a recovery: after a lost connection or a rewrite, the next attempt began from the session's old count.
- **Fix.** Each attempt counts. After eight, and an hour of being `down`, the table stops with the reason. A count alone would have stopped tables for a rolling restart, or a minute of bad network.
- **Cost.** `REFRESH TABLE` after such an hour. A copy still keeps no progress.
- **Tests.** `test_a_copy_that_has_kept_starting_over_for_an_hour_stops_its_table`.
