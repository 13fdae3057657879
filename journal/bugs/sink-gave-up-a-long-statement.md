# A sink gave up statements that were doing well

- **Showed as.** With `ALTER ROLE ... SET role`, a statement of more than 5 s never committed, so a large first copy never arrived, and the sink
  said that another wrote to its table. For any user, one failure to connect threw away a long statement's work.
- **Found by.** Not recorded.
- **Cause.** The sink looked for its connections under the role that it acted as, while they belong to the one that logs in. And a probe that failed
  counted as a lost answer.
- **Fix.** It looks for them, and ends them, as the role that has logged in. A probe's error is reported, and only the receiver's word ends the wait.
- **Also checked.** A dropped sink's connection, and a killed worker's; a login role with no right to the table's schema.
- **Cost.** None.
- **Tests.** `test_a_sinks_user_may_be_set_to_act_as_another_role`, `test_a_long_statement_outlasts_a_time_in_which_nobody_can_connect`.
