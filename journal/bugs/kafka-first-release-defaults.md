# Kafka tables of the first release kept its unsafe defaults

- **Showed as.** A rejected update left the old row readable, a key that moved kept an old value, and a default was stored for NULL. With `on_error =
  'block'`, no later row cleared a reject.
- **Found by.** A model that read the project's own documents. The last, by a tester of operations, a model.
- **Cause.** The migration gave them those defaults as options. Their rejects table has no key, so it was only added to.
- **Fix.** The migration takes the three options away, and creates the table's stamps. Units and encodings stay declared. When a reject goes, the list
  is written anew in the same commit (`kafka/reject.rs`).
- **Also checked.** Rejects from before the upgrade block nothing, and replace no row.
- **Cost.** One worker reads such a table. It stops if a reject must go from a list of over a sixteenth of `--memory`. Who had set one of those
  options on purpose must set it again.
- **Tests.** `test_a_whole_row_clears_a_reject_in_a_table_of_the_first_release`,
  `test_a_key_of_a_table_of_the_first_release_may_move_between_partitions`.
