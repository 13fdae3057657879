# A sum of numerics was taken for another key of `GROUP BY`

- **Showed as.** `SELECT total - coalesce(fee, 0) ... GROUP BY ROLLUP (total, fee, total - coalesce(fee, 0.0))` gave NULL for groups where PostgreSQL gives a number.
  `SELECT id + 1::numeric ... GROUP BY id::numeric` failed with `42803`. No release had it.
- **Found by.** A comparison with PostgreSQL and with the build before [the rewrite](../analysts-views.md).
- **Cause.** The binder rewrote such sums as decimals while it bound each operator. Keys are matched by their bound form, so two expressions became one, and a cast that was a key vanished.
- **Fix.** Only the argument of a sum or an average is rewritten. It is never matched with a key.
- **Test.** `test_a_sum_of_one_scale_is_a_key_only_as_it_was_written`.
