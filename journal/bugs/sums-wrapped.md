# A sum over a very large join wrapped

- **Showed as.** A negative sum of positive numbers, in a view over 10^13 pairs or more.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A view may add up 2^63 rows, but its 128-bit totals had room for 2^42 floats, or 10^14 decimals of 24 digits.
- **Fix.** No row adds 2^64 or more to any total, so none can overflow (`sql/scalar/sums.rs`). Floats have a bucket for every 12 powers of
  two in place of 32, and decimals of over 19 digits are summed in limbs.
- **Also checked.** The terms of numerics, intervals, products and sketches, and the limbs, were within that bound already. Windows and
  roll-ups add the same totals.
- **Cost.** A group's sum of floats has about one more term of 20 bytes for each factor of 4,096 between its values. A sum of decimals of 20
  to 24 digits takes two totals in place of one. Stored sums of floats change their format.
- **Tests.** `test_a_sum_over_a_very_large_join_does_not_wrap`.
