# One operator for many views

**Problem.** With 900 views a change cost 52 µs, against a goal of 20 and a roofline of 1.2. The views' flows took 26 of them: 9.2 for 90 broadcast joins, each with its own hash table
and its own pass over the rescanned rows, and 6.5 for 540 views of sums, each of which filtered, hashed, sorted, packed and merged by itself. Flushes and merges took 9.

## Options

Only the last was built.

| design | against it |
| --- | --- |
| One arrangement for a group, with columns for each view | It is sparse where keys are many, and a view that trails or is dropped would have to be cut out of it. |
| A task for each flow as before, with a shared memo of keys | It keeps every fixed cost of a flow, and a piece for each view and pair of workers. |
| Route raw rows with a mask of views, and add them up at the owner | A key with four values sends all of a table's changes to four workers. |
| **Fuse the computation and the message, and keep each view's own state** | Each view still stores its own runs. |

Nothing about fusion is stored, so recovery, moves, trailing and upgrades needed no change. An expression may meet rows that its view would have filtered out. If it fails there,
the fused output is dropped and all members run apart, so errors are counted by one piece of code.

## Measured

`seamline bench --workers 2 --threads 2 --memory 8GiB --rate 25000 --standing 900 --scenario steady --rows 5000000 --seconds 36`, in three runs on fresh seeds. All five builds ran side by side
on a quiet 32-core VM, with six cores each. Each row adds to the one above it. All runs were exact.

| standard views | µs a change | bytes a change | a data epoch, ms | commits a second | staleness, s |
| --- | --- | --- | --- | --- | --- |
| `9172febf` | 53, 51, 52 | 631, 752, 768 | 461, 346, 306 | 0.6 to 0.8 | 2.6, 2.2, 2.3 |
| fused flows and bundles | 51, 45, 44 | 961, 921, 964 | 186, 167, 163 | 1.2 | 1.4, 1.2, 1.3 |
| small groups in one pass, shared by an index's readers | 47, 42, 40 | 930, 959, 925 | 154, 151, 139 | 1.2 | 1.1, 1.1, 1.2 |
| a fan-in of eight where no epoch reads; fewer looks for dead bytes | 45, 40, 40 | 785, 824, 765 | 150, 144, 144 | 1.2 | 1.1, 1.1, 1.1 |
| the four changes below | 46, 39, 38 | 809, 831, 773 | 151, 138, 143 | 1.2 | 1.1, 1.1, 1.2 |

| `--variant diverse`, at 0.5 commits a second | µs a change | bytes a change |
| --- | --- | --- |
| `9172febf` | 102, 88, 92 | 1,506, 1,535, 1,495 |
| fused flows and bundles | 95, 82, 87 | 1,470, 1,535, 1,508 |
| small groups | 94, 82, 87 | 1,470, 1,522, 1,514 |
| the fan-in | 94, 82, 86 | 1,322, 1,319, 1,351 |
| the four changes below | 87, 74, 76 | 1,329, 1,354, 1,290 |

Those four were timed only together. Single runs on a crowded machine, with each family's own time, suggest how the gain divides:

| change | sign of its gain |
| --- | --- |
| runtime filters on strings, for rescans by a text key | the diverse small joins went from 27.7 µs to 17.1 |
| a cache of each top-N group's cut-off | the diverse top-Ns went from 14.9 µs to 13.7, which is within the noise. Ties in the first column were not pruned yet |
| a bundle's integers in as few bytes as they need | none |
| [ending rescans that have cost a backfill](rescans.md) | none at this size, where 30 views share each pass |

## Freshness against cost

Much of what is left is paid for each commit. `6b8f1b82` ran beside a build whose data epochs take a sixteenth of the time at most, in place of a quarter (`DATA_EPOCH_SPACING`):

| standard views | µs a change | bytes a change | commits a second | staleness, s |
| --- | --- | --- | --- | --- |
| a quarter | 39, 44, 36 | 757, 766, 749 | 1.2 | 1.20, 1.44, 1.25 |
| a sixteenth | 26, 30, 24 | 486, 555, 510 | 0.5 | 2.36, 2.41, 2.34 |

The quarter stays. The other saves time only on a cluster that has time to spare, and takes a second from what a fault may cost within the promise.

## Merges and top-Ns

At 50M rows, merges took a quarter of all time, and top-Ns an eighth. A log of each merge showed that a change is flushed as 200 bytes, and merged as 59 rows and 490 bytes: 27 rows of pending totals, and
25 of tables, indexes and views' state. Two builds then ran side by side on a crowded machine, with one worker, 25M rows and 12,500 changes a second. That is one run, and both were exact.

| threads | changes | µs before | after |
| --- | --- | --: | --: |
| epochs | A [truncated](truncation.md) top-N had neither cut-offs nor winners to prune by, so it looked every change up. A rescan tests three digits of a key in registers, before its bitmap. | 39.0 | 34.6 |
| merges | Labels are merged by their codes. Pending totals have no Bloom filters. An object's buffer is sized at once, where doubling took it to 32 MiB, which the allocator never keeps. | 16.8 | 14.3 |

They were not timed apart. The log also showed that two merges in five were needless: a negative count among pending totals was taken for a dead row, so they were merged at every flush.
That was 53 bytes a change.

| tried, and not kept | |
| --- | --- |
| Never purging freed memory, as only a third of the heap was in huge pages | 64.4 µs both ways. |
| `-C target-cpu=x86-64-v3`, in three quiet runs at 5M rows | 32.8, 32.4 and 31.6 µs, against 34.1, 34.1 and 33.0. Too little for a binary that older processors can't run. |
| Thin LTO on top of that | 32.6, 33.3 and 31.4 µs, and a tenth more time to build. |

## Wrong guesses, and what is left

- **Epochs took under half as long, and a change cost only a tenth less.** Data epochs are spaced by their own length, so they came twice as often. The gain went into freshness.
- **A cache of cut-offs was to be the large gain for top N.** But a busy group nearly always has one change that matters, and most others are seen once.
- **The fan-in saved bytes and little time.** A view whose groups are all busy merges them again at every eighth flush.
- Each view's totals are still packed, flushed and merged by themselves, which is about a quarter of all time. A shared log of a group's rows, expanded only when it is merged or read, would end most of that.
- At 50M rows, lookups and the unpacking after them take a quarter of the time, mostly in cache misses.
- Not fused: joins whose left side is a view's own sums, outer joins that are partitioned, and any flow with an expression that can fail before a filter or a join.
- Not measured: what the larger fan-in costs reads and recovery, and bundles among more than two workers. The two planted mistakes were not run.
