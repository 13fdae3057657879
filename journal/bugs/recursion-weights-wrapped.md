# A recursive view whose rows doubled without a join of many to many gave a wrong count, or took a worker down

- **Showed as.** Under `UNION ALL`, with a step that reads its level twice and unites the two, on data with a cycle: `count(*)` gave a number where the query never ends.
  If that step had no join, `CREATE` took a worker of 512 MiB to 2 GiB, and ended it. With `unnest(ARRAY[n, n])` as its step, `CREATE` and reads waited for ever.
- **Found by.** A model that tested the feature.
- **Cause.** Only joins of many to many checked weights for overflow, and doubled weights are 0 from the 64th level on, which looks like convergence.
  A step without a join stored no level, so each level had twice the sinks, or the rows in flight, of the one before. Recursions that started from each other multiplied their sinks likewise.
- **Fix.** If a step has a union or an unnest, each level's size is checked. A level that has several branches, or goes into such a step, is stored unless the step stores it anyway.
- **Cost.** Such a view stores its rows twice.
- **Tests.** `test_rows_that_double_without_a_join_of_many_to_many_are_too_many_to_count`, `test_recursions_that_start_from_each_other_add_their_levels_and_do_not_multiply_them`.
