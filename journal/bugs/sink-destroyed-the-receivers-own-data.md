# A sink destroyed what the receiver had added to its rows

- **Showed as.** An `UPDATE` here emptied that row's other columns in the receiver, and deleted the rows that referred to it with `ON DELETE CASCADE`. An `ALTER TABLE` here did so to every row.
- **Found by.** A tester of clients and connectors.
- **Cause.** An update was sent as a `DELETE` and an `INSERT`, and sending all rows again began by deleting all.
- **Fix.** A deletion and an insertion with one primary key are an `UPDATE`. When all rows are sent, the table's present rows are subtracted from them, and only the difference is written.
- **Also checked.** Tables without a key; a table that refers to itself, for which a keyed table's writes are one statement; deletions that cascade to rows that were right, which a second round puts back.
  Updates that exchange the values of a unique index are refused row by row, and so are still made as deletions and insertions. To stay `down` instead would have broken the promise about the sent columns.
- **Cost.** The sink's user needs the right to `UPDATE`, and triggers see updates. A transaction has a savepoint and one more round trip, and sorts its changes by key. To send all rows again sorts both sides, and writes fewer.
- **Tests.** `test_a_row_that_stays_keeps_its_own_columns_and_the_rows_that_refer_to_it`, `test_a_receivers_constraints_hold_up_no_change_that_ends_within_them`.
