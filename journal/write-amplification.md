# Merging by depth, and by what lookups spend

**The problem.** [On 24 machines](day-on-24.md) a worker flushed 3.5 MB/s, the bucket took about 20 from it, and a second home fetched 25 to 28. Workers on slow hosts couldn't carry that.

## Where the bytes come from

Every manifest of a run was decoded, and each new run was laid to a cause by the runs that went with it. That misses runs which no manifest lists, and takes a few merges for flushes.
One run of the code before this change: `seamline bench --scenario steady --standing 900 --views speeding --check-one-copy --workers 1 --threads 4 --rows 5000000 --rate 25000 --seconds 180 --seed 1`.

| bytes for a change | first written | merged by size | merged whole | moved out of dead objects | mean layers |
| --- | --: | --: | --: | --: | --: |
| the three large tables | 27 | 81 | 0 | 1 | 9.7 |
| two shared indexes of the largest | 13 | 37 | 0 | 0 | 8.8 |
| 14 results with a minimum for each shipment | 16 | 13 | 30 | 4 | 9.0 |
| the state of 10 of those views | 12 | 29 | 3 | 2 | 8.5 |
| 400 views' pending totals, as folded | 54 | 10 | 13 | 4 | 4.4 |
| all other arrangements | 57 | 73 | 4 | 15 | |
| records of the write-ahead log | 95 | | | | |
| **in all, of 606** | **274** | **243** | **50** | **26** | |

So **no policy can halve the bytes** of such a run: 45% are written for the first time. No level stands out either. A table's row was rewritten once in each of three tiers within three minutes, and more tiers follow with time.

**A second home fetches more than a worker writes.** It follows half of each of two neighbours, but fetches whole segments. So a run of one segment, and each record, is fetched by both of a worker's second homes.
One segment of each run, and the records, are 409 of the 606 bytes. That predicts 1.7 times what is written, less the runs that are merged before anyone fetches them. The 24 machines had 1.3 to 1.4.

## Policies, in a model

Flushes of 4,000 to 23,000 rows, each varying by 30%, that cancel nothing. Each cell has the rewrites of a row, and then the mean number of layers; both are means of six streams of about that length.

| | 60 flushes | 600 | 6,000 |
| --- | --- | --- | --- |
| tiers with a fan-in of 4, and 8 from 2M rows, as before | 2.26, 4.8 | 3.82, 7.4 | 4.98, 10.7 |
| tiers of 8, as before where no epoch reads | 1.31, 7.0 | 2.53, 10.9 | 3.53, 14.7 |
| at most 10 layers, merging those with the least rows for the cube of their number | 1.32, 6.0 | 2.86, 7.3 | 5.33, 8.4 |
| when the sizes' entropy is that of 6 equal layers | 1.52, 5.1 | 2.76, 7.4 | 4.06, 9.8 |
| **at a depth of 2** | 1.61, 4.8 | 2.95, 7.4 | 4.12, 9.9 |
| at 3 | 1.42, 5.9 | 2.39, 9.2 | 3.35, 12.4 |
| **at 4** | 1.19, 7.1 | 2.05, 10.9 | 3.11, 14.9 |
| at 5 | 0.90, 7.7 | 1.78, 12.4 | 2.69, 16.9 |

Tiers waste a rewrite whenever one merge fills the next tier. With as many layers, the best of some forty settings rewrote 20 to 30% less, and that is all that a better order of merges gives.
Depth (`store/state/compaction/depth.rs`) is within 7% of entropy, needs no logarithm, and has a short proof of its bounds. A fixed number of layers does badly in a long run.

Any more has to be paid for in layers. So each run now counts what lookups spend on it (`store/trace/effort.rs`), and layers are merged at a depth of 2 if that has come to the merge's cost, and else at 4.
[Merges that lookups call for](compaction.md#why-epochs-grew-dearer) had lost once. That rule could only add merges to the tiers; this one at its most eager merges less than they did.

RESULTS
