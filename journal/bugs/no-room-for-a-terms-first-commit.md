# A new leader on a store full of garbage never committed

- **Showed as.** After two restarts of the leader, commits stood still until some `DROP` freed nearly the whole disk.
- **Found by.** A tester, a model.
- **Cause.** A leader judged garbage only by its own commits, and the first had no room.
- **Fix.** After 20 s without one, it deletes what earlier generations have left and the last commit doesn't name. Such a store is also [rarer now](new-leader-kept-all-garbage.md).
- **Cost.** None.
- **Tests.** `test_a_leader_that_cannot_commit_deletes_the_garbage_that_it_has_inherited`.
