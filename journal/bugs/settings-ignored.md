# Settings were accepted and ignored

- **Showed as.** A time zone in a connection's `options` was dropped, and times were stored as other ones than were meant.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** Refusals were swallowed at the start of a connection, and several settings took any value.
- **Fix.** Each is honoured or refused, wherever it is given. The `TimeZone` that JDBC sends unasked is
  [honoured](zone-of-jdbc-passed-over.md). That driver is known by the `DateStyle` that it always sends too.
- **Also checked.** Every setting:

  | setting | found | now |
  | --- | --- | --- |
  | `TimeZone`, `DateStyle`, `client_encoding`, `IntervalStyle`, `bytea_output`, `standard_conforming_strings`, `password_encryption`, `default_table_access_method` | ignored at the start | `0A000` |
  | `extra_float_digits` | ignored | 1 to 3 hold; less is `0A000` |
  | `session_authorization`, `role` | changed only `current_user`; `42704` | `0A000`; resetting works |
  | `idle_in_transaction_session_timeout` | ignored | ends the session, `25P03` |
  | `client_min_messages = error` | warnings were sent | honoured |
  | `transaction_timeout` over 10 minutes | ignored | `0A000` |
  | `work_mem`, `transaction_read_only` and others of PostgreSQL's | `42704` | `0A000` |
  | `transaction_isolation`, `transaction_read_only` | `42704` in `current_setting` | as `SHOW` gives them |
  | `synchronous_commit` | took any text | checked; every level holds |
  | `lock_timeout`, `jit`, `row_security`, `check_function_bodies` | there is nothing for them to concern | the same |
  | Seamline's own, `search_path`, `statement_timeout`, `application_name`, `default_transaction_read_only` | honoured | the same |

- **Cost.** Those refusals. A connection that starts with another zone, order of dates or encoding is refused: psql in a terminal that isn't
  UTF-8 needs `PGCLIENTENCODING=UTF8`.
- **Tests.** `test_writes.py`: `test_a_time_zone_that_is_asked_for_in_the_options_is_honoured_or_refused`, `test_a_zone_or_an_encoding_that_a_client_starts_with_is_honoured_or_refused`,
  `test_a_block_that_is_left_idle_ends_at_its_timeout`, `test_what_is_not_built_is_refused_as_such`.
