# Renaming a table broke the stored queries that read it through `TUMBLE` or `HOP`

- **Showed as.** `42P01` from a plain view and from `VERIFY`, or rows of an outer query's namesake; and a broken `SHOW CREATE`.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** A renamed relation gets its old name as an alias. In a call there is no room for one after the name, so none was given.
- **Fix.** A reference stores where its alias would go, which here is after the call.
- **Also checked.** A name that touches the next word, as in `FROM"t"JOIN`, ran into it after a rename. They are now kept apart.
- **Cost.** The catalog's format changes.
- **Tests.** `test_a_view_of_time_windows_follows_the_rename_of_its_table`.
