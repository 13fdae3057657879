# A serializable `CREATE TABLE AS` missed that its table was swapped

- **Showed as.** `CREATE TABLE archive AS SELECT * FROM live; TRUNCATE live` ran beside a transaction that renamed another table to `live`. It archived the old table and emptied the new one.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The statement dropped its query's premises, as its rows are of one epoch. The commit then compared rows by their relation's id, and those were unchanged.
- **Fix.** At the two higher levels it keeps them, so the swap is a conflict.
- **Also checked.** A replaced plain view went the same way.
- **Cost.** Such a statement conflicts with a change to the columns of what it reads.
- **Tests.** `test_a_table_is_not_filled_from_what_its_query_no_longer_names`.
