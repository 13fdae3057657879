# One byte without a form in UTF-8 stopped all tables of a database for good

- **Showed as.** In a `SQL_ASCII` or `WIN1252` database, PostgreSQL failed at that place in the log on every attempt, even once the row was
  deleted. All tables stayed `down`, and the slot kept the log.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The server converted the stream, and every error was retried from the same offset.
- **Fix.** The log of a single-byte encoding is converted here, and such a value is rejected like any that its column can't hold
  (`postgres/encoding.rs`). If the server still can't send something, the tables are copied again on a new slot, and the one whose copy
  meets it stops.
- **Also checked.** The byte in a key, in a column that isn't followed, and in an enum's label; multibyte encodings. A row that is too large
  to send takes the second way too.
- **Cost.** On that second way PostgreSQL doesn't say which table is at fault, so all of that database's are unreadable while they are
  copied again.
- **Tests.** `test_a_byte_that_has_no_utf8_form_does_not_hold_up_the_whole_database_for_good`,
  `test_what_upstream_cannot_send_stops_only_its_own_table`.
