# In a flood, a pause or a `DROP` waited for two data epochs

- **Showed as.** Answers after up to 5.8 s in `seamline bench --scenario jam`.
- **Found by.** That benchmark; this cause, by reading.
- **Cause.** If the running epoch was one that commits, the flood's next began during its upload. The statement's commit came only after that one.
- **Fix.** The next data epoch waits for that commit, for at most as long as the last one took (`control/leader/cadence.rs`).
- **Cost.** A flood pauses for one upload at each such statement. The statement still waits for the running epoch, so a slow machine can miss the 2 s.
- **Tests.** `an_expedited_commit_goes_ahead_of_a_floods_next_data_epoch_unless_an_upload_takes_long`.
