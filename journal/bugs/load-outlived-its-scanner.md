# `CREATE TABLE AS` left its staging table if its worker had no partitions, and died

- **Showed as.** After a `--backfill-only` worker was killed during its session's load, `big__2` stayed, with part of the rows.
- **Found by.** A tester of the promises.
- **Cause.** Only its session or a new generation dropped a staging table, and the death of such a worker starts none.
- **Fix.** The leader notes who has asked for each, and drops it when that link is lost. That [counts as a drop](only-a-bare-drop-got-through.md):
  at first it didn't, so nothing committed any more if the load had filled the store.
- **Cost.** Such a worker's load fails if it only loses its link to the leader, as a member's does. Behind a commit that is stuck, its end costs a recovery. On a full store, writes may wait
  20 s more, for as long as a lost worker's reads are protected.
- **Tests.** `test_failures.py`: `test_a_load_leaves_nothing_if_its_worker_dies_and_had_no_partitions`.
  `test_damage.py`: `test_a_load_that_has_filled_the_store_stops_no_commits_once_its_worker_has_died`.
