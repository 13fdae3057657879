# The shares of memory added up to more than the whole

- **Showed as.** Workers past their `--memory` under mixed loads of wide rows. No one run shows this cause alone.
- **Found by.** A reviewer of the design, a model.
- **Cause.** Unflushed runs and Kafka each had a quarter however full the node was, and each writer could pack a page of any size beside all others.
- **Fix.** [One budget](../one-budget.md) (`core/memory/budget.rs`).
- **Also checked.** Rows that travel between workers held up to twice the bytes that flow control counted, and are now trimmed (`store/batch/loose.rs`).
- **Cost.** On a full node, writers are pushed back at 3/32 of the memory, and Kafka's batches shrink to a quarter. Merges and shuffles of rows of over 1 MiB take turns.
- **Tests.** `what_all_may_hold_on_a_full_node_adds_up_to_the_whole_at_most`, which catches the planted mistake `allowance_ignores_a_full_node`.
