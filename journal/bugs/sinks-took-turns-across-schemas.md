# Two sinks with records in different schemas took turns at one table

- **Showed as.** After `take_over`, the old sink replaced the table's rows whenever it connected before the new one, and the new one did the same in turn.
- **Found by.** Reading the code.
- **Cause.** A sink stops another by deleting its row in `seamline_sinks`, and never touches another schema's.
- **Fix.** A sink that may have such a rival [doesn't replace rows that it hasn't written](../sink-ownership.md#the-sink-to-postgresql) when it connects.
- **Test.** `test_a_sink_whose_records_are_elsewhere_leaves_a_table_alone_that_was_taken_over`, also for a sink of format 30.
