# A recovery hid a shared `DEFERRABLE` key

- **Showed as.** One transaction inserted `(1, 'new')` and deleted `(1, 'old')`. With a restart between the two events, the table was readable and empty.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The keys that a transaction has inserted were only in memory, and were also forgotten after 65,536 of them.
- **Fix.** The committed history has the time of the last transaction with an insertion. Once any of its keys are forgotten, each of its deletions is compared with the stored row.
- **Cost.** A lookup for each such deletion. One whose stored row is already wrong, as after `ADD COLUMN ... DEFAULT` upstream, leaves a reject.
- **Tests.** `test_a_shared_deferrable_key_is_noticed_across_a_recovery`.
