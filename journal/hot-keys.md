# One hot key

## The problem

`seamline bench --variant hot-key` was only a fifth slower than the standard run, as its hot rows mostly add up. So we wrote views in which they don't, over the
same tables, where one carrier has a third of 80M bids. With 4 workers of 2 threads on a VM of 8 cores, the number of busy threads showed two tails:

- **Scanning.** A partition is in one step at a time. A join on the hot key ran on one thread for half of its time.
- **Storing.** A `max` by four states keeps every row, and two of the keys fell to one worker.

## Scanning in parts

Several positions in one partition would have changed the backfill's rule, and the manifest. Instead one *step* is cut into parts (`dataflow/runtime/split`), which
run at once on up to 16 threads of this worker and the next ones, and whose results are joined into one. To everything else it is one step. The cuts are the
bounds of segments, so finding them reads nothing. A part that stops short wastes the later ones, so their size follows from what the last step cost.

## Salting

The rows of a hot key get one of 128 salts, and only each salt's best meet (`dataflow/graph/skew`). An overall `max` or `LIMIT` was already [done so](everyday-views.md).

- Salting all keys would leave the second phase with 128 times the best rows of each. So a sample names the hot ones.
- A salted arrangement is no index, and can't be shared. With a bound of one worker's share, nearly every view by carrier would be private on 120 workers, and the store would grow
  with each. So a key must have a fifth of the rows, and only the first view that wants an order is salted.

**Salting is not timed.** Tests show that it is chosen and exact. But under the benchmark's load it was not chosen for either view below. Where a table has
deleted rows, a sample adds up those that agree in its columns, and we had asked only for the key's. It now has the ordered columns too; that was not run under the load.

| seconds | before | with parts |
| --- | --- | --- |
| a join on the hot carrier, from an index | 1.54, 1.89 | 0.95, 1.04 |
| `lag` over the hot lane | 1.21, 1.47 | 1.49, 1.10 |
| the top 3 by carrier, not salted | 2.10, 2.06 | 2.85, 2.14 |
| `max` by four states, not salted | 2.91, 4.77 | 2.45 to 3.98 |

## What was left

Joins, shared indexes and keys that turn hot later were not salted, which [120 workers](day-on-120.md) could not afford. [Salted indexes](salted-indexes.md) replaced the private copies.
A window's hot key is still stored by one worker, and one without a bounded reach is computed on one thread.
