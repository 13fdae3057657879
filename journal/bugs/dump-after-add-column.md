# After `ADD COLUMN`, a dump gave aliases and whole rows other columns

- **Showed as.** `sum(q * p)` over `(a JOIN b) AS j (i, q, p)` was 3 in the restored cluster, not 300. `to_jsonb(p)` gained a field.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Whether a view needed its tables' old columns was guessed from its tokens.
- **Fix.** The text is bound with the old columns and with the new, and the plans are compared (`sql/bind/statement/show.rs`).
- **Also checked.** A `WITH` in parentheses made the script fail. So would a `GROUP BY` of a primary key, which the stand-in hid.
- **Cost.** Showing a view whose tables have changed binds it twice.
- **Tests.** `test_views_give_the_same_rows_after_random_alterations_and_when_made_again`.
