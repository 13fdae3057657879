# Small kernels in the upkeep of 900 views

**Problem.** Under 900 views a change costs 27 µs against a goal of 15, and 57 with `--variant diverse` against 35. [An earlier profile](cost-of-an-epoch.md) was flat.
This entry looks for what local changes can still remove. **They remove a few percent, and both goals are still missed.**

## Where the time goes

`perf` with call stacks, on `07a81d63`: 28 s of `seamline bench --scenario steady --standing 900 --views speeding --check-one-copy --workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000`.
Each column is one run on a very crowded machine, where the diverse run fell 20 s behind. The rows overlap.

| % of all samples | plain | diverse |
| --- | --: | --: |
| the threads for clients, queries and peers | 27.5 | 12.4 |
| finding keys in runs | 11.4 | 10.9 |
| fused filters, keys and sums | 7.7 | 18.6 |
| expressions, in all flows | 2.3 | 9.6 |
| packing blocks | 4.0 | 7.5 |
| building [local indexes](local-indexes.md) | 3.6 | 5.3 |
| clearing new pages, in the kernel | 3.7 | 4.6 |
| sorting | 2.7 | 5.1 |

## What was changed

Each kernel was timed by itself, in a program that was compiled from the old files and from the new. The figures are the thread's processor time for a row, in batches of 4,096: the median of five runs in turn, and their range.
One text in ten is NULL, but for the two rows that say otherwise. The last column is the old kernel's share of the diverse run.

| change | case | ns before | after | % |
| --- | --- | --- | --- | --: |
| A cast of a small `numeric` to an integer or a decimal no longer writes it in its stored form and reads it back (`sql/scalar/small_numerics`) | a computed value, as an `int` | 101 (93 to 105) | 6.8 (6.1 to 8.0) | 2.8 with the next |
| A small `numeric` is written without a big integer | a computed column | 46 (43 to 46) | 17 (17 to 18) | |
| `IN` with a few texts reads each row's last eight bytes once, and compares those as integers (`sql/scalar/compare`) | three ids of 16 bytes | 9.9 (6.2 to 10.5) | 3.5 (3.3 to 3.6) | 1.7 |
| | two labels, which 36% match | 9.0 (6.4 to 9.7) | 6.8 (6.2 to 7.0) | |
| Strings with NULLs, and numerics, are read a word at a time from their array's buffer, as other strings were (`store/order/column`) | numbering short labels | 22 (20 to 24) | 12 (11 to 13) | 2.4 |
| | ids of 16 bytes | 17.5 (15.9 to 18.0) | 14.6 (13.8 to 15.5) | |
| | numerics | 17.3 (14.9 to 19.0) | 14.3 (13.3 to 14.8) | |
| | ids without NULLs, as a control | 14.0 (9.0 to 14.4) | 13.4 (12.5 to 13.7) | |
| Fused flows and bundles gather strings with `core/take`, and not with Arrow's kernel | labels | 9.1 (6.6 to 9.6) | 4.9 (4.7 to 5.3) | 0.5 |
| | ids | 7.1 (4.5 to 7.7) | 5.1 (5.0 to 5.5) | |
| A block's buffer gets an eighth more room than its strings take, so it isn't doubled and shrunk again (`store/packed/strings`) | a record of 3 MiB, in µs | 167 (153 to 188) | 84 (82 to 91) | 0.8 |
| | ids without NULLs | 2.9 (2.6 to 3.0) | 2.4 (2.3 to 2.5) | |

One of the old program's five runs was about a third quicker in several rows, the control among them. Against that run, only the numerics, `IN` with ids, the labels' numbering and gathering, and the buffers gain.

By those shares, a diverse change should cost about 5% less, and a plain one under 1% less. **That is an estimate: no whole cluster was timed with these changes.** No bytes are saved.

## Not changed

| | why |
| --- | --- |
| prefetching each stretch's last row in a lookup, which is 1% | It was written, but only a whole run can show a cache miss, so it was left out. |
| the binary search of sparse keys | It is 5% of the plain run, and most of that waits for one load, with 16 searches in step already. Fewer loads need an index within the block. |
| a local index's copy of its rows | It unpacks each segment, joins them into one batch of up to 64 MiB, and gathers from that. Unpacking straight into the batch would save 1 to 2%. |
| new pages | They are mostly objects' buffers. [Purging later](fixed-costs.md#memory) has been tried twice, for nothing. |
| [merging by depth](write-amplification.md) | It saves 8% of the bytes, but may admit fewer views. |
