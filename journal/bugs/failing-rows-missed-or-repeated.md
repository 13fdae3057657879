# `SHOW FAILING ROWS` misses a recursion's rows, and repeats others

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** A view fails with `22012` in its recursive term, and the list is empty. Under `ROLLUP`, `HOP` or `NOT IN`, a row is listed more than once.
- **Likely cause,** from reading. `sql/src/rel/failing_rows.rs` runs the failing operator outside its recursion, where the work table is empty. `bind/statement/failing_rows.rs` makes a branch for each copy of an operator.
- **Open.** No fix has been tried. A proposal: give the operator the recursion's rows, and equal operators one branch.
- **Tests.** `test_a_failing_row_is_listed_once`, expected to fail.
