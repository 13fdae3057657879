# The parser read some of PostgreSQL's syntax as something else

- **Showed as.** `a ~ b || c`, `NOT EXISTS (...) IS NULL` and `2 ^ -1 ^ 2` bound otherwise; `trim(LEADING a, b)` trimmed both ends; `ONLY`,
  `ROWS '1' PRECEDING` and `extract("year" ...)` were errors.
- **Found by.** The audit of `ea64f08`.
- **Cause.** `sqlparser` serves many dialects, and has precedences and special cases of its own.
- **Fix.** One pass changes such tokens into some that it reads rightly (`sql/parse/grammar.rs`). The binder puts signs within a chain of
  `^` in their places.
- **Also checked.** `OPERATOR(...)`, and random chains of all operators without parentheses. `1*-+2`, `trim(FROM a)` and
  `substring(a FOR b FROM c)` are read. `USING (...) AS`, `FROM (TABLE t)` and `GROUP BY DISTINCT` are `0A000` and no longer `42601`.
  **Still open:** `42601` for three forms that [sql.md](../../docs/reference/sql.md#differences) lists.
- **Cost.** `ORDER BY true` and `GROUP BY true` are `42601`, as in PostgreSQL 15.
- **Tests.** `test_small_differences`, `test_valid_syntax_is_never_called_a_mistake`, `test_a_truth_value_is_no_place_in_the_list`; `cases/syntax.txt`.
