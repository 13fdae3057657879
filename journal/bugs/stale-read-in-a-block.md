# With `allow_stale_reads`, a `READ ONLY` block read two epochs

- **Showed as.** In one block, a table was read at the block's epoch, and a view that trailed at an older one.
- **Found by.** A tester of the promises, in the code; the test confirmed it.
- **Cause.** The setting chose the view's last whole result without regard to the transaction.
- **Fix.** In a transaction that reads one epoch, the setting has no effect. To move the whole block to the older epoch would need all relations to be kept for as long as a view trails.
- **Cost.** Such a block waits for the view, or computes it, as it would without the setting.
- **Tests.** `test_a_block_reads_one_epoch_although_stale_reads_are_allowed`.
