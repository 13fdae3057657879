# A retention deleted the new rows of a session west of UTC

- **Showed as.** JDBC in New York made a table with `at timestamp DEFAULT now()` and a retention of an hour. Its rows were deleted within seconds.
- **Found by.** Not recorded.
- **Cause.** Since sessions have [zones](../zones.md), `now()` stores the local time in such a column. The retention still took that for UTC.
- **Fix.** A retention on a `timestamp` or a `date` has the zones of the sessions that set it or write its table. A row expires once it has in all of them and in UTC, which is what streams mostly send.
  A writer's zone is committed before its write is sent, and a deletion is bound to the zones that it went by. To refuse such writes instead would have shut JDBC out of these tables.
- **Also checked.** `UPDATE`, `ON CONFLICT`, `COPY`, blocks, pipelines, restarts, and zones east of UTC. `ALTER TABLE ... SET` keeps the zones, as does widening the column to `timestamptz`, and `SHOW CREATE` names them, as `retention_timezone`.
  The bound allows for clocks that are about to go back. Streams and sources compute nothing in a zone.
  At first only a retention recorded zones, so one that came later, or again after a `RESET`, still deleted early. Now each table with such a column records its writers', and `CREATE TABLE AS` its author's.
  A tester of that fix found that a column that had been widened before was left out; it no longer is.
- **Cost.** Rows with times of the more easterly zones stay longer by the difference. The first write from each zone to each table with such a column waits for one more commit. The catalog's format and the protocol change.
- **Tests.** `test_zones.py`: `test_a_retention_keeps_what_is_recent_in_its_authors_zone_or_in_utc`, `test_a_retention_keeps_what_is_recent_in_its_writers_zone`, `test_every_kind_of_write_gives_a_retention_its_zone`,
  `test_a_retention_keeps_its_writers_zones_until_it_is_lifted`, `test_a_retention_keeps_what_was_written_in_another_zone_before_it`. `test_security.py`: `test_a_writer_may_add_its_zone_to_a_retention`. In `crates/sql/tests`: `a_retention_allows_for_clocks_that_go_back`.
- **Replaced.** A retention now [names its zones](retention-guessed-the-zone.md), and `test_retention_zones.py` has taken the place of these Python tests.
