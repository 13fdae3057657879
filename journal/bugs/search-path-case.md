# `set_config('search_path', 'Big', false)` found the wrong schema

- **Showed as.** Tables of `"Big"` were read in place of those of `big`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The setting was cut at commas and stripped of quotes. `SET` had folded its words, but `set_config` and a connection's options
  had not.
- **Fix.** The setting is a list of names as SQL writes them. `SET` quotes each name, and one reader folds them (`sql/bind/names.rs`).
- **Also checked.** Names with commas or quotes in them, `"$user"`, a schema that is listed twice, and `SHOW`.
- **Cost.** `SET search_path = 'a, b'` names one schema, as in PostgreSQL.
- **Tests.** `test_schemas_and_the_search_path_work_as_in_postgres`.
