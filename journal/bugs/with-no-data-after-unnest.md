# A dump could not restore a materialized view that ends in `unnest`

- **Showed as.** `CREATE MATERIALIZED VIEW v AS SELECT tag FROM t, unnest(tags) tag WITH NO DATA` gave `42601`. `pg_dump` ends every
  materialized view with those words, so a restore lacked the view. `CREATE TABLE AS` had the same fault.
- **Found by.** Restoring a dump of views that were written to test something else.
- **Cause.** After `unnest(...)` in `FROM`, `sqlparser` looks for another dialect's `WITH OFFSET`, and keeps the `WITH` when there is none.
- **Fix.** The statement's reader takes that word back.
- **Test.** `test_with_no_data_may_follow_unnest`.
