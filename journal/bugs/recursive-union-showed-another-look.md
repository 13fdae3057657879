# Under a recursive `UNION`, a view had `1.0` and its query `1.00`

- **Showed as.** If one level has equal values that look different, a view showed the least and a read the first that it met. All that is computed from them could differ, and `VERIFY` reported it.
- **Found by.** A reading of the journal, by a model.
- **Cause.** A read passed each row on as soon as it was new.
- **Fix.** If a column's equal values can look different, a read holds each level whole, and keeps the least of each row.
- **Also checked.** Floats' zeros, intervals and `jsonb`.
- **Cost.** Such a level takes memory twice, and its first row comes only once it is complete. Views are unchanged.
- **Tests.** `test_a_recursive_union_shows_the_same_of_equal_values_in_a_read_and_a_view`.
