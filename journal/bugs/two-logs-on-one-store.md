# Two clusters on one store deleted each other's objects

- **Showed as.** Two coordinators with different logs both founded a cluster in one store, and both committed. A leader that slept while a copy of its log got another went on to acknowledge a row that the other never had.
- **Found by.** A reading of the code, by a model. Both forms then showed on real processes.
- **Cause.** A leader looked only for the copy of its own last entry, and so vouched for itself. Only a log that was two entries behind was refused.
- **Fix.** [The store decides between logs](../two-logs.md) (`store/log/forks.rs`).
- **Also checked.** Rivals in one log, a log that has lost one entry, and rebuilds, in the simulation and in `test_lost_log.py`.
- **Cost.** Two more `HEAD`s for each commit, beside those that it made anyway. Three more listings of `commits/` for each change of leader.
- **Tests.** `test_two_logs.py`.
