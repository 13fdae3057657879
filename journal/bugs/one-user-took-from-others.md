# One user could take a group's grants, another's replacement, or a table's numbers

- **Showed as.** A member's `DROP OWNED BY analysts` revoked the admin's grants. A `NOINHERIT` member reassigned the group's tables. A `CASCADE`
  dropped another's unfinished replacement. `RESTART IDENTITY` took only `TRUNCATE`.
- **Found by.** A tester of rights, a model.
- **Cause.** Each of these rules in `core/authorize.rs` was wider than PostgreSQL's, and `DROP OWNED` ignored who had made a grant.
- **Fix.** `DROP OWNED` revokes only what its client could. It and `REASSIGN OWNED` take the role's privileges. A replacement is exempt only if its
  view goes too, and a block's unfinished view has an owner. Restarting takes ownership.
- **Also checked.** Reassigning a schema takes `CREATE` on the database, and `ALL TABLES IN SCHEMA` takes `USAGE`.
- **Cost.** A `writer` can't restart another's serial numbers.
- **Tests.** `test_a_member_takes_neither_the_grants_nor_the_objects_of_its_group`, `test_a_users_cascade_leaves_the_views_that_another_is_building`,
  `test_only_its_owner_restarts_a_tables_numbers`.
