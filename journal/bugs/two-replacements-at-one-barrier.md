# A view that was replaced at the same barrier as one that it read kept that one's old rows

- **Showed as.** Wrong rows for good, with no error. `y` reads `w`, which reads `v`. Both `y` and `v` are replaced, and one commit has both replacements and the readers' shadows whole.
- **Found by.** Not recorded.
- **Cause.** The readers that are [swapped in with a replacement](../shadows.md) are exempt from its difference, as their shadows have the new rows already. A worker granted that by a view's id.
  But the same barrier went on to give `y` the state of its own replacement, which was built on the old rows.
- **Fix.** A view whose rows the barrier changes once more is not exempt, and so catches up (`runtime/evolve`).
- **Also checked.** In the other order, the swap of `y` drops its shadow, so `v` waits for a new one. A truncation, a load, another swap or a take-over at that barrier counts as of its own epoch,
  which all of these views have yet to see.
- **Cost.** None.
- **Tests.** `a_reader_that_is_replaced_at_the_same_barrier_as_what_it_reads_sees_that_change`.
