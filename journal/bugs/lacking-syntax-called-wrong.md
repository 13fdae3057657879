# Some valid SQL that is lacking was called a mistake

- **Showed as.** `42601` for `LIKE ALL`, `VARIADIC`, `ROWS FROM` and `((SELECT 2) UNION SELECT 2)` as a value; `42703` for `f(name := 2)`.
- **Found by.** A tester of the core.
- **Cause.** `sqlparser` takes `ALL (...)` for a call and `:=` for an operator, and can't read the others.
- **Fix.** Each is named in a `0A000`, most by `parse/unread.rs`. `:=` is read as `=>`.
- **A tester of the fix found** four more, which now work: a string that goes on in the next line, `exists` as a column, and `partition` and `view` as aliases without `AS`.
  Continuing an `E'...'` gets `0A000`.
- **Cost.** None.
- **Tests.** `test_what_is_not_built_is_refused_as_such`, `test_a_word_that_postgres_doesnt_reserve_is_a_name`, `test_a_string_goes_on_in_the_next_line`.
