# A kept search missed spilled rows

- **Showed as.** `DELETE 0` for 150,000 committed rows; two rows with one key after a load.
- **Found by.** A tester of the core, a model.
- **Cause.** A load's layers may spill the changes of any table, and searches were forgotten only after puts.
- **Fix.** `Searches::follow` itself forgets the searches of each table with spilled changes.
- **Also checked.** Retention uses the same searches.
- **Cost.** Those searches start again.
- **Tests.** `test_a_delete_finds_the_rows_that_a_block_has_updated_beside_large_loads`.
