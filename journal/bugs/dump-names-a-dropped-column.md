# A dump can't restore a Kafka table whose option names a dropped column

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** After `DROP COLUMN`, the script fails with `the option "field_aliases" names "gone", which is no column of the table`. So it does for `ignored_columns`, `time_unit` and `text_arrays`.
- **Likely cause,** from reading. `control/src/catalog/alter.rs` cleans only `partial_columns`. The table itself tolerates the other names, and dumps print them.
- **Open.** No fix has been tried. A proposal: leave dropped columns out of the printed options.
- **Tests.** `test_a_dump_restores_a_kafka_table_that_has_lost_a_column_which_an_option_names`, expected to fail.
