# Anyone who could create a view could read any table in `public`

- **Showed as.** A view on `ana."t"€`, or on a table of 63 bytes' name that was moved to the schema `"ana.x"`, gave the rows of another view, on a
  table that its owner might not read.
- **Found by.** A tester of rights, a model.
- **Cause.** Rights were checked on a view's references, but its text was edited and bound again by name. The editing merged two words, or made a name
  that the parser cut.
- **Fix.** Stored text is bound as written, and a name's place gives its relation's id (`sql/bind/stored.rs`; [the design](../stored-definitions.md)).
  `SET SCHEMA` takes only a schema that exists. A name that is too long is shortened as the catalog is read, since `pg_dump` failed on it.
- **Also checked.** `VERIFY`, trailing views in a block, functions and `regclass` literals go the same way. A sink can no longer be read by its
  qualified name.
- **Cost.** None. A materialized view that was built through such a view before keeps its plan, and so its rows; its owner's right is now checked on
  what that plan reads.
- **Tests.** `test_a_view_reads_only_the_relations_that_its_rights_are_checked_on`,
  `test_definitions_of_earlier_releases_keep_their_meaning_and_do_no_harm`.
