# A new change of key was taken for a repeat

- **Showed as.** Two transactions committed in one millisecond, and one changed over 16 keys. The other lost its large value, and left a reject.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The positions beyond the latest 16 became one bound, which also covered the other transaction's.
- **Fix.** They become a range for their own transaction, by its `txId`. Only transactions before the latest 64 go into the bound
  (`kafka/format/key_changes.rs`).
- **Also checked.** A transaction that wrote in the middle of the other; a restart between the two; events without `txId`.
- **Cost.** Up to 4 kB more in each partition's offset, in a table whose keys change.
- **Tests.** `test_changes_of_key_that_commit_in_one_millisecond_are_no_repeats`.
