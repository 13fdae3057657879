# A sink destroyed what the receiver had added to its rows

- **Showed as.** An `UPDATE` here emptied that row's other columns in the receiver, and deleted the rows that referred to it with `ON DELETE CASCADE`. An `ALTER TABLE` here did so to every row.
- **Found by.** A tester of clients and connectors.
- **Cause.** An update was sent as a `DELETE` and an `INSERT`, and sending all rows again began by deleting all.
- **Fix.** In a table with such data, a deletion and an insertion with one key are an `UPDATE`. When all rows are sent, the table's present rows are subtracted from them, and only the difference is written.
- **Also checked.** A second tester broke the first form of this fix. That updated every table, which stopped sinks whose receivers had triggers or rules for updates, or referred to themselves; and it still deleted rows with a `citext` key,
  and all of an epoch's if two updates collided in a unique index. Now a table without data of its own is written as before, any plain unique index serves as a key, and updates that collide are made one at a time, in rounds.
  A third tester found four more losses, which are mended: a foreign key that was added during a transaction, so the definition is checked again before the commit; a deletion, made singly, that cascaded to rows whose update was waiting;
  `NULLS NOT DISTINCT`; and a `REINDEX` that changed which index was the key. A fifth was [mended later](cascade-took-rows-that-stay.md): a row whose key changes is another row, and the receiver's own cascade from it took rows that stayed.
  A fourth found that the choice of a key, by then the first unique column, could fall on one that changes or is NULL; and that two chains of updates around a deletion ran out of rounds. Both are mended.
  A fifth showed that the choice could still be poor, so the key of the sink's own table now goes first. For a view it remains a guess, unless the receiver has a primary key or one unique index:
  to rank `NOT NULL` above a foreign key's reference was tried, lost other rows, and was undone.
- **Cost.** For a table with data of its own: the right to `UPDATE`, and a sort of each epoch's changes. A collision has all rows compared, and a key with an extension's type or `NULLS NOT DISTINCT` has the table scanned. Rows that exchange unique values, and a trigger that changes a sent column in an update,
  keep the sink `down`; the only way past them would be to delete the receiver's data.
- **Tests.** `test_a_row_that_stays_keeps_its_own_columns_and_the_rows_that_refer_to_it`, `test_a_receivers_constraints_hold_up_no_change_that_ends_within_them`,
  `test_updates_that_collide_lose_nothing_of_the_receivers`, `test_a_table_with_nothing_of_its_own_is_not_held_up_by_a_trigger_for_updates`,
  `test_a_foreign_key_that_comes_during_an_update_loses_no_rows`, `test_a_collision_loses_nothing_of_the_rows_that_get_another_parent`,
  `test_the_key_is_the_unique_index_that_best_identifies_a_row`, `test_two_chains_of_updates_get_through_around_a_deletion`, `test_the_key_is_that_of_the_sinks_table_if_the_receiver_has_it`.
