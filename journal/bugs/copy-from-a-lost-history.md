# A table kept a copy from a history that its database had lost

- **Showed as.** After a restore, or a failover to a standby that was behind, a `running` table lacked the 100 rows of a partition that had
  come back. Another had {1, 2, 4} for {1, 3, 4} after a `REFRESH TABLE` in the lost history. With Seamline's own publication, that table
  stopped.
- **Found by.** A tester of the connectors, a model.
- **Cause.** An offset's history token was the last published transaction. That may be older than the copy, and so be in both histories; on
  a new slot there was none. And the catalog was judged before the history.
- **Fix.** A copy stays bound to the server's start until a transaction behind it is its token, and a [marker](../history-markers.md)
  supplies one at once. Before a session's first check stops a table, the log is read up to the offsets, and a table from another history is
  copied again instead.
- **Also checked.** A user who owns nothing, and one who may write no marker. A table that was created in the lost history. A migration that
  is corrected after a restore and gets the lost one's transaction id, which was a further wrong answer. Existing tables get a marker in
  their first session, and an older `Quiet` token no longer holds on a slot that starts before it.
- **A second restore.** A return to the history that a restore had abandoned also went unnoticed, and is
  [caught now](../history-markers.md#a-history-that-comes-back): `test_a_return_to_a_history_that_a_restore_had_abandoned_is_noticed`.
- **Cost.** One small transaction upstream for each session and each change of a link. The stream also carries other programs' logical
  messages. A failover that loses only a marker has the tables copied again.
- **Tests.** `test_a_partition_that_a_restore_brings_back_has_its_rows`, `test_a_restore_is_noticed_by_a_table_whose_slot_was_made_anew`,
  `test_a_table_that_was_first_copied_in_a_lost_history_goes_on`,
  `test_a_migration_that_is_corrected_after_a_restore_is_not_taken_for_the_lost_one`.
