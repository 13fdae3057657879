# Nodes stay with one slow member of etcd

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** With three members, and the first one's answers held for 0.8 s a piece, an `INSERT` and a read of its view took 4.3 to 7.8 s. With the third one slow, all stayed under 5 s.
- **Likely cause,** from reading. `call` in `store/src/log/etcd.rs` moves its preferred member only on an error, or after 2 s.
- **Open.** No fix has been tried. A proposal: hedge reads, or move on after a slow answer.
- **Tests.** `test_nodes_turn_from_a_slow_member_of_etcd`, expected to fail.
