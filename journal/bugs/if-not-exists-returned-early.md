# `CREATE ... IF NOT EXISTS` returned while its view could not be read

- **Showed as.** A client lost its connection during a backfill, and repeated the statement. It succeeded at once, and the next read got `55000`.
- **Found by.** A tester of the promises.
- **Cause.** The session waited only for a relation that it had created itself.
- **Fix.** It waits for an unfinished namesake of the same kind too (`await_namesake`), and gives the error of a failed one. A cancel ends only the wait.
- **Also checked.** Indexes, and tables with a source, which had the same fault.
- **A tester of the fix found** `57014` when the namesake was dropped or replaced during the wait. The name is now looked up again.
- **Cost.** Such a statement now waits, unless `background_ddl` is set. If the namesake is dropped meanwhile, it is planned again, and creates its own.
- **Tests.** `test_if_not_exists_waits_for_an_unfinished_namesake_and_never_drops_it`, `test_if_not_exists_goes_by_the_name_when_its_namesake_goes`.
