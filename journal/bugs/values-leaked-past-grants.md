# Values leaked through a reject's error, `ADD COLUMN` and `EXPLAIN`

- **Showed as.** The reader of a count saw a rejected salary in its error. A Kafka table's owner added a field that the admin had left out. `EXPLAIN
  CREATE INDEX` showed any table's size.
- **Found by.** A tester of rights, a model.
- **Cause.** A table's error was handed on to its views whole, and the other two recorded no need.
- **Fix.** Who may not read the table is told of its rejects, and no value. Adding a column to a table with a source takes an admin. That `EXPLAIN` takes
  `SELECT`.
- **Also checked.** Both the read's error and `seamline.views`; followed databases' tables too.
- **Cost.** `seamline.views` shows the value to nobody; `seamline.sources` has it.
- **Tests.** `test_a_topics_values_reach_only_those_who_may_read_them`, `test_a_new_user_may_do_nothing_that_it_was_not_granted`.
