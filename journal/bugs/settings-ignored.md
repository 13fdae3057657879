# Settings were accepted and ignored

- **Showed as.** A time zone in a connection's `options` was dropped, and times were stored as other ones than were meant.
- **Cause.** Refusals were swallowed at the start of a connection, and several settings took any value.
- **Fix.** Each is honoured or refused, wherever it is given. Only the `TimeZone` and `client_encoding` that drivers send unasked are passed over,
  and the values in force are reported back.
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
  | `synchronous_commit` | took any text | checked; every level holds |
  | `lock_timeout`, `jit`, `row_security`, `check_function_bodies` | there is nothing for them to concern | the same |
  | Seamline's own, `search_path`, `statement_timeout`, `application_name`, `default_transaction_read_only` | honoured | the same |

- **Cost.** Those refusals. A connection with another zone in `PGTZ`, or another order in `PGDATESTYLE`, is refused.
- **Tests.** `test_writes.py`: `a_time_zone_that_is_asked_for_...`, `a_block_that_is_left_idle_...`, `what_is_not_built_is_refused_as_such`.
