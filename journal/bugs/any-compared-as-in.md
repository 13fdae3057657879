# `= ANY (array)` compared in the wrong type

- **Showed as.** `weight = ANY (ARRAY[0.1])` found a `real` that `weight = 0.1` does not.
- **Found by.** The audit of `ea64f08`.
- **Cause.** It was turned into `IN`, which first brings its list to the value's type. For an array that is no constant, the types met as in
  `||`.
- **Fix.** The elements take their own common type, and each is then compared as by the operator (`compare_with_any`).
- **Also checked.** `ALL`, the other comparisons, and `nullif`, whose result for a `varchar` had the type of its second argument.
- **Cost.** `id = ANY (ARRAY['1'])` is `42883`, as in PostgreSQL, since that is an array of text.
- **Tests.** `test_any_of_an_array_compares_as_the_operator_does`; `cases/syntax.txt`.
