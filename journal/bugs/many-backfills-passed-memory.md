# Many backfills took a worker to twice its memory

- **Showed as.** 120 new views took a worker with `--memory 128MiB` to between 213 and 276 MiB.
- **Found by.** A tester of views' progress, a model, at `586a21a3`.
- **Cause.** There were two. Each scanned partition had an entry of its own in its flow's scan positions, as their counts of rows differed, and a flow keeps up to three copies.
  With that mended the floor stayed near 115 MiB, but each data epoch added about 60. Its waves allowed a flow 256 KiB, and nothing for the blocks that it fetches.
- **Fix.** The counts are kept apart (`dataflow/backfill/positions`). On a node that is short of memory, a wave counts each flow's lookups (`dataflow/runtime/round`).
- **Also checked.** Our first guess was to queue backfills. But a client that kept to 16 at once still brought the worker to 179 MiB, and a queue would have small views wait for large ones.
- **Cost.** With under a quarter of its memory free, a worker runs fewer flows at once, and fewer of them share lookups.
- **Tests.** `partitions_that_are_alike_share_a_range_and_each_keeps_its_own_position`; with `LONG_DRILLS`, `test_many_backfills_at_once_stay_within_memory`.
