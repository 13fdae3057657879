# After an upgrade, a `*` on a system view gave other columns' values

- **Showed as.** `producer` had the value of the new `lag_seconds`.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A plain view's outputs go by position, and it listed the columns only of users' relations.
- **Fix.** A view lists the columns of the system's relations too. Older ones go by a frozen list (`sql/introspect/earlier_columns.txt`). A view of
  the first release whose catalog a later one has stored again is told by its width. If no list fits, a read fails and says so.
- **Also checked.** `pg_catalog` and `information_schema`; dumps of such views.
- **Cost.** A stored field, `Sql::system_columns`. A view of the first release that has been through an upgrade, and whose `*` is only within a
  subquery, has the same width either way, and keeps the meaning that it had after that upgrade.
- **Tests.** `test_a_star_on_a_system_view_keeps_its_columns_through_an_upgrade`,
  `test_definitions_of_earlier_releases_keep_their_meaning_and_do_no_harm`.
