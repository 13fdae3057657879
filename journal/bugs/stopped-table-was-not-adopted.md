# Refreshing a table that had stopped before a move stopped all tables of its database

- **Showed as.** After a move and `ADOPT SOURCES`, `REFRESH TABLE` of such a table failed with `55000`, and the others were `stopped` until a second adoption.
  If all tables of the database had stopped, none could ever be refreshed.
- **Found by.** A tester of the operator's tools. A tester of the fix found that a copy whose tables had all stopped, if adopted by mistake, then removed the slot that the original was reading.
- **Cause.** A stopped table was neither detached nor adopted, so it kept the original as its owner. Once refreshed it was detached, and with it the slot
  that it shared. A slot that only stopped tables named was forgotten, with the login that a refresh needs.
- **Fix.** A stopped table is detached like any other, and adoption gives it back its state. The catalog now has every slot that a table names.
  A slot's reader has its owner in its `application_name`, and a cluster that has no offset to compare with the slot's goes by that.
- **Cost.** In a copy, such a table shows its own reason only once it has been adopted. Such a cluster, if it was moved, can't adopt a slot until upstream has noticed that the old reader is gone.
- **Tests.** `test_copies.py`: `test_a_table_that_had_stopped_before_a_move_is_adopted_too_and_can_be_refreshed`,
  `test_a_copy_whose_tables_had_all_stopped_leaves_the_originals_slot_alone_even_if_it_is_adopted`.
