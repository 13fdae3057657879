# `lag_seconds` was lower than the age of a missing row

- **Showed as.** 0.1 s for a table that had been frozen behind a dead standby for 25 s. And 2.9 s after a change of leader, while a row of
  15 s was missing.
- **Found by.** Testers of the connectors and of the promises, both models.
- **Cause.** Two keepalives in a row counted as having caught up. And a lag that wasn't known yet counted from the job's start.
- **Fix.** The reader asks twice a second where the log ends, and what time it is there (`postgres/lag.rs`). An unknown lag is NULL, for all
  sources and sinks, also if only one worker's part is unknown.
- **Also checked.** A flush that ends inside a record of an open transaction, which no reader can reach. The first attempt used `sent_lsn`
  for that, which an ordinary user sees as NULL.
- **Cost.** Two small queries a second for each slot. A source or sink that has been down since a recovery has no `lag_seconds`; nor has a
  Kafka table or a sink during its first backlog.
- **Tests.** `test_a_table_that_upstream_holds_back_for_its_standby_shows_its_lag`,
  `test_a_table_whose_stream_has_only_keepalives_shows_its_lag`, `test_no_lag_starts_from_zero_after_a_recovery`.
