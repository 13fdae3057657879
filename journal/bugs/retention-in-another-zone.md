# A retention deleted the new rows of a session west of UTC

- **Showed as.** JDBC in New York made a table with `at timestamp DEFAULT now()` and a retention of an hour. Its rows were deleted within seconds.
- **Cause.** Since sessions have [zones](../zones.md), `now()` stores the local time in such a column. The retention still took that for UTC.
- **Fix.** A retention on a `timestamp` or a `date` has the zone of the session that set it. A row expires once it has both there and in UTC, which is what streams mostly send.
- **Also checked.** `ALTER TABLE ... SET`, and zones east of UTC. `SHOW CREATE` names the zone, as `retention_timezone`. The bound allows for clocks that are about to go back.
  A writer further west than that zone still loses rows early: nothing stored tells its times from older ones.
- **Cost.** Rows with times of the more easterly of the two zones stay longer by their difference. The catalog's format changes.
- **Tests.** `test_zones.py`: `test_a_retention_keeps_what_is_recent_in_its_authors_zone_or_in_utc`.
