# A parameter of type `character` kept its padding

- **Showed as.** With `'a  '` sent as `character` (JDBC's `Types.CHAR`), `v = $1` found no row where PostgreSQL finds `'a'`, and an `INSERT` stored the spaces.
- **Found by.** A tester of clients and connectors.
- **Cause.** Seamline lacks the type, and took the value for a `text`, without the cast.
- **Tried.** Trimming the parameter, and the other side of a comparison. A tester of the fix found that `ANY`, `coalesce`, `CASE`, `IN` and subqueries then trimmed one side only,
  so that `DELETE ... WHERE v <> ALL ($1)` deleted a row that it was told to keep. It was undone: to be right, the type would have to pass through every expression.
- **Fix.** In part. A value with trailing spaces, alone or in an array, is refused as it is bound. Any other is a `text`.
- **Open.** A `varchar`'s or a literal's own trailing spaces count when it is compared with such a parameter.
- **Cost.** `0A000` for a padded value, also in the statements that answered rightly with it. The client can trim it, or send it as `varchar`.
- **Tests.** `test_a_parameter_of_type_character_is_refused_if_it_has_padding`, and the known issue after it.
