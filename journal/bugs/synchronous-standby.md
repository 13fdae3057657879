# Seamline confirmed upstream's commits in place of its standby

- **Showed as.** With `synchronous_standby_names = '*'`, a commit succeeded that no replica had, and others waited for 10 s. `CREATE TABLE` on a standby never returned.
- **Cause.** PostgreSQL counts any stream whose name matches, and which has reported a flushed position. A logical slot only moves by such a report.
- **Fix.** Each check reads the setting before its batch can be confirmed. While it matches, tables are `down` and new ones are refused; so they are on a standby.
  Each report is followed by one without a flushed position. Otherwise the stream could displace the real standby until the next check, or for as long as its worker is paused.
- **Options that lost,** by reasoning. *Another name:* `*` matches all. *Stopping the tables:* a failover tool may set `*` for a moment, and that would cost a copy of each.
  *Never reporting a position, and moving the slot by SQL:* that takes closing the stream, and the server then decodes again from its oldest open transaction, every time.
- **Cost.** `pg_stat_replication.flush_lsn` is NULL for Seamline.
- **Tests.** `test_cdc_standbys.py`, which also passed on PostgreSQL 15.4 and 18.6.
