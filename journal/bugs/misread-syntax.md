# The parser read some of PostgreSQL's syntax as something else

- **Showed as.** `a ~ b || c`, `NOT EXISTS (...) IS NULL` and `2 ^ -1 ^ 2` bound otherwise; `trim(LEADING a, b)` trimmed both ends; `ONLY`,
  `ROWS '1' PRECEDING` and `extract("year" ...)` were errors.
- **Cause.** `sqlparser` serves many dialects, and has precedences and special cases of its own.
- **Fix.** One pass changes such tokens into some that it reads rightly (`sql/parse/grammar.rs`). The binder puts signs within a chain of
  `^` in their places.
- **Also checked.** `OPERATOR(...)`, and random chains of all operators without parentheses.
- **Cost.** None.
- **Tests.** `test_small_differences`; `cases/syntax.txt`.
