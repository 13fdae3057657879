# The alert on staleness cleared while a table fell further behind

- **Showed as.** A Kafka table behind a narrow link set off the alert. After a drain or a join, `seamline_staleness_seconds` showed 0.6 while the table grew to 32 s stale.
- **Found by.** A tester, a model.
- **Cause.** A connector knows no lag until it has worked off the backlog that it began with. The leader forgot the lags with each generation, and the metric took an unknown lag for none.
- **Fix.** The leader keeps the last known lag, which remains a bound as it ages, as nothing that is committed is undone. It stands in `lag_seconds` and its metrics, for sources and sinks, until the connector knows a new one.
  A new leader has no such bound, so the alert goes by the time for which it has waited for one. Each worker's reader now reports an unknown lag as it starts, so that a quicker worker's part doesn't pass for the table's.
- **Also checked.** A PostgreSQL table whose stream couldn't start again had the same fault, and so had the console's headline and `sink_lag_seconds`.
- **Rejected.** The age of the oldest end that isn't reached is only a lower bound, and would clear the alert for five seconds at each drain. The messages' timestamps are the producers' to choose.
- **Cost.** The alert also fires while a readable Kafka table works off its first backlog for over five seconds. Under a new leader it clears for up to five seconds, and `lag_seconds` is NULL as before.
- **Tests.** `test_the_alert_goes_on_firing_for_a_lagging_kafka_table_in_a_new_generation`, `test_the_alert_goes_on_firing_for_a_followed_table_whose_stream_cannot_start_again`.
