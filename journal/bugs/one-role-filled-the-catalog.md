# A user who may create could fill the catalog

- **Showed as.** Everyone else's `CREATE` then got `54000`.
- **Found by.** A tester of rights, a model.
- **Cause.** Only temporary tables and settings had a share for each role.
- **Fix.** A role's definitions may take seven times the room that is left. A fixed share would have refused a deployment in which one user owns nearly all views.
- **Also checked.** Admins have no such share.
- **Cost.** One user without the role `admin` can use seven eighths of the limit.
- **Tests.** `test_one_user_leaves_room_in_the_catalog_for_the_others`.
