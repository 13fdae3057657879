# A cold epoch was charged to views and to quotas

- **Found by.** A model that reviewed the code, looking for the cause of views that trailed after partitions had moved.
- **Showed as.** After a failover, a join or a drain, some views trailed, and the backlog was worked off slowly.
- **Cause.** A new owner's first reads counted as its views' processor time and waits. A clock excused only one of the budget's three tests, for a generation's first seconds.
  All workers learnt their rows' cost from that epoch, with their waits for the cold peer, so quotas fell just when there was a backlog.
- **Fix.** The store knows a lookup's first read of each part that another process has written. That read runs as a task of its own. Frames carry the time of such reads.
  The budget's clock stands still for it, and an epoch of which it is over an eighth teaches no cost. Members that gain partitions load young runs and indexes into memory first, as newcomers did.
- **Also checked.** To excuse every epoch with any first read would freeze the quotas for hours over a large table.
  We first excused scans too. A tester, which was a model, then stopped all commits for 40 s with one change to a broadcast join on empty caches, against 12 to 21 s before. So scans count as they did.
- **Cost.** A view that scans partitions which have moved can still trail for that. The record of first reads takes a bit for each KiB of inherited objects.
- **Tests.** `crates/dataflow/tests/engine/moves.rs`, and `a_late_epoch_stops_no_view_for_what_a_cold_cache_costs_it`.
