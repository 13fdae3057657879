# `now()` in a recursive term makes a view unreadable for a minute

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** A chain that grew from 5 to 100 levels was readable in 5 s with a constant date, in 11 s with `current_date`, and not in 50 s with `now()`. The cluster was idle.
- **Likely cause,** from reading. Each level has its own clock and comparison (`dataflow/src/graph/recursion.rs`), although the comparison reads only the table. So each tick probably runs all levels.
- **Open.** No fix has been tried. A proposal: compare once, outside the levels.
- **Tests.** `test_a_recursive_view_is_readable_soon_after_it_deepens`, expected to fail.
