# Second homes follow only what has changed

**The problem.** With 900 views, following its two neighbours took a worker 25 to 39% of a data epoch. At each commit it replayed each neighbour's whole
chain of manifest deltas, sorted all runs by size, and asked the disk cache about every segment, under its lock.

**Wrong guess: the walk is most of that.** Here is a profile of `7216076e` with four workers, 900 views and epochs of 1,000 rows for each. It is one run, on a crowded machine.

| threads | share of the workers' samples | what they do |
| --- | --: | --- |
| `scan-io` | 41%, over half of it in switching threads | the background's reads of the bucket, and its writes to the disk cache |
| `epochs` | 32% | |
| `backfills` | 6% | the walk |

A commit has about 1,000 small runs, and the fetcher wrote each by itself: a call to the blocking pool, and an `open`, a `pwrite` and a `close`. So there are three changes.

| change | before | after |
| --- | --- | --- |
| A delta keeps the traces that it makes, and manifests share those that are unchanged (`store/trace/manifest/read.rs`) | every delta of the chain is applied, and every trace rebuilt | the new delta, and the traces that it changes |
| The wanted segments are kept up to date from the runs that differ (`store/storage/wanted.rs`) | every segment is sorted and checked | the new ones |
| A request's segments are written together (`store/storage/fetcher.rs`) | a write for each segment: 1,000 in the test | one for each request: 20 |

The tests count that work. With 900 views on six workers, a data epoch of 1,000 rows for each cost a worker 262, 250 and 276 ms of processor time in `7216076e`, and 165, 151 and 151 in `1fd737c8`, in turn on a quiet machine.
That commit has [other changes](cost-of-format-31.md) too, so not all of the gain need be this one's. The goal is 60. A commit still costs a comparison of pointers for each arrangement, and a visit to each wanted object, to keep it hot.

## Why the cache is as warm as before

- **Missed commits and new generations** need no case of their own. Two manifests are compared by the addresses of their traces and runs. If they share none, all is replaced.
- **Evictions** take whole objects, each with the token that spares it. An object whose token has changed has all its segments checked again.
- **A segment that is only in memory** is never taken as confirmed, as the memory cache doesn't say what it evicts.

A test compares the result with a fresh walk after each of some 300 commits, amid evictions, sweeps, and changes of partitions and of room.

**Not chosen:** reading the deltas' edits in the prefetcher. A chain is rewritten whenever it is shortened, so that needs a second replay, with a way to undo.
A failover would also have lost the manifest that following leaves in memory.
