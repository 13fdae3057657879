# A write-ahead log for views' small changes

**Problem.** Under 900 views each commit wrote about 1,040 runs on each worker, most of a few rows. A run is packed, flushed, listed in a manifest, decoded and fetched by two
neighbours, and merged, which costs about the same whatever its size. [The profile](cost-of-an-epoch.md) put that at 45% of a small data epoch, and taking bundles apart at 7% more.

## Why a change had seemed to get dearer

`seamline bench --scenario steady --standing 900 --workers 2 --threads 2 --rows 5000000 --rate 25000`, one run each:

| | a data epoch, ms | commits a second | bytes a change | MB a commit | µs a change |
| --- | --: | --: | --: | --: | --: |
| `7216076e` | 277 | 0.89 | 476 | 13.4 | 38.4 |
| `b02f6ae4` | 184 | 1.17 | 536 | 11.5 | 32.0 |

A commit had got cheaper. But data epochs are spaced by their own length, so they came a third more often, and paid each view's fixed cost that much more often.
The rise in time did not show again.

## Options

| design | for | against |
| --- | --- | --- |
| Hash tables for hot state | saves lookups, a fifth of a change | It saves no run. Most keys are seen once, and it is cold after a failover. |
| One arrangement for a fused group, with a column for the view | moves, damage and reads need nothing new | Each row is still sorted, packed and merged at once. A view that is dropped or settled has to be cut out. |
| Records in the manifest's own object | no new case of damage | That object is stored twice, which by an estimate adds 90 bytes to a change. |
| A run that stands for one view's part of a bundle | readers need nothing new | Caches go by extents, and each view still has an entry in each manifest. |
| **A record as an ordinary run of one row, which manifests list with the arrangements that it names** | caches, checksums, holds, backups and second homes take it as it is | A read unpacks its view from up to eight records. A lost record needs a stand-in. |

The last was built, in two steps:

1. **Bundles** for arrangements that the epoch doesn't read, which are pending totals and the rows of filters, are stored as they come. The fold sorts eight commits' keys at once.
2. **Small blocks** of all other arrangements of views join the same record, and stay in memory as runs until the fold.

Three things needed care:

- **Overflow.** A view's totals may be pending only while no sum can overflow. Each view's part of a bundle now has the bit length of its largest sum in its header.
- **Atomicity.** An arrangement's runs and its logged rows lie under its one lock. So a flush that meets a fold halfway lists each arrangement right, and needs no lock on the log.
- **Damage.** Recovery goes on without a record that it can't read, and keeps listing it. The owner gives each of its arrangements a run that fails to read, and tries the record again at each fold. That gave wrong rows, and [has been replaced](lost-records.md).

## Measured

Incremental release builds of `b02f6ae4` and of each step, on four cores of a very crowded machine. Each figure is one run, and times vary by about a tenth between runs.
All runs of `seamline bench` were exact.

| | before | bundles | and blocks of up to 60 KiB | goal |
| --- | --: | --: | --: | --: |
| ms for a data epoch of 1,000 rows, on each of 6 workers, with its commit | 148, 161 | 108 | 113 | 60 |
| of those, in the threads of flushes, merges and second homes | 70, 77 | 42 | 32 | |
| in the epochs' threads | 71, 75 | 61 | 77 | |
| kB of manifest for it | 259, 263 | 104 | 41 | |
| µs a change, steady | 33.7 | 30.5 | 31.3 | 15 |
| bytes a change, steady | 543 | 464 | 512 | 400 |
| µs a change, `--variant diverse --rows 2000000` | 55.5 | | 54.3 | 35 |
| bytes a change there | 1,044 | | 1,096 | |
| µs a change, `--variant scattered --rows 2000000 --rate 5000` | 154 | | 123 | |
| bytes a change there | 3,158 | | 2,315 | |

The small epochs are the mean of 16, so they include two folds. The first figure of each pair ran beside the column for bundles, and the second when the machine was as crowded as for the last column.
With blocks of up to 60 KiB and 2M rows, `--variant sliding` kept its data epochs' length for 108 s (-0.5% from the second sixth to the last). No longer run was made.

**Blocks of up to 60 KiB saved runs, but cost bytes.** The likely cause is that they fill the log, which is then folded after fewer commits, and that adds a rewrite. So the limit is now 4 KiB.
That keeps the blocks of a small epoch, and leaves most of a large one's out. **It was not measured.**

## Reads, and damage

Release builds before and with the log, which differ in other work too. 400 views on two workers, one client, and one run of 16 or 20 commits each, on four cores:

| | before | with the log |
| --- | --: | --: |
| commits of 1,000 rows and no reads: ms of processor time for each | 111 | 91 |
| with a point read of every view at every commit | 545 | 692 |
| mean ms of that read, which is always the first to unpack its record | 1.10 | 1.53 |
| with a whole read of every view at every commit | 1,659 | 1,782 |
| mean ms of that read | 3.49 | 3.77 |
| commits of 20,000 distinct keys, and point reads of 20 views at each | 110 | 66 |
| mean ms of that read | 1.34 | 1.20 |

So the log loses only where most views are read at most commits.

- **What reads unpacked had no bound but the number of views.** A bundle has each key once, and each view's run has a copy, which the record kept. By the log's limits that could reach 44% of `--memory` under 900 views,
  and more under more. No run passed its memory: one of 900 views with keys of 768 bytes peaked at 472 of 512 MiB. A record now keeps 1/256 of the memory at most.
- **A record has one checksum.** After one flipped byte and a restart with empty caches, all 96 views of a test failed to read, where one did without the log. Putting the object back mended all.
  While the owner runs, it folds the record from its memory. A checksum for each bundle and block would narrow that, and was not built.

## Wrong guesses, and what is left

- **The log was to take a third off a small epoch and 15% off a change.** It took about 30% and under 10%. Folds sort and pack the same rows, only later.
- **Reads pay a little.** Unpacking the benchmark's own reads from records takes 0.8% of all processor time.
- **Both goals are still missed.** In a small epoch, 56% of the time is now in the epochs' threads:

| % of a small epoch | |
| --- | --: |
| the operators and output of the 117 views that keep state, each in tasks of its own | 17 |
| the epoch's own task, which is serial: accounts, tallies and decisions for each view | 9 |
| fused filters and sums, at about 10 µs for each view | 8 |
| links between workers | 11 |
| folds and merges, of which looking for due ones is 2 | 11 |
| second homes | 8 |

- **In the steady load, the threads that serve clients, peers and the leader take 10 µs** of the 15 that a change may cost. Lookups take 4 to 6 more, mostly in cache misses.
- The next step of the same kind is to fuse the later stages of distinct counts, top-Ns and minimums, so that views with one key look it up together.
