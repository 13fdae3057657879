# A built-in function was called in place of a user's that fits better

- **Showed as.** Beside a user's `sqrt(int)` or `to_char(date, text)`, a call with just those types gave the built-in function's answer. PostgreSQL calls the user's.
- **Found by.** A reading of the reference, by a model. The order was stated there, but not as a difference.
- **Cause.** A user's function was looked for only if no built-in one fitted, even by way of casts.
- **Fix.** It takes part in the choice among signatures. Functions such as `concat` and `count` have no such list, so an exact rival of those gets `42725`.
- **Also checked.** `SHOW CREATE` now writes `pg_catalog.` before any built-in function whose name a user's has.
- **Cost.** A stored view goes on calling the built-in function. Nothing records whether the user's existed when the view was created, so no upgrade can tell what it meant.
- **Still open.** The fix's tester, a model, found that `floor` still comes before a user's `floor(int)`, and `concat` before a `concat(text, text)` that is given a `varchar`. A user's `substr`, `substring` or `ceil` gets `42883`.
- **Tests.** `test_a_users_function_comes_before_a_built_in_one_that_fits_worse`.
