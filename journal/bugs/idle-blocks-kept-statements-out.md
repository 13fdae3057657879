# Idle blocks kept all other large statements out

- **Showed as.** After two blocks had inserted 70 MB and gone idle, any statement with a long text or many rows waited for a minute, and got `53200`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Large statements take turns, and a turn lasted for as long as its client liked.
- **Fix.** A turn is a lease of 10 s (`core/memory/queue.rs`). After that the next goes on, and the ledger bounds both.
- **Also checked.** A `COPY` whose client stops sending did the same, and so did a block's own earlier rows to its next large statement. A stream loses its turn after 5 s, as before.
- **Cost.** Large statements that are slower than that may overlap, and the largest may then get `53200`.
- **Tests.** `test_idle_blocks_dont_keep_other_statements_out`, `test_a_copy_that_has_stalled_keeps_no_other_out`.
