# `FROM` was dropped after a column named `leading`, `trailing` or `both`

- **Showed as.** `SELECT v.trailing FROM seamline.views v` got `42601`. Worse, `EXISTS (SELECT t.both FROM other)` took `other` for an alias, and was true whatever that table held.
- **Found by.** A developer, a model, while it made views trail under `seamline chaos`.
- **Cause.** The rule that adapts `trim(BOTH FROM x)` for the parser looked only at the word before `FROM`.
- **Fix.** It applies only right after `trim(` (`sql/parse/grammar.rs`).
- **Also checked.** Chaos asked whether its costly view trails by such a query, and ignored the error. So its surges never grew, and on a fast build that view might never trail. They do now.
- **Cost.** None. A materialized view that was created with such a subquery keeps its plan until it is replaced.
- **Tests.** `test_a_name_that_trim_also_uses_keeps_the_from_after_it`.
