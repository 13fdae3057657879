# A column that was added before the upgrade stayed NULL where the topic had values

- **Showed as.** NULL in older rows, with no error.
- **Found by.** A model that read the project's own documents.
- **Cause.** Earlier releases recorded neither unread fields nor when a column came.
- **Fix.** Such columns give `55000` until one worker has read the topic again, and matched its values with the stored rows
  (`kafka/added_columns.rs`). Those that lack one then fail as any such column does. To fail them all was not built: it would block every column that
  was added in time, or filled by a refresh.
- **Also checked.** Tables with and without a key; a value that a later message removes; a restart after the check. A value that the topic no longer
  has leaves no trace, and no refresh could bring it back, so its NULL stays readable.
- **Cost.** One more read of the topic and the table, and further ones if the keys exceed an eighth of `--memory`. Meanwhile those columns and their
  views are unreadable.
- **Tests.** `test_only_a_column_that_lacks_values_of_its_topic_fails_after_an_upgrade`.
- **What failed.** A tester had sound columns fail: when a key had moved between partitions, and when many unread fields came after a refresh. Both are
  mended: `test_a_value_that_another_partition_has_removed_is_not_missed`, `test_many_ignored_fields_fail_no_column_that_a_refresh_has_filled`.
- **While the brokers are down,** those columns stay unreadable. To serve them until the check would serve the very NULLs that it is for. The error now names the brokers, and
  `partial_columns` ends it without them: `test_an_upgrade_while_the_brokers_are_down_withholds_only_the_added_columns`. A message that is too large no longer keeps the check from ending.
