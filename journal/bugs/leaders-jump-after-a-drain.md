# A jump of the leader's clock changed views after a drain

- **Showed as.** With two workers left of three, a view of today's rows became empty when the leader's clock jumped by a year.
- **Found by.** A tester of the fixes, a model.
- **Cause.** Nodes that are away count in the vote, so that one machine is no majority during a restart. Without a majority, the leader's clock won.
- **Fix.** Without a majority the time runs on by the monotonic clock, while any follower bears it out. That covers a cluster of two nodes as well. Striking drained workers from the vote would not do, as a restart is a drain too.
- **Cost.** If the leader's clock is set right before that of its only worker, `now()` follows only once both are.
- **Tests.** `test_a_jump_of_the_leaders_clock_changes_no_view_however_few_workers_are_left`.
