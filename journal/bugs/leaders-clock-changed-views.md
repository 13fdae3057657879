# The leader's wrong clock changed `now()` in views

- **Showed as.** Under a leader that was a year ahead or behind, a view of today's rows was empty.
- **Found by.** A reading of the code, by a model.
- **Cause.** Barriers had the leader's time alone.
- **Fix.** Each follower tells its time when it is admitted, and every second. If over half of all nodes agree on another time than the leader's, barriers have that (`node/coordinator/clocks.rs`).
- **Also checked.** The workers' steady clocks were at hand, but would have held `now()` back for an hour after a laptop's sleep. Readings without a question would look late after any pause of the leader. The confirmed time still has the leader's own clock as a vote. A tester found that one machine's two nodes won the vote while a third restarted, so nodes that are away count too.
- **What is left.** Of two nodes, neither can outvote the other if they differ from the start.
- **Cost.** A message each way, for each node and second.
- **Tests.** `test_a_leaders_wrong_clock_changes_no_view`.
