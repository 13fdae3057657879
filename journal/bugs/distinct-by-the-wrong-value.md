# `DISTINCT` in an aggregate went by something other than its arguments

- **Showed as.** `sum(DISTINCT)` added both `1 day` and `24 hours`. `json_object_agg(DISTINCT k, v)` dropped pairs with equal keys.
  `variance(DISTINCT)` was documented, and refused.
- **Found by.** The audit of `ea64f08`.
- **Cause.** It was applied to what the engine adds up, such as terms, or to the first argument alone.
- **Fix.** Where what is added up and the arguments are not equal together, the rows are first grouped by the arguments
  (`group_once_per_peers`).
- **Also checked.** Numerics and floats have terms that are equal when they are. `corr` and its kin take `DISTINCT` by the same means.
- **Cost.** Such a call is a grouping and a join more. With `random()` beneath it, it gets `0A000`.
- **Tests.** `test_equal_intervals_count_once_in_a_distinct_sum`, `test_variance_and_stddev_take_distinct`; `cases/groups.txt`.
