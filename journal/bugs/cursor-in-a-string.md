# `DECLARE` and `FETCH` failed in one query string

- **Showed as.** `DECLARE c CURSOR FOR ...; FETCH 2 FROM c` got `25P01`, where PostgreSQL answers.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** Only an explicit block counted as a transaction in which a cursor could last.
- **Fix.** A string of several statements counts too. The cursor ends with it.
- **Cost.** None.
- **Tests.** `test_a_string_may_declare_a_cursor_which_ends_with_it`.
