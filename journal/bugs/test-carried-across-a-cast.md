# A test was carried across an equality to a column of another type

- **Showed as.** `22P02` for `a.sizes::text = b.name AND a.sizes = '{3}'`, which read every name as an array.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A cast that changes no bytes leaves a column a column, and tests were matched with equalities by the column alone.
- **Fix.** A test is carried only if it reads the column as the type that the equality has (`sql/rel/infer.rs`).
- **Also checked.** `"char"`, and outer joins. Unique keys and the order of joins rely only on the equality of stored bytes, which holds.
- **Cost.** None.
- **Tests.** `test_a_filter_crosses_an_equality_only_between_values_of_its_type`; `cases/syntax.txt`.
