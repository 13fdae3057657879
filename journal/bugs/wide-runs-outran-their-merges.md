# Runs of wide rows came faster than they were merged

- **Showed as.** A stream of 1 MiB rows with one key took a worker of 64 MiB to 90 to 183 MiB, and each epoch was slower than the last.
- **Found by.** The test below, which failed in nearly every run at a raised priority, and seldom otherwise. `dc78ed2b` passed.
- **Cause.** Inferred from the steady growth, not from a count of runs. A merge and a lookup each hold a row of every run, so each run that waits makes both dearer. Nothing made writers wait for merges,
  and the [executor](../executor.md) gives merges less of a busy core than their own threads had.
- **Tried.** Small merges with the weight of flushes. The peak fell only to about 105 MiB.
- **Fix.** What the runs behind a small merge need counts toward the memory that makes writers wait. The peak is 60 MiB, and the test takes 16 s in place of 40.
- **Left.** An epoch that begins with nothing unflushed reports no congestion, so a writer that waits for each commit is not held back.
- **Tests.** `test_a_producer_is_pushed_back_whichever_worker_its_rows_go_to`.
