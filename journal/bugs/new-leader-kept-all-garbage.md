# A new leader deleted nothing for 20 s

- **Showed as.** Under steady upserts, a small store filled up after a failover, and writes stopped.
- **Found by.** A tester, a model.
- **Cause.** For the sake of readers that it had yet to hear of, it kept every object, and its own term's too.
- **Fix.** After 3 s it keeps for them only what existed at the commit that it took over.
- **Cost.** A worker that finds no leader within those 3 s may get `57P03` for a block that it begins meanwhile.
- **Tests.** `test_a_new_leader_deletes_the_garbage_of_its_own_term_while_it_keeps_the_older`.
