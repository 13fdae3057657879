# An added column was NULL where the topic had values

- **Showed as.** NULL for a field that the message had; also after `field_aliases`.
- **Found by.** A tester of the promises, a model.
- **Cause.** Only rejects are decoded again.
- **Fix.** The connector has the names of ignored fields noted in the catalog before it writes their rows. Reads of a column with such a name fail
  until `REFRESH TABLE` or `partial_columns` (`core/unread_fields.rs`). Keeping the names with the offsets was not built: the column would be readable
  until the connector had looked.
- **Also checked.** Aliases, a column that is dropped and added again, views, subscriptions, and more names than are kept.
- **Cost.** A batch with a new name waits for one commit. After the upgrade, each added column needs one of the remedies.
- **Tests.** `test_a_column_whose_field_was_left_unread_fails_until_it_is_filled_or_accepted`,
  `test_more_unread_fields_than_are_kept_put_only_later_columns_in_doubt`.
- **Other forms.** A field that an alias had taken was never unread, so a column that was added under its name served NULL. And `partial_columns` outlived a dropped column, and so accepted the NULLs of a later one of that name. Tests are in `test_kafka_paths.py`.
