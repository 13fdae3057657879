# One user could fill the catalog, or take nodes past their memory

- **Showed as.** 160 KB of futile `GRANT`s took a node of 512 MiB to 766 MiB. Comments on a temporary table left no room for others' tables, nor for
  an admin's `REVOKE`.
- **Found by.** A tester of rights, a model.
- **Cause.** Each object of a `GRANT` got a notice, however often it was listed. The catalog had one limit for all.
- **Fix.** A schema counts once, a `GRANT` names ten objects, and a transaction keeps 10,000 notices. What takes no grant may fill a quarter of the
  catalog for each role, and an admin's changes of rights have a reserve. A bound on comments would have left defaults and settings.
- **Also checked.** Repeated grantees. A string of 16,000 such statements on 200 tables held up writes for 5 s, so a transaction may come to a million
  relations (`54000`).
- **Cost.** A user who may create in a schema can still fill the catalog, until an admin drops what it owns.
- **Tests.** `test_a_futile_grant_gives_few_warnings`, `test_one_user_cannot_fill_the_catalog_for_the_others_or_the_admin`.
