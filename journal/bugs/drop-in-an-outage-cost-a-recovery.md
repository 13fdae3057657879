# A `DROP` during an outage of the store cost a recovery

- **Showed as.** Uncommitted work was undone, and streams had to reconnect, although nothing had failed but the store.
- **Found by.** Not recorded.
- **Cause.** A generation is given up for a drop that waits behind a full disk, or behind an epoch that hangs. The leader took any stuck commit for the first if the disk had under 2 GiB left, and any long epoch for the second.
- **Fix.** The first needs a node to have met `ENOSPC` or `EDQUOT`. For the second, only time since the store last failed all members' pings counts (`control/leader`).
  The leader also hears of the reserve only while less is free than an object may take.
- **Also checked.** Drops still get through on a full disk, in all the ways that `tests/storage/test_damage.py` has. The simulation no longer excuses such a recovery in an outage for all.
- **Cost.** After an outage, a drop waits up to 15 s more behind an epoch that really hangs.
- **Tests.** `test_a_drop_during_an_outage_of_the_store_costs_no_recovery`, `a_drop_during_an_outage_of_the_store_costs_no_recovery` and `an_epoch_is_given_up_for_a_drop_only_if_it_hangs_while_the_store_answers`.
