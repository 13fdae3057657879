# A default changed its value when its column got a time zone

- **Showed as.** With `DEFAULT '2020-01-01 10:00+02'`, new rows had 10:00 before `ALTER ... TYPE timestamptz`, and 08:00 after it. PostgreSQL keeps 10:00.
- **Found by.** A tester of the core.
- **Cause.** A default is kept as text, and an untyped string was read anew as the new type.
- **Fix.** That change gives such a string its old type. The other widenings read a string alike.
  A tester of the fix then passed a dropped column's default to a new one of its name, within one statement. That statement gets `42703`, as in PostgreSQL.
- **Cost.** `SHOW CREATE` has the cast.
- **Tests.** `test_a_default_keeps_its_value_when_its_column_gets_a_time_zone`, `test_a_widened_column_does_not_get_the_default_of_a_dropped_namesake`.
