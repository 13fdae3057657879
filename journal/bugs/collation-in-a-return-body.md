# A function's `RETURN` body took its arguments' collation

- **Showed as.** `RETURN s < 'B'` was false for `'a'` in a `COLLATE "C"` column of a followed ICU database, and true upstream.
- **Found by.** A tester of the connectors, a model.
- **Cause.** PostgreSQL binds such a body when it is created, with parameters in the default collation. Seamline inlines it.
- **Fix.** While such a body is bound, its arguments don't count as being in `C`. So it gets `0A000`, unless it says `COLLATE "C"` itself.
- **Also checked.** The case of Turkish letters; a quoted body, which does take its arguments' collation; one called from the other; the
  collation of the result.
- **Cost.** A materialized view that was planned before keeps its plan, and with it the order of `C`.
- **Tests.** `test_a_function_with_return_compares_in_the_default_collation_or_not_at_all`.
