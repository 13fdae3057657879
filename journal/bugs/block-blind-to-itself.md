# A block's statements didn't see its earlier definitions

- **Showed as.** A block dropped a namesake of the table that it had just created, gave a retention to the table that it had just renamed away, put a
  table in the wrong schema, or made a view of the old table.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Each statement was bound against the catalog from before the block.
- **Fix.** It is bound against a draft that has the block's earlier commands ([bindings](../bindings.md)).
- **Also checked.** Savepoints, prepared statements, `EXPLAIN`, and other sessions that take the ids meanwhile. A block could not make a view of its
  own new table, and now can.
- **Cost.** `EXPLAIN` after a block's definitions gets `0A000`, as other reads do. So does `DROP TABLE t; CREATE TABLE t AS`, which used to leave `t`
  empty.
- **Tests.** `test_a_retention_set_in_a_block_goes_to_the_table_that_has_the_name_by_then`,
  `test_a_block_drops_the_table_that_it_has_just_created_and_not_its_namesake`, `test_definitions_in_a_block_see_those_before_them`,
  `test_a_block_refuses_what_would_need_the_rows_of_its_own_relations`.
