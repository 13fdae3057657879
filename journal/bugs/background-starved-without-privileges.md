# Beside other programs, a worker without privileges never finished a backfill

- **Showed as.** With a busy program on its core, a view over a million rows was not ready in 20 s. The worker only logged a warning.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** Background threads run as `SCHED_IDLE`, and no thread may leave that class without `CAP_SYS_NICE` or a raised `RLIMIT_NICE`.
- **Fix.** Where they can't be raised, their tasks move to *stand-ins*, threads that were never lowered (`store/pool.rs`, `seamline/node/priority.rs`).
  They move back once the stand-ins no longer wait for a core, or epochs need the threads. A merely nice background lost, as it
  [slows the epochs](../near-capacity.md) on every machine.
- **Also checked.** Steps, shipments, the searches of edits, merges of unfinished views, second homes and long reads all move. Large merges
  have their fuel. A task moves between two polls, and one poll can take a minute there, so steps and the storing of their output start again instead.
  The page that a search or a long read has in hand when the crowding begins still ends slowly.
- **Cost.** More threads, once they have been needed. While they stand in, backfills compete with the epochs, as raised threads do.
- **Tests.** `test_a_backfill_competes_with_other_programs_without_privileges_too`, `running_work_moves_to_the_stand_in_and_back`.
