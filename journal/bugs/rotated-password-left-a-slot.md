# A rotated password left a slot for good, and a sink down

- **Showed as.** After `DROP TABLE` and `CREATE TABLE` with the new password, the old slot kept upstream's log. A sink could go on only by emptying its receiver.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Only slots that a table names get a new password, and no statement gave one to a sink.
- **Fix.** A slot that is left to be dropped uses its successor's login. `ALTER SINK` takes `password`.
- **Left open.** A sink whose encryption key is lost must be created anew, as all its settings are under that key.
- **Cost.** None.
- **Tests.** `test_a_table_that_is_created_anew_with_a_new_password_leaves_no_second_slot`, `test_a_sink_goes_on_with_a_new_password`.
