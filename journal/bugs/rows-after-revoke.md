# Rows still came after a `REVOKE`

- **Showed as.** Through the user's own materialized view; through a driver's cursor; in a `READ ONLY` block once the view was replaced; and a former
  admin's block showed others' later queries.
- **Found by.** A tester of rights, a model.
- **Cause.** A materialized view was checked only as it was created. A portal kept no needs. A need on a relation that was gone counted as met. System
  views recorded no need for what they unmasked.
- **Fix.** Each view on the way is checked against its owner, for reads, subscribers and sinks (`core/rights.rs`). Cursors and portals keep a permit,
  which is checked against the relations that they read with today's grants (`Catalog::with_rights_of`). System views record their needs, through
  plain views too.
- **Also checked.** Kept plans of reads by key; `REVOKE` and then `DROP`; a replacement that would take over the changes kept for subscribers.
- **Cost.** A view whose owner has no right to its upstream stops serving those who have none either. A grantee's open block can't read on in a
  relation that was dropped without a successor.
- **Tests.** `test_a_materialized_view_gives_no_rows_while_its_owner_lacks_the_right`,
  `test_a_revoke_holds_for_a_view_that_has_been_replaced_or_dropped`, `test_a_revoke_ends_a_drivers_cursor`,
  `test_a_former_admins_block_shows_no_more_of_the_system_views`.
