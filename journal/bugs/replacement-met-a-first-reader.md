# A replacement got a false `2BP01` if its view had just got its first reader

- **Showed as.** `CREATE OR REPLACE MATERIALIZED VIEW` was refused while another session created a view or an index on it. Sent again, it succeeded.
- **Found by.** A tester of the promises.
- **Cause.** It was planned for a view without readers, and the leader took the new one for a view that would break.
- **Fix.** The leader answers with a conflict, as it does for a first subscriber. So the statement is planned again, or its block gets `40001`.
- **Cost.** None.
- **Tests.** `test_bindings.py`: `test_a_replacement_of_a_view_that_has_just_got_its_first_reader_can_be_tried_again`.
