# A user's string ran as the admin's SQL when a dump was restored

- **Showed as.** After `psql -f schema.sql`, the author of `SELECT $1$; ALTER USER ana ROLE admin; $1$` was an admin.
- **Found by.** A tester of rights, a model.
- **Cause.** Text was dumped as written, and our tokenizer ends some tokens elsewhere than psql does.
- **Fix.** All stored text is shown through `sql/parse/print.rs`, which writes each string in plain quotes and keeps apart tokens that could merge. A
  quote's tag may no longer start with a digit.
- **Also checked.** Reading the two lexers side by side gave more: an `E''` that goes on after a carriage return, `X'\''`, `1e'...'`, operators with
  `--`, and `list[1:NAME]`, which is a variable to psql. A function's result type was stored as it printed, without the quotes of its modifiers, so
  `SHOW CREATE FUNCTION` could give further statements; that is refused, and cut from what is stored.
- **Cost.** `SHOW CREATE` gives `E''` and `$$` strings in plain quotes.
- **Tests.** `test_a_users_string_stays_a_string_in_a_dump`, `test_definitions_of_earlier_releases_keep_their_meaning_and_do_no_harm`.
