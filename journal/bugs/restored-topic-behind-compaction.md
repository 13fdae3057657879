# A restored topic went unnoticed once compaction had removed the last message read

- **Showed as.** The table kept the rows of one history, and added those of another.
- **Found by.** A model that read the project's own documents.
- **Cause.** That message was the only witness. We had argued that any other takes a read of the whole topic.
- **Fix.** The brokers' index of times finds the first message that is newer than all that were read. If that lies before the offset, the table never had it, and stops (`kafka/history_token.rs`).
- **Left open.** A history that has [no such message left](../undecidable.md).
- **Cost.** One request at the start of a session whose last message is gone.
- **Tests.** `test_a_restored_topic_is_noticed_although_compaction_has_removed_the_last_message`.
