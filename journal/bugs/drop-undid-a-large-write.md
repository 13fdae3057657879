# A `DROP` undid a large write that was being stored

- **Showed as.** A recovery 15 s into an epoch that was spilling its changes, if a `DROP` of any table waited. Producers sent the rows again, and the next `DROP` could undo the next attempt.
- **Found by.** Seed 6000018 of the simulation: "a recovery without cause". The bucket had been well for two seconds, in which that epoch had made 240 uploads in turn.
- **Cause.** The leader took any epoch of 15 s for one that hangs.
- **Fix.** A worker says when it has stored a part of an epoch's changes, and the 15 s count from the last such word (`control/leader`).
- **Cost.** A `DROP` waits until such a write ends, even a `DROP` of the table that is written. An epoch that only reads for 15 s is still given up.
- **Tests.** `test_a_drop_waits_for_an_epoch_that_is_still_storing_a_large_write` and `an_epoch_is_not_given_up_for_a_drop_while_it_stores_its_changes`.
