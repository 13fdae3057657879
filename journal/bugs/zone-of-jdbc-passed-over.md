# JDBC's time zone was passed over

- **Showed as.** Times without an offset were taken as UTC, and days began at midnight there. A warning at the start said so.
- **Found by.** The developer of [a related fix](settings-ignored.md).
- **Cause.** Sessions had no zone, and JDBC can't be kept from sending one.
- **Fix.** Such a session is in [that zone](../zones.md).
- **Also checked.** Literals, parameters, `COPY` both ways, results, casts, comparisons, `UNION`, `USING`, intervals, `date_trunc`, `extract`, `age`, templates, arrays, JSON,
  defaults, plain and materialized views, and `VERIFY`; around both changes of the clocks. Named zones were refused after 2099, which would have refused
  `'9999-12-31'`; their last rules now go on, as in PostgreSQL.
  A second look found that `IN` didn't bring a list's `timestamp`s to `timestamptz`, which shows in an hour that the clocks skip; and that `SHOW CREATE`
  gave a statement that made another view in another zone. Both are mended. So are refusals of ordinary work that this fix had brought: `generate_series` and
  `RANGE` by days, `extract` of the offset or of a computed field, and a literal as a `DEFAULT`, which is now stored with its offset.
- **Cost.** In such a session, `0A000` for two things that [clients.md](../../docs/reference/clients.md) lists, and `22023` for a zone that is unknown. Its views compute in its zone, and so differ
  from the same text in UTC; `SHOW CREATE` says so, by `WITH (timezone = ...)`. A series by days is one array there, of at most 64 MiB, and a view with `RANGE` by days
  recomputes whole partitions, as by months. The catalog's format changes.
- **Tests.** `tests/language/test_zones.py`, `test_the_zone_that_jdbc_sends_is_honoured`.
