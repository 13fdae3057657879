# A key of `ROLLUP` had numbers in its subtotals

- **Showed as.** With `GROUP BY ROLLUP (i, i::numeric + 1.5)`, `i + 1.5` was computed from `i` where PostgreSQL has NULL. So it was the other way round, for comparisons, and for a key `i::numeric` alone.
- **Found by.** A reading of the reference, by a model. It was listed there as a limit.
- **Cause.** The binder computes `i + 1.5` in scaled integers, and narrows `i = 2.0` to `i = 2`. Neither then looks like the key.
- **Fix.** A `SELECT` with grouping sets, a computed key and a written cast to `numeric` does without those shortcuts, outside its aggregates. Spellings that differ only in casts to `numeric` or `float8` count as one.
- **Also checked.** 86 expressions, each with a cast written in the key or in the list. Where PostgreSQL has operators of two types, as for `int + bigint`, the answer is still `0A000`.
- **Cost.** Such keys are computed more slowly. An upgrade builds those views again.
- **Tests.** `test_a_key_of_grouping_sets_is_matched_with_its_implicit_casts`.
