# Text that was made of other types sorted in C, whatever upstream's default collation

- **Showed as.** Over `a` and `B` in an `en` database, `min(doc ->> 'n')` gave `B` where PostgreSQL gives `a`.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** Only columns had a collation here. In PostgreSQL, text that derives from none has the database's default.
- **Fix.** The binder tracks which text derives from a `C` column or a `COLLATE "C"`, also through subqueries and views
  (`bind/collation.rs`). In a statement that reads such a database, putting other text in order is `0A000`.
- **Also checked.** Comparisons, of rows and arrays too; `ANY`; every `ORDER BY`; `min`, `max`, `greatest`, `least`; the order of a
  `DISTINCT` aggregate; `COLLATE "default"`; a cast to `name`; an order that comes before the table in the statement; `jsonb`, whose strings sort by the default. Equality and `LIKE` are the same in both.
  The fuzzer later found `min` and `max` of `"char"`, which are those of its text (seed 750978100).
- **Cost.** Those queries are refused until they say `COLLATE "C"`, or the table has `collation = 'C'`. Views' and sources' stored forms
  changed.
- **Tests.** `test_text_that_is_made_of_other_types_sorts_as_upstream_does_or_not_at_all`. `test_cdc_fuzz.py` takes three default collations
  in turn, and checks answers for mixed collations instead of excusing them.
