# A replacement was refused for computing a `numeric` in another way

- **Showed as.** `2BP01`, "cannot drop or retype column x", when `amount * 1.19` became `amount * 1.075` under a reader. Both are plain `numeric` to the user.
- **Found by.** A tester of the core.
- **Cause.** A computed `numeric` whose digits can be inferred is stored as a scaled integer. Readers' plans rely on that precision and scale, and are never made again. The two had to be equal.
- **Fix.** In part. A new value takes the old column if that holds it with the digits that it shows: one with the same scale and no more digits, or any if the column is a true `numeric`, as that of `avg` or of a cast
  to `numeric` is. The refusal of the rest says what differs, and how to create a column that takes any.
- **A tester of the fix found** that a column that nothing used kept its true `numeric` too, so that a later index on it was useless. Now only one that a view, an index or (as the next tester found) a subscriber uses does.
  Also, a `GROUP BY` key was still refused fewer digits, as the cast hid that it was unique. Unique keys now pass through a cast that widens a `numeric`.
- **Open.** More digits, or another scale. A cast to the old type would round, overflow, or show other zeros. We tried storing computed columns as true `numeric`s, by casting them in the query, which lets every replacement pass.
  But reads then can't use an index or a key on such a column, as on any view's `sum`. And on 2M rows (one run, a busy machine) the result took 3.5 times the space by `EXPLAIN`'s estimate, its backfill 5 times as long, and reads 4 to 6 times.
  What would do is to plan the readers anew at the swap, and theirs in turn, as their own columns change too. That has not been built.
- **Cost.** A column that is in use, if only by a subscriber that may yet resume, and stays a true `numeric`, as from `avg` to `sum`, can't be looked up by an index. Such a replacement used to be refused.
- **Tests.** `test_a_replacement_may_compute_a_numeric_column_in_another_way`, and the two after it; `test_a_subscriber_stays_when_a_numeric_column_gets_fewer_digits`.
