# A standby that reached no node kept taking the lead

- **Showed as.** With a standby that had another secret, and commits 3.5 s apart, the lead went back and forth, and producers waited over 5 s.
- **Found by.** The audit of `ea64f08`.
- **Cause.** It took a log that stood still for 3 s, and a leader that it didn't hear, for a dead leader. It would never have heard any.
- **Fix.** If it reaches neither the leader nor any member, it also waits for the leader's pulse in the store to stop, or for 30 s without a commit.
- **Also checked.** A standby that reaches some node takes over as soon as before, and so does a coordinator that restarts under its old name.
- **Cost.** If all nodes are gone and come back at other addresses, a coordinator with a new name takes over 3 to 5 s later.
- **Tests.** `test_a_standby_that_reaches_no_node_leaves_the_leader_alone`.
