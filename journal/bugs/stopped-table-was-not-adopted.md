# Refreshing a table that had stopped before a move stopped all tables of its database

- **Showed as.** After a move and `ADOPT SOURCES`, `REFRESH TABLE` of such a table failed with `55000`, and the others were `stopped` until a second adoption.
  If all tables of the database had stopped, none could ever be refreshed.
- **Found by.** A tester of the operator's tools.
- **Cause.** A stopped table was neither detached nor adopted, so it kept the original as its owner. Once refreshed it was detached, and with it the slot
  that it shared. A slot that only stopped tables named was forgotten, with the login that a refresh needs.
- **Fix.** A stopped table is detached like any other, and adoption gives it back its state. The catalog now has every slot that a table names.
- **Cost.** In a copy, such a table shows its own reason only once it has been adopted.
- **Tests.** `test_copies.py`: `test_a_table_that_had_stopped_before_a_move_is_adopted_too_and_can_be_refreshed`.
