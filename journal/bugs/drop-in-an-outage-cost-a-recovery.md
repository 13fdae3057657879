# A `DROP` during an outage of the store cost a recovery

- **Showed as.** The generation was given up after 4 s, on any disk with under 2 GiB free.
- **Found by.** A reading of the code, by a model.
- **Cause.** Keeping a reserve was taken for needing it.
- **Fix.** The leader hears of the reserve only while less is free than an object may take.
- **What is left.** If an epoch itself has hung for 15 s, a `DROP` still ends it, whatever the cause.
- **Cost.** None.
- **Tests.** `test_a_drop_during_an_outage_of_the_store_costs_no_recovery`.
