# A parameter of type `character` kept its padding

- **Showed as.** With `'a  '` sent as `character` (JDBC's `Types.CHAR`), `v = $1` found no row where PostgreSQL finds `'a'`, and an `INSERT` stored the spaces.
- **Found by.** A tester of clients and connectors.
- **Cause.** Seamline lacks the type, and took the value for a `text`, without the cast.
- **Fix.** It is cast as it is bound, and so are the elements of a `character[]`. A `varchar`, a literal or a followed `char(n)` that is compared with it loses its padding too, as there.
- **Also checked.** Binary format, NULL, rows, `BETWEEN`, `IN`, `LIKE`.
- **Cost.** A `varchar` key is scanned, and not looked up, when it is compared with such a parameter. The few uses in which PostgreSQL keeps the padding, such as `SELECT $1` and `concat`, no longer do.
  `CASE v WHEN $1`, `nullif` and `ANY` compare a `varchar` as a `text`, so its own trailing spaces count there.
- **Tests.** `test_a_parameter_of_type_character_loses_its_padding`.
