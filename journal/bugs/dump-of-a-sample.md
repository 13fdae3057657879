# A dump can't restore a `TABLESAMPLE` view once its table has gained a column

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** `pg_dump` and `SHOW CREATE` give `WITH t_1 AS (...) SELECT * FROM t_1 AS t TABLESAMPLE ...`, which gets `0A000`. It takes a `*`, or a table without a key.
- **Likely cause,** from reading. The printed definition puts a `WITH` query of the old columns in the table's place, and `sql/src/bind/query/sample.rs` refuses to sample one.
- **Open.** No fix has been tried. A proposal: allow a sample of a `WITH` query that only lists a table's columns.
- **Tests.** `test_a_dump_restores_a_sample_of_a_table_that_has_gained_a_column`, expected to fail.
