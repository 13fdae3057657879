# Some functions and inputs differed from PostgreSQL at their edges

- **Showed as.** `corr` and `regr_r2` of a constant beside NaN; `to_char(0, 'FM9,.9')`; the privileges of what doesn't exist; the least
  interval as a constant; `now() - at` against millions of days in a view; `name[]` against `"char"[]`; and the codes for `'032768:'::int2`,
  `'1e-1611638383:'::numeric`, a huge year before junk, and an array with two bad elements.
- **Found by.** The audit of `ea64f08`, and in part the developers' fuzzer of functions.
- **Cause.** Each had its own. The codes differed as we reported the first kind of fault that we check, and PostgreSQL the first that it
  meets.
- **Fix.** Each follows PostgreSQL. The least interval can be read back from its text, as all values must. A comparison of `now() - at` with
  over a million days is `0A000` in a view.
- **Also checked.** The seeds 1890026503, 3774841475 and 3297690957 of `test_functions.py`, at 250,000 calls each, which had found some of
  them. Seed 3205215671 found that a `bigint` beside an `oid` after `IN` was not cast, and so never out of range.
- **Cost.** `interval '-2562047788:00:54.775808'` is taken, though PostgreSQL can't read that text of its own.
- **Tests.** `test_small_differences`, `test_the_constants_after_in_must_fit_their_common_type`;
  `cases/syntax.txt`, `cases/groups.txt`.
