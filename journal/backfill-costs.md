# The processor time of a backfill

## The problem

With [the waiting gone](less-waiting.md), views that store much keep all cores busy, for about 2.6 times DuckDB's processor time. Profiles of 21 such views, of TPC-H at scale 2 and of `peers/run payments` at 3M rows
are flat. In the first, no function has more than about 4%. So the changes here are many and small. They change no plan, message or stored format.

All figures are of release builds with 2 workers of 2 threads and 3 GiB, without live load. The old and the new build ran at the same time, on 32 cores with a load average of about 200.
A single view's time then varies by a quarter from run to run, so only totals are given.

| core-seconds until ready | before | after | |
| --- | --: | --: | --: |
| the 21 views, three pairs | 41.5, 40.2, 36.0 | 34.3, 38.6, 33.2 | -17%, -4%, -8% |
| TPC-H, each view twice | 27.1 | 24.5 | -10% |
| payments, each view twice, two pairs | 17.0, 14.6 | 15.7, 13.8 | -8%, -6% |

Those builds still had the running totals that are withdrawn below. **The final build gained less,** in one pair each at a load average of about 70: 35.8 to 33.4 for the 21 views (-7%),
18.2 to 17.5 for TPC-H (-4%), and 11.0 to 10.9 for payments, which is within the noise.

Upkeep gained nothing. Three pairs of `seamline bench --scenario steady` with 2M rows and 1 GiB took 11.5, 11.3 and 11.8 µs for a change before, and 12.4, 11.5 and 11.4 after. Their peak memory was 462, 287 and 313 MiB before, and 541, 286 and 305 after.
In the first pair both builds were late, the new one by more (9.0 s against 5.7), and in the others neither was. Four views that store much peaked at 769 MiB before and 754 after, of 1 GiB.

## What changed

All changes were in one build. Each one's gain is read from the milliseconds that `perf` counted in its own functions, in one pair of runs. Functions that didn't change differed by up to a third in those pairs.

| change | workload | before | after |
| --- | --- | --: | --: |
| Unpacking takes one shuffle of bytes for eight integers, where the processor has AVX-512 VBMI. The compiler had chosen a gather. | TPC-H | 684 | 408 |
| Packing has a loop for each width, with constant shifts. Each value had waited for the one before it. | three large sums | 241 | 129 |
| A block whose first column's range lies on one side of a bound isn't searched. Each block of a scan had had its last key spelled out. | TPC-H | 441 | 192 |
| Up to 16 groups are added up in four lanes, and one group in registers. | TPC-H | 390 | 186 |
| Strings of 8 to 64 bytes are tested for equality without `memcmp`, and a sort of strings stops as soon as its ties are equal. | payments | 554 | 251 |
| The indices of marked rows are found eight at a time. | payments | 101 | 30 |
| A Bloom filter is built without a call or a branch for each key. | three large sums | 109 | 65 |
| The radix partitioner gathers fixed-width values straight into their buckets. It had made 16 arrays of 256 rows for each column of a batch, and joined them later. Counted with all copying and allocation. | three large sums | 1,616 | 1,356 |
| A batch's magnitude is found by vectors, and a cast to a decimal tests that once. Counted with all expressions. | TPC-H | 827 | 586 |

`date_trunc` by months remembers the days that it has met, and `md5` writes its digits in place. Neither was measured apart.

## What failed, or was left alone

- **Adding up sorted rows by running totals,** in place of a scatter by each row's set. It has fewer passes, but took 826 ms where the scatter takes 588. It was withdrawn.
- **Truncating the minimum of a time.** Retention deletes just those winners, which once left views [70 s stale](truncation.md).
- **Counting `date_trunc('month', ...)` as infallible.** It does fail in November 4714 BC.
- **A hard link in place of the disk cache's copy,** where the bucket is a local folder. The cache writes into its files, and must never be able to damage the bucket.

## What stands in the way

**Twice DuckDB's time is still missed.** Quicker loops won't reach it: sorting words takes 5% of the 21 views, and packing and unpacking integers 3%. The rest is spread over what it takes to store a row at all.

| share of the 21 views, after these changes | |
| --- | --: |
| the kernel: writing each object to the bucket and to the disk cache, deleting those of dropped views, and switching threads | 16% |
| gathers and other loops that fill a new vector | 13% |
| allocating and freeing | 8% |
| copying and clearing memory | 7% |

A stored row is dealt, sorted, packed, unpacked, merged, packed again and written twice, and DuckDB keeps none of it. So the next gain has to come from storing fewer rows: one copy for a group's minimum and maximum,
no copy of a result that is only probed, and a dimension's texts joined last. Each of those changes how views are lowered.

A step also ends once its output would take a 64th of its budget when unpacked, although it holds that output packed. Larger steps would leave the sender fewer pieces to merge. That was not tried.
