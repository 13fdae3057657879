# A damaged table's sinks stayed down after its truncation

- **Showed as.** `TRUNCATE` mended the table and its views. Its sink stayed `down` for the lost object, and the receiver kept the old rows.
- **Found by.** A tester of the core, a model.
- **Cause.** A truncation's changes are the old rows, and a sink sent all rows only if the changes weren't retained.
- **Fix.** After damage, a sink of either kind tries all rows and the changes in turn.
- **Cost.** Damage that passes by itself has all rows sent or compared once.
- **Tests.** `test_the_sinks_of_a_damaged_table_go_on_once_it_is_truncated`.
