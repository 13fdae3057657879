# `VERIFY` quoted a rejected value, and `/api/sql` ignored the time zone

- **Showed as.** A user who could read only a view saw a hidden column's value in the notice. Times came in UTC after `SET TimeZone`.
- **Found by.** A tester of rights and clients, a model.
- **Cause.** Only errors were censored, and the HTTP door printed without a zone.
- **Fix.** The verification gets the session's censor, and the door its zone.
- **Cost.** None.
- **Tests.** `test_verify_quotes_no_reject_to_a_reader_of_the_view`, `test_http_prints_times_in_the_sessions_zone`.
