# JDBC's time zone was passed over

- **Showed as.** Times without an offset were taken as UTC, and days began at midnight there. A warning at the start said so.
- **Cause.** Sessions had no zone, and JDBC can't be kept from sending one.
- **Fix.** Such a session is in [that zone](../zones.md).
- **Also checked.** Literals, parameters, `COPY` both ways, results, casts, comparisons, `UNION`, `USING`, intervals, `date_trunc`, `extract`, `age`, templates, arrays, JSON,
  defaults, plain and materialized views, and `VERIFY`; around both changes of the clocks. Named zones were refused after 2099, which would have refused
  `'9999-12-31'`; their last rules now go on, as in PostgreSQL.
- **Cost.** In such a session, `0A000` for four things that [clients.md](../../docs/clients.md) lists, and `22023` for a zone that is unknown. Its views compute in its zone, and so differ
  from the same text in UTC, though `SHOW CREATE` doesn't say so. The catalog's format changes.
- **Tests.** `tests/test_zones.py`, `test_the_zone_that_jdbc_sends_is_honoured`.
