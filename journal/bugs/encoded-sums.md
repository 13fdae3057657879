# A roll-up of another view's sums of floats panicked

- **Showed as.** `53000`, "internal error: binary array", for a view that starts from another's sums of floats, intervals or unbounded
  numerics.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Such sums are bytes, and a scan leaves bytes that repeat dictionary-encoded. Hash aggregation took a dictionary only in a key.
- **Fix.** It decodes its sums.
- **Also checked.** Every transform between an operator and a sink. Each decodes, or reads only integers or NULLs. A join multiplies only
  the sums of its left side, which it never encodes.
- **Cost.** None.
- **Tests.** `test_a_view_can_roll_up_sums_of_floats_that_another_view_holds`.
