# Merging by depth, and by what lookups spend

**This policy is not in the code.** It is kept in commit `c91d4584`, to which the paths and "now" below refer. [Why it was left out](#why-it-was-left-out) is at the end.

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

## Measured

Release builds on a very crowded machine, one run each, all exact. All are `seamline bench --scenario steady --views speeding --check-one-copy --workers 1 --threads 4 --seed 1`.
The first two pairs ran side by side. The third ran half an hour apart, with 0.86 and 0.83 commits a second. The new build read its depths and its price from the environment, and was otherwise this code.

| before, and after | bytes a change | of those, merged or moved | µs a change | layers of the large arrangements | kB of manifest for 1,000 changes |
| --- | --- | --- | --- | --- | --- |
| `--standing 200 --rows 2000000 --rate 10000 --seconds 240` | 348, 251 | 191, 128 | 23.1, 22.2 | 9.8, 11.4 | 2.6, 2.6 |
| `--variant scattered --standing 30 --memory 512MiB --rows 5000000 --rate 3000 --seconds 150` | 732, 620 | 509, 441 | 89.9, 88.2 | 8.8, 10.5 | 7.3, 6.6 |
| `--standing 900 --rows 5000000 --rate 25000 --seconds 180` | 602, 551 | 313, 273 | 23.6, 23.0 | 9.1, 8.7 | 3.9, 3.7 |

The first column is the benchmark's own. The second is from the manifests, and misses runs that were merged again before a commit listed them, which tiers do often.

**The goal of half the bytes is missed, and under 900 views the gain is only 8%.** There the large arrangements have fewer layers than before, so lookups seem to have paid for a depth of 2.
A run this short also depends on whether one merge of a whole table falls into it: that is 26 bytes of the new figure, and 12 of the old.

- **Lookups.** Searching blocks took 170 samples before and after in the first pair, 33 and 34 in the second, and 830 and 781 in the third.
- **Dead rows.** Under 900 views the manifests named 793 MB on average before, and 874 after; and 7,000 layers, against 8,000. In the other pairs the bytes were the same within 1%.
- **Scans were not measured.** The one new view took 0.68 s before and 0.32 after in the first pair, 0.34 and 0.33 in the second, and 0.11 and 5.1 in the third. That is mostly the machine's load, but the last wants a quiet run.
- **Lazier still gained nothing.** In the first pair's setting, a greatest depth of 6, twice the price, and results with up to half of their rows dead gave 248 bytes for 14.8 layers.
- The two parts, depth and counted lookups, were timed only together. The model has each one's gain.

## Not built

| | why |
| --- | --- |
| moving segments whose keys don't overlap | Runs are sorted by partition first, so a segment of a young run spans most of a worker's keys, even if ids only rise. |
| second homes that skip young runs | Those are what the first epoch after a failover searches most. |
| storing the halves for the two second homes apart | It could save the 30 to 40% that is fetched twice, but doubles the segments of small runs, and needs records cut by partition. **This is the next thing to try.** |

Beyond that, the first writes stand in the way: 180 bytes of runs and 95 of records. Views' small changes are stored twice, in a record and in its fold.

## Why it was left out

Two tests of `crates/node/tests/cluster/load.rs` fail with it, in every run. Both use the virtual clock, on which merges cost no time. But a scan's pages end where the runs let them, so other runs shift every later step.
To tell chance from cause, both tests were run on `07a81d63` with and without the policy, with their debug logs, and then with a constant added to every row, which only deals the rows out differently.

| added, in 10¹² | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a team's cores, of under 0.8 allowed: tiers | 0.80 | **0.88** | 0.80 | 0.80 | 0.76 | 0.80 | 0.80 |
| depth | **0.84** | **0.88** | 0.80 | 0.80 | 0.76 | 0.80 | **0.84** |
| % of load admitted, of 55 to 85 allowed: tiers | 70 | 70 | 70 | 70 | **45** | 70 | 70 |
| depth | **45** | **45** | **45** | **undecided** | 70 | **45** | 70 |

Failures are in bold. Each 0.80 is just below it. *Undecided* means that a view was neither ready nor refused after 300 s.

- **`a_teams_views_at_twice_their_limit_leave_another_teams_fresh_whichever_are_older`: the policy is not the cause.** A trailing view's step is paid for in advance as half a second. But its steps grow with its backlog,
  here from 0.6 s to the 5 s at which a page is abandoned, and the owner pays the rest only afterwards. Both builds ran the same first 26 steps. With depth a 27th, of 5 s, ended within the 120 s that are measured, which is the 0.04 cores.
  The cure is to size a step of catching up by what the last one cost.
- **`of_more_views_than_fit_some_are_refused_and_no_ready_one_is_late`: the policy may be.** The second view of 25% fits only just. On the busier worker the others take 1,040 ms of 2,000 and it takes 580, which is 81%.
  With tiers it entered by its first trial, in which it took as long as its twin. With depth it took a third longer than its twin in that trial, and was then kept out by its second.
  Why its first trial was dearer was not found. Tiers fail too, but in one case of seven, against five.

So admitting fewer views could be a real price, for 8% fewer bytes under 900 views. The tests were left as they are, and no depth was sought that happens to pass them.
