# Grouping sets blanked out the wrong columns

- **Showed as.** Subtotals with NULL where PostgreSQL has a value, or the reverse; `42803` for a key that the list repeats; merged groups
  for `GROUP BY (name)`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Keys were looked for in the list after it was bound. By then a repeated subquery had new ids, `round` had swallowed a quotient,
  and `ILIKE` and `CASE` had parts that nobody wrote.
- **Fix.** Keys are bound first, and each expression that is *written* is compared with them as it is bound (`sql/bind/query/group.rs`). A
  key that is an item of the list is that item. A column that `USING` merges is an expression of its sides, so grouping by those suffices;
  an inner join shows the side that needs no cast.
- **Also checked.** `HAVING`, windows, `DISTINCT ON`, `ORDER BY`, `GROUPING`, `*`, constants, and two items with one value. `ROLLUP ((a + b)
  / 2)` was a syntax error, and `GROUPING SETS` can now be nested.
- **Cost.** `0A000` for a key with a subquery that is repeated with other qualifiers or parentheses.
  `0A000` where an implicit cast of one key of grouping sets is another key, as the answer depends on where PostgreSQL has casts.
  `0A000` where a key that other keys of grouping sets determine is repeated in other words (`substring` for `substr`).
  `42803` for a few queries that PostgreSQL refuses too.
- **Tests.** `test_grouping_sets_blank_out_the_right_columns`, `test_a_key_that_the_list_repeats_is_found`,
  `test_a_key_in_parentheses_is_still_the_input_column`, `test_a_keys_value_in_other_words_is_not_blanked_out_with_it`,
  `test_a_key_is_told_from_what_looks_like_it`; `cases/groups.txt`.
