# Tables said `running` behind a replication stream that had fallen silent

- **Showed as.** When the network dropped what the server sent on that one connection, the tables stood still for good.
- **Found by.** Not recorded.
- **Cause.** Only the connection for the catalog had a timeout. The stream can have none, as a server may decode for minutes without a word.
- **Fix.** After 3 s of silence the session asks whether the sending process is busy. If it is idle or gone twice in a row, the stream is
  opened anew.
- **Also checked.** All questions about the catalog have timeouts. Kafka's client times out its own requests. A copy's connections have
  none, as they may wait for locks and open transactions. So all connections have TCP keepalive, which ends a lost one in 45 s.
- **Cost.** None.
- **Tests.** `test_a_stream_that_falls_silent_is_opened_anew`, `test_the_connections_of_a_waiting_copy_are_probed`.
