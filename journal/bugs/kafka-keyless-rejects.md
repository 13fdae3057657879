# Totals silently lacked the rejected messages of a table without a key

- **Showed as.** A readable sum without a message whose value didn't fit.
- **Found by.** A tester of the promises, a model.
- **Cause.** Only keyed tables were blocked by their rejects.
- **Fix.** `on_error = 'block'` is the default of all tables. In one from before, only rejects whose reason begins with `since the upgrade` block
  reads.
- **Also checked.** A hidden column for that mark was built first. It failed: workers refuse a stored arrangement whose layout a migration has
  changed.
- **Cost.** One bad message makes such a table unreadable until it is dealt with. Each read of an upgraded table goes through its old rejects.
- **Tests.** `test_a_table_without_a_key_gives_no_total_that_lacks_a_rejected_message`,
  `test_only_the_rejects_since_its_upgrade_block_a_table_of_the_first_release`.
