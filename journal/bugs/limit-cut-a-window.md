# A `LIMIT` changed a window's values

- **Showed as.** In a read, on some runs, a row with a sum that the whole result lacks.
- **Found by.** The audit of `ea64f08`.
- **Cause.** DataFusion's `LimitPushPastWindows` cut each sorted stream of input at the limit, before the rows were dealt out by their
  partition.
- **Fix.** The rule is off, with `TopKRepartition`, which moves such a cut further down (`sql/read/mod.rs`).
- **Also checked.** `WindowTopN` and `TopKAggregation` need to see a filter's test or a sort's key, and ours are opaque. `LimitPushdown`
  passes only operators that keep each row as it is.
- **Cost.** A read with a window under a `LIMIT` sorts all its rows.
- **Tests.** `test_a_limit_leaves_a_window_all_the_rows_that_it_reads`.
