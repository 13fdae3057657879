# Three more corners of types and zones differed from PostgreSQL

- **Showed as.** Seed 350349905 of `test_functions.py`. `varchar IN (name, varchar)` was true for a text of over 63 bytes, and is false in PostgreSQL. `greatest` of a `"char"[]` and a `text[]`
  was `42804`. `AT TIME ZONE ':Japan'` was `22023`.
- **Found by.** A fuzzer.
- **Cause.** The constants after `IN` were not cast to their common type if that was `name`, which cuts them. `"char"` was kept apart from text in arrays too, though all arrays are of one
  category. A colon before a zone's name was not skipped.
- **Fix.** Each follows PostgreSQL.
- **Also checked.** A `text` constant in a list for a `name`; `coalesce`, which finds its type as `greatest`, `CASE` and `UNION` do. A session's zone still takes no colon.
- **Cost.** None.
- **Tests.** `test_small_differences`.
