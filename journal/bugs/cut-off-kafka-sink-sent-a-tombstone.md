# A Kafka sink whose worker was cut off sent a tombstone for a live key

- **Showed as.** A row, a tombstone with an earlier epoch, and the row again, for a key that was never deleted.
- **Found by.** The outside check; reproduced by a checker of the promises, a model.
- **Cause.** A round made sure that its generation still ran, and only then read back. So it could meet its successor's rows, and undo them.
- **Fix.** It makes sure after the read.
- **Cost.** None.
- **Tests.** `test_a_sink_whose_worker_is_cut_off_sends_no_tombstone_for_a_live_key`.
