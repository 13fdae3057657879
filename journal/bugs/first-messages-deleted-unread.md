# A partition's first messages could be deleted unread without a reject

- **Showed as.** Retention deleted messages of a partition that a table had read nothing of yet. The table started behind them without a
  word.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A partition without an offset was read from wherever it then began.
- **Fix.** `CREATE TABLE` records where each partition begins, and all others begin at 0. What is missing from there on gets a reject.
- **Also checked.** Partitions that are added later; messages that were deleted before the table was created, which get none.
- **Cost.** `CREATE TABLE` asks for each partition's start. If the topic can't be read then, what it had already lost is listed too. The
  stored settings changed.
- **Tests.** `test_messages_deleted_before_any_of_their_partition_was_read_are_accounted_for`.
