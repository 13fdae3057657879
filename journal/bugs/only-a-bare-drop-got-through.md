# On a full store, only a bare `DROP` got through

- **Showed as.** `BEGIN; DROP TABLE t; COMMIT` and `DROP SCHEMA ... CASCADE` waited like any write. A `CREATE TABLE AS` that filled the disk and timed out kept
  its staging table, and so stopped all commits.
- **Found by.** A tester of the promises.
- **Cause.** The leader cleared the way only for a command that was itself a `Drop`.
- **Fix.** One function says what a drop is: also a schema's with `CASCADE`, a block of nothing but drops, and the cancelling of a load.
  The block may also drop the schemas that it has emptied, which at first it couldn't.
- **Also checked.** `TRUNCATE`, a block that does more than drop, and the cancelling of a view still wait for room. A `DROP` of the view doesn't.
- **Cost.** These too now cost a recovery if they wait behind a commit that is stuck.
- **Tests.** `control/src/scenarios/failures.rs`: `any_form_of_drop_gets_past_a_commit_that_has_no_room_and_nothing_else_does`.
  `test_damage.py`: `test_a_block_that_drops_a_table_and_then_its_schema_gets_through_on_a_full_store`.
