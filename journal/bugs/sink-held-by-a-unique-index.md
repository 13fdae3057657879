# A sink stayed down when rows exchanged unique values, or a cascade would take rows that stay

- **Showed as.** A ranking with a column of the receiver's own never got past two rows that changed places.
- **Found by.** Not recorded.
- **Cause.** Such rows were only ever updated, and no order of updates is valid.
- **Fix.** If the updates collide, they are deleted and inserted in one statement, with their own columns (`Reinsertion`).
- **Also checked.** Identity and generated columns; a row that comes and one that goes; references without an action.
- **Left open.** Triggers, rules and other tables' actions would take that for a real deletion, so there the sink stays down.
- **Cost.** Each such epoch scans the table. One that refers to itself is written whole.
- **Tests.** `test_rows_may_exchange_the_values_of_a_unique_index`, `test_a_parent_may_get_another_key_under_a_cascade`,
  `test_rows_that_no_order_of_updates_can_write_keep_their_own_columns`.
- **What failed.** The first fix took no lock, and a tester lost 16 of 306 updates to an own column. The table is now locked against other writers until
  the commit: `test_an_exchange_of_unique_values_undoes_no_update_of_the_receivers_own_column`.
