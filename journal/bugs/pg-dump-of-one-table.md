# `pg_dump --table` and `pg_dump -Fc` failed

- **Showed as.** "this operator before ANY is not supported", and "relation pg_shseclabel does not exist".
- **Found by.** A tester, with pg_dump 18.
- **Cause.** The parser took `OPERATOR(pg_catalog.=)` for a custom operator, which `sqlparser` doesn't read before `ANY`. An archive always has the database's own entry, with its security labels.
- **Fix.** Before `ANY`, `SOME` or `ALL`, it becomes the bare symbol. `pg_shseclabel` exists, and is empty.
- **Also checked.** All statements that these two send to PostgreSQL were replayed, and no other failed.
- **Tests.** `test_the_newest_pg_dump_copies_the_definitions`, `test_information_schema_and_the_catalog_agree_with_postgres`.
