# One byte without a form in UTF-8 stopped all tables of a database for good

- **Showed as.** In a `SQL_ASCII` or `WIN1252` database, PostgreSQL failed at that place in the log on every attempt, even once the row was
  deleted. All tables stayed `down`, and the slot kept the log.
- **Cause.** Every error of the stream was retried from the same offset.
- **Fix.** An error about the data (classes 22 and 54) has the tables copied again, on a new slot. A copy that meets such a byte stops its
  table, which leaves the publication.
- **Also checked.** A row that is too large to send takes the same way. A lost slot already stopped its tables.
- **Cost.** PostgreSQL doesn't say which table has the row, so all of that database's are unreadable while they are copied again.
- **Tests.** `test_a_byte_that_has_no_utf8_form_does_not_hold_up_the_whole_database_for_good`.
