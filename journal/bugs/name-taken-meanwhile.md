# A statement acted on whatever had its name by then

- **Showed as.** A replacement that was planned for one view took another's place, and its readers summed another column. If the rename was not yet
  committed, a view was dropped under its reader, and no coordinator could start again.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Commands named their objects without ids, and writes by ids without names. Nothing checked a catalog before it was committed.
- **Fix.** Each carries its binding, which is checked where it takes effect. The leader validates the catalog after each command and before each
  commit.
- **Also checked.** Every command and write: [the list](../bindings.md#every-command-and-write).
- **Cost.** A block or a `COPY` whose table is renamed or dropped meanwhile gets `40001`. Commands and writes carry their bindings, which changes the
  protocol and the stored catalog. Each command costs the leader a pass over the catalog.
- **Tests.** `test_a_replacement_is_not_fitted_to_one_view_and_put_in_the_place_of_another`,
  `test_a_replacement_that_meets_a_rename_never_drops_a_view_that_has_readers`,
  `test_a_block_is_refused_whole_if_one_of_its_names_has_come_to_mean_something_else`,
  `test_statements_outside_a_block_are_bound_again_while_tables_swap`.
