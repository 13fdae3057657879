# The benchmark found wrong rows in right views after it went on from kept tables

- **Showed as.** `exact=false` in two of nine drills that restart each worker in turn under load, once at `0a942d44`. Both times the cluster was full. The drill
  then runs `seamline bench --keep` again at a light load, to check the views. It gives the same verdict if `current_epoch()` goes back, and its logs were not kept.
- **Found by.** That drill.
- **Cause.** The benchmark's oracle. The file of `--keep` held the count of *acknowledged* changes, once a second, and more commit after that. The next run sent
  the changes again from that count, and took the tables to hold only what it had sent. That is true only once it has overtaken the earlier run. A cluster that is
  behind has many unacknowledged changes, and a light load overtakes them slowly.
- **Fix.** The file is a write-ahead log of the changes that each offset stands for (`tools/bench/src/kept.rs`). The next run goes on from the cluster's offsets, so the
  oracle is right from its first epoch. It fails if those offsets are below what the log has as acknowledged, or above what was sent.
- **Also checked.** Another `--seed`, `--rows` or `--variant` misled the oracle in the same way. The file now names its flags, and others are refused. So is a file in the
  old format, which can't tell what the tables hold. Runs without `--keep` begin with empty tables, and were not affected.
- **Cost.** With `--keep`, a line of about 20 bytes for each batch: some 10 MB an hour.
- **Tests.** `test_a_slow_run_is_exact_after_a_fast_one_whose_last_changes_were_never_acknowledged`, which fails at `0a942d44` with one worker and no restart;
  `test_a_run_on_kept_tables_refuses_another_seed_and_notices_lost_rows`; `a_cluster_must_have_all_that_was_acknowledged_and_nothing_that_was_never_sent`.

## The evidence

The drill was repeated at `0a942d44`, with 4 workers on 6 busy cores, 2,000,000 rows, 200 standing views and 147,511 changes a second. It failed at the first try.

| after | changes to `bids` in the file | in the table, by its highest key | verdict |
| --- | --- | --- | --- |
| the first run, whose view was refused | 5,397,796 | 5,553,790 | none |
| the second, at 20,000 changes a second | 5,485,696 | 5,553,790 | wrong rows in all 8 views, in which `VERIFY` found none |
| a third, long enough to overtake the first | | | all 8 exact |

The other guess was that a worker which drains, or has just started, answers from an older commit. Each snapshot comes from a read of the log that began after
the statement did (`node/worker/snapshots.rs`), and no way around that was found. The epoch did not go back in that drill. Nor did it in 1,013,264 reads by nine clients
on three workers, over 243 restarts and 17,228 epochs, each compared with the highest epoch that any client had seen before it began (`0a942d44`, with the log in a folder).

Four more drills of that size, on crowded cores, had their first run killed as the restart ended, so that the second had to judge. The oracle of `0a942d44` gave `exact=false` in both of its drills.
The present one, on the present engine, gave `exact=true` in both of its own, one of which had been 72 s stale. Five rolling restarts that [one run judged](../disturbances.md) were exact too.

**Proven:** this mistake gives that verdict in that drill, on views that are right. **Not proven:** that it was the cause in the two original runs, whose logs are gone.

## Other fixes that were considered

None was built.

| option | why not |
| --- | --- |
| Write the count more often, or at exit | Batches commit after the benchmark has gone. |
| Note an upper bound too, and check only once it is passed | Sending committed changes again would repair rows that the engine had lost. |
| Take the count from the tables' highest keys | The oracle would trust the rows that it judges, and some variants add no keys. |
| Log batches as they fall due, not as they are sent | The next run would inherit the whole backlog of an overloaded one. |
