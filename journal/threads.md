# One worker, many threads

## The problem

A worker ran each flow as a task, but dealt all writes on one thread, and resolved each table's, updated each flow and merged each
arrangement's pieces on one. With a few busy tables the other threads waited.

## The design

Writes, operators and merges each treat a partition by itself, so a range of partitions can be a task (`dataflow/shard.rs`). Nothing is locked or
shared, and no operator changed.

- **Work is cut by its share of the phase,** so that a phase has about two tasks for each thread. With 900 views no flow is cut. Cutting all of
  them would multiply the fixed cost of a flow by the threads, which is what makes many small workers dearer than a few large ones.
- **Shards' results are joined again before flows read them.** They are in order, so that is one copy. Otherwise each of 900 flows would pay
  its fixed cost for every shard of the table's changes.
- **Flows and merges are cut where their rows are,** and writes evenly, as a table's keys are hashed. One hot key is still one task.

Considered, and not built: several workers in one process. That would be no faster than several processes, and would keep their costs.

## Found

The changes a second that `seamline bench --rows 20000000 --scenario heavy-load --views speeding` reports, in millions. Single runs on quiet machines of 8 cores.
The commit clock changed after the first row, so compare only along a row.

| `--standing 30` | 1 worker of 6 threads | 3 of 2 | 6 of 1 |
| --- | --: | --: | --: |
| before | 1.85 | 3.08 | 2.80 |
| with shards | 3.87, and 3.57 under a profiler | 4.13 | 4.39 |
| and the paged layout, three runs | 3.53, 3.69, 3.80 | 3.47, 3.68, 3.59 | 3.79, 3.66, 3.95 |

With `--standing 1`, one worker carried 5.15 against 5.85 for three before, and 5.73 against 5.51 after.

## Sixteen threads

One worker of 16 threads at first carried half of what 8 workers of 2 did, with threads idle. Timing each phase of an epoch showed three causes, none of them a lock.

- **Its epochs were an eighth as large,** as the inbox didn't follow the threads. It is now 8 MiB for each.
- **Flows were cut by their rows.** A change costs a join or a top-N a hundred times what it costs a filter, so among 100 views no flow was cut, and the dearest
  was a round's tail. Flows are now weighed by the time that each has taken for a change, and the longest start first.
- **One task stored a whole shipment.** It found each page among all the shipment's pieces, and appended it, so its work grew with the square of the worker's size. A shipment
  is now stored in shards, as one layer, and holds more on a larger worker.

On 32 quiet cores, with 32 GiB in all and `--check-one-copy`, three runs each, alternately:

| | 8 workers of 2 threads | 1 worker of 16 |
| --- | --- | --- |
| millions of changes a second (`--rows 20000000 --scenario heavy-load --views speeding --standing 100 --producers 2`), at `467e93a` | 3.48, 3.98, 4.27 | 1.92, 1.99, 2.01 |
| the same, with the first two changes | 3.17, 3.55, 3.53 | **4.30, 4.84, 3.99** |
| the eight new views, s (`--rows 100000000`), with the first two | 2.95, 2.99, 3.09 | 4.92, 4.80, 5.78 |
| the same at 200M rows, with all three, on a noisier host | 8.52, 8.28, 8.90 | **7.02, 9.26, 8.87** |
| most staleness in those last runs, s | 1.9, 1.9, 1.9 | 3.0, 3.0, 3.1 |

So the large worker now carries 122% in maintenance and 96% in backfills, by the medians. It is a second staler during backfills, which we have not profiled.
