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

## Sixteen threads fall short

At `467e93a`, on 32 quiet cores, with `--standing 100 --producers 2` and 32 GiB in all, three runs each, alternately:

| | millions of changes a second | processor time of the whole run, s | the standing views' backfills, s |
| --- | --- | --- | --- |
| 8 workers of 2 threads | 3.48, 3.98, 4.27 | 434, 392, 416 | 3.2, 2.9, 3.0 |
| 1 worker of 16 | 1.92, 1.99, 2.01 | 268, 276 | 4.8, 4.8, 4.8 |

That is **50%**, where the aim is 85%, and threads are idle. It has not been profiled. The suspects are an inbox whose size doesn't follow the threads, so that
the one worker's epochs are an eighth as large; and the single tasks that find and append the pages of a flush and of the small merges.
