# A transaction that read any but the first table of a slot starved

- **Showed as.** A serializable string that read a row of a followed table got `40001` for as long as that row kept changing. With the slot's first table it committed.
- **Found by.** A developer, a model, reading the inbox's users.
- **Cause.** Streams pause for a starving transaction, but a batch was taken to be for the table of its first offset. A slot's batch has one for each table.
  By the code, a batch could also overtake a paused one of its connector: if it had no offsets, or if its first table had just caught up with the log.
- **Fix.** A batch waits if any of its tables is paused, or if an earlier one of its origin waits (`node/worker/inbox.rs`). All connectors are one origin.
- **A first try lost rows.** It let other tables' batches pass, but held those without offsets, which may be anybody's. So a first copy's offsets overtook its rows: 3 of 25 tables kept deleted rows, and a kill lost a whole copy.
  A tester of the fix, a model, found that before it was released.
- **Also checked.** That batches which no longer fit their quota stay for one more epoch. No user of the inbox takes a definition's epoch to have all batches: such an epoch need not be a data epoch at all.
  Connectors wait for their last batch, a batch whose binding has failed goes into the commit with the change, and `next_offset` waits for what was admitted.
  Four Flight floods of changing cost, under `ALTER TABLE`, renames, fencing and a kill, lost and doubled no row. A tester's run of them had timed out in a read of their view, which trailed by millions of costly rows.
- **Cost.** All tables of a slot wait with a paused one, for 1.5 s at most. So do the later batches of all connectors on that worker.
- **Tests.** `test_a_serializable_string_reads_any_table_of_a_slot_that_keeps_changing`, `test_a_first_copy_is_whole_beside_a_paused_table`, `no_batch_of_a_connector_overtakes_one_that_is_paused`.
