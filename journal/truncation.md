# Keeping only the best rows

**The problem.** A `min`, `max` or top N sorted and stored every row, so that the next would be at hand when a winner went. Of `peers/stateful.sql`, `top_bids` stored
78 MiB for a result of 385 bytes, and `extremes` 99 MiB for 384 KiB. Unpacking and comparing a row should take about 4 ns; they took 115 and 180.

Figures are from two workers of two threads, on a machine with three to six times as many runnable threads as cores. Times to ready moved by a factor of two
for code that had not changed, so these are the workers' core-seconds, without a live load. They were not taken alternately.

## Options

| | |
| --- | --- |
| each partition's best, and a rescan of that partition when one goes | Not built. It stores groups times partitions, and under retention rescans the table in every epoch. |
| one cut-off for all groups, from the planner's sample | Not built. Small groups cross it all the time, and each crossing is a rescan. |
| a cut-off for each group, from a first scan of a sample | Not built. It takes six stages, and stores the sample. |
| stop the view when a group runs out, and build it again | Not built. Deleting a dozen rows would make it stale for a whole backfill. |
| **each step keeps its own best, and leaves a fence** | Built in `5fe70c02`. Changes still just add, so trailing, moves and recovery need nothing new. |

A group that reaches its fence is refilled by a broadcast semi-join, in the same epoch. For a large group that would be the old backfill, only later. So a group
keeps a 64th of its rows, and a mark halfway has the view built again in the background, with all rows.

## What it gains

| core-seconds | before | after | stored, before | after |
| --- | --: | --: | --: | --: |
| `top_bids`, 16M rows | 1.8, 1.9 | 0.5, 0.7 | 78 MiB | 3.7 |
| `top_overall`, 18M | 4.0, 3.6, 3.6 | 1.1, 1.1, 0.9 | 110 MB | 5 |
| `extremes_overall`, 18M | 3.4, 3.8, 2.7 | 1.0, 1.1, 1.0 | 20 MB | 0.3 |
| `extremes` of bids, 50,000 skewed groups | 3.1, 2.7 | 2.1, 2.8 | 99 MiB | 31 |
| `extremes` of lines, 30,000 even groups | 14.6, 9.1, 6.2 | 9.4, 8.8, 8.8 | | 147 MiB |

`top_bids` is of the first truncator, which counted every row of every key. Counting one batch in eight, and selecting among ranks alone, gained nothing that we could measure.

**A wrong guess:** that a step has millions of rows. It ends when it holds a 64th of the memory, which three truncators do at 16 rows of each even group, so they kept 40%.
Since `e96da37d` the choice allows for that. That last rule was not timed, and the bids' `extremes` is near its edge. Cut-offs that outlive a step would mend the cause.

## What it costs later

`peers/run winners --cores 4` deletes 400,000 bids at random, as many from the top, whole small groups, and a million from the top at once. With all rows stored, the
worst staleness was 1.00, 1.21, 0.99 and 2.10 s, and the workers took 5.1, 7.8, 2.0 and 5.2 core-seconds. With truncation it is 1.00, 1.12, 0.97 and **4.58 s,** and 6.0, 15.2, 1.5 and 23.9 core-seconds.
The last attack passes the halfway mark and the fence before the rebuild gets any time, so three epochs sort all rows. That work grows with the table, and **is not mended.**
Keeping a larger share would only make it rarer; a refill that stops at a second, deeper fence would bound it. `tests/views/test_truncation.py` checks such deletions for exactness only.

## What the tests found

- A join matches no NULL, so a group with a NULL in its key was never refilled. The model test found that on its first seed. Such groups now keep all rows.
- A view that took over its shadow kept its own list of truncations, and so was built once more, unreadably.
- The search for a key's first live row assumes that no weight is negative, which is false beyond a fence. Reading it showed that; fences now outweigh what they stand for.

## Retention deletes just the winners

`seamline bench --variant sliding` has twelve views of `min(id)`, and deletes the oldest rows. With 5M rows and 12,500 changes a second for each thread, their reserves lasted ten seconds. Each epoch then rescanned the table for
each view, as its salts ran out one after another, and ten views trailed for 70 s. The rebuilds were due after five seconds, but had to wait behind that.

A reserve that outlasts twelve rebuilds would have been an eighteenth of the rows, by calculation, and no fixed share is enough for every rate. So a minimum of a time, or of the relation's key, is no longer truncated.
That costs such a view the gain above. The same seed then reached 2.62 s in place of 69.74, and nothing trailed; each is one run, and the machine was less crowded for the second.
A queue by any other order met the same fault, until [rebuilds stopped waiting](bugs/shadow-waited-behind-its-own-view.md).
