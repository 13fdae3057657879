# The catalog's names weren't in the collation `C`

- **Showed as.** `upper(current_user)` and `upper(relname)` changed accented letters, which PostgreSQL leaves.
- **Found by.** A query by hand.
- **Cause.** They were `text` in the default collation. In PostgreSQL they have the type `name`, and the catalog's other texts are declared with `COLLATE "C"`.
- **Fix.** The functions give a `name`. The columns stay `text`, so that clients' queries resolve as before, and the binder gives them the collation.
- **Tests.** `test_catalog_collation.py`, which compares every text column of `pg_catalog` and `information_schema` with PostgreSQL's.
