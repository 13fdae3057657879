# A `DELETE` on a temporary table emptied the permanent one

- **Showed as.** After its worker had been paused for 30 s, in the first statement after the table's creation.
- **Found by.** A tester of transactions, a model.
- **Cause.** A session noticed the loss of its temporary schema only if a later statement had seen it.
- **Fix.** The session notes the commit of any command that creates a relation there (`gateway/session/temporary`).
- **Also checked.** Commands that go with a write.
- **Tests.** `test_a_delete_from_a_temporary_table_never_empties_the_permanent_one`.
