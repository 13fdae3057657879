# Kafka tables beyond 512 stayed empty, and said `running`

- **Showed as.** The 513th table never got a message.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Each consumer kept one of a pool's 512 blocking threads, and the rest waited in its queue.
- **Fix.** A consumer has a thread of its own. If none can be started, the table is `down` and says so.
- **Also checked.** The probe of `CREATE TABLE` did the same in the clients' pool. PostgreSQL's scratch files and name lookups shared the
  exhausted pool.
- **Cost.** None.
- **Tests.** `test_every_kafka_table_is_read_or_refused_however_many_there_are`.
