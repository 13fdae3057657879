# A serial number collided with a key of its own block

- **Showed as.** A block wrote the keys 1 to N by hand, and then a row with a `serial` key. It got `40001` until its retries had passed N.
- **Found by.** Not recorded.
- **Cause.** Numbers skipped the keys of committed rows and of their own statement. A block's earlier rows are neither, so only the epoch found the collision.
- **Fix.** A block notes the keys that it gives by hand, as runs of consecutive numbers, and its numbers skip those too.
- **Also checked.** `COPY`, `RETURNING`, and inserts that are still gathered with later ones. Keys that a savepoint has undone are still skipped, which leaves a gap.
  Beyond 65,536 runs in a column, further keys aren't noted, and a collision with one gives `40001` as before.
- **Cost.** Up to about 2 MiB for each such column in a block.
- **Tests.** `test_writes.py`: `test_a_serial_number_skips_the_keys_of_its_own_block`, `test_a_serial_number_skips_its_blocks_keys_however_they_were_written`.
