# A `regclass` in a view was lost by a rename

- **Showed as.** `42P01` from a plain view with `'items'::regclass`, once the table had another name; or the OID of a newer table with the
  old one.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A plain view's text is bound by each read, and only names in `FROM` were among the references that follow a rename.
- **Fix.** Such a string is a reference too.
- **Also checked.** Within a view, `to_regclass`, `current_schema` and the printing of a `regclass` went by `public`. They now go by the
  reader's `search_path`.
- **Cost.** As in PostgreSQL, the view depends on that table, so `DROP TABLE` takes `CASCADE`. In a view, a `regclass` written as `E'...'`
  or `$$...$$` gets `0A000`.
- **Tests.** `test_a_regclass_in_a_view_follows_the_rename_of_its_table`; the script of `test_schemas.py`.
