# A parameter of type `character` kept its padding

- **Showed as.** With `'a  '` sent as `character` (JDBC's `Types.CHAR`), `v = $1` found no row where PostgreSQL finds `'a'`, and an `INSERT` stored the spaces.
- **Found by.** A tester of clients and connectors.
- **Cause.** Seamline lacks the type, and took the value for a `text`, without the cast.
- **Tried.** Trimming the parameter, and the other side of a comparison. A tester of the fix found that `ANY`, `coalesce`, `CASE`, `IN` and subqueries then trimmed one side only,
  so that `DELETE ... WHERE v <> ALL ($1)` deleted a row that it was told to keep. It was undone: to be right, the type would have to pass through every expression.
- **Fix.** A value with trailing spaces, alone or in an array, is refused as it is bound. Any other is a `text`.
- **The other side.** A `varchar`'s or a literal's own trailing spaces still counted. Now, in a statement with such a parameter, comparing one with any `text` fails on a value that differs from a parameter only by them (`bind/padding.rs`).
  Failing on every value that ends in a space would be simpler, but one such row would refuse all lookups in its table. The comparison can't look up a key, as it can't in PostgreSQL.
- **Cost.** `0A000` for a padded value, also in the statements that answered rightly with it. The client can trim it, or send it as `varchar`.
- **Tests.** `test_a_parameter_of_type_character_is_refused_if_it_has_padding`, and the test after it.
