# Three collations were not PostgreSQL's

- **Showed as.** With `same(a, b)` as `'SELECT lower(a) = lower(b)'`, `same(name, 'Évry')` was false for a column in `"C"`. `lower(convert_from(...))` changed letters outside ASCII.
  A recursive query whose terms differ in collation was accepted, where PostgreSQL gives `42P21`.
- **Found by.** A tester, a model.
- **Cause.** Each argument was inlined with its own collation. The encoding's name was declared as `text`, where PostgreSQL has `name`, which is in `C`. Nothing compared the terms.
- **Fix.** A quoted body sees all its arguments in the call's collation (`sql/bind/derivation.rs`), and the other two follow PostgreSQL.
- **Also checked.** Defaults, parameters of type `name`, and `RETURN` bodies. No other function of Seamline's takes a `name` and gives text. A stored recursive view is still accepted.
- **Cost.** An upgrade builds the views again that go by letters' case, and call `convert_from`, or a user's function beside a collation.
- **Tests.** `test_all_arguments_of_a_function_meet_in_one_collation`, `test_text_from_convert_from_is_in_the_collation_of_its_encodings_name`, `test_a_recursive_query_has_the_collation_of_its_first_term`.
