# A plain view whose owner lacked a right stopped even an admin above it

- **Showed as.** `42501` for an admin who read a materialized view on such a view, or restored one from a dump, which has its grants last.
- **Found by.** A tester of the fixes, a model.
- **Cause.** A reader's own right stood in for the owner's only where the very next view was materialized.
- **Fix.** It does so anywhere beneath a materialized view. Creating one takes what reading it would (`Need::Materialization`).
- **Also checked.** A plain view by itself fails for everyone, as in PostgreSQL. So does a reader without the right.
- **Cost.** None.
- **Tests.** `test_a_plain_view_beneath_a_materialized_one_stops_only_those_who_lack_the_right_too`, `test_a_dump_restores_a_materialized_view_before_the_grants_that_it_needs`.
