# What the changes of format 32 gain and cost together

[The latest comparison](#with-all-the-changes) is of `f44026da`. The first was of `7216076e` and `c5be1467`, as release builds, three times in turn on a 32-core EPYC. Four benchmarks ran side by side, each on its own cores. The stores were in memory, but for the rolling restart's. Every run that ended was exact.
`c5be1467` has the redesign, but neither the testers' corrections nor [the cheaper kernels](backfill-costs.md).

The steady runs are `--scenario steady --standing 900 --views speeding --workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000`, for 60 s, or 30 s with `--variant diverse`. The disturbed ones have [the usual size](../BENCHMARKS.md#machines-that-fail-slow-down-come-and-go).

| | `7216076e` | `c5be1467` | goal |
| --- | --- | --- | --- |
| µs for a change | 39.1, 39.7, 36.7 | 39.1, 37.1, 35.1 | 15 |
| bytes written for it | 644, 658, 657 | 642, 638, 653 | 400 |
| a worker's peak MiB | 1,516, 1,575, 1,640 | 1,080, 1,065, 1,077 | |
| a small view is ready beside them, s | 0.21, 0.24, 0.13 | 0.08, 0.08, 0.10 | |
| `diverse`: µs for a change | 62.4, 62.3, 53.0 | 65.4, 55.9, 54.3 | 35 |
| its peak MiB | 2,545, 2,513, 2,556 | 1,766, 1,819, 1,795 | |
| its small view, s | 0.39, 0.41, 0.40 | 0.09, 0.07, 0.06 | |
| `rolling-restart`: most staleness, s | 8.7, 4.4, 10.4 | **12.3,** 5.6, 4.8 | 5 |
| settled after, s | 28, 0, 19 | 50, 35, 0 | 60 |
| its capacity, thousands of changes a second | 662, 723, 746 | 885, 818, 844 | |
| `half-speed`: most staleness, s | 2.8, 3.0, 3.0 | 4.3, **5.5,** 4.9 | 5 |
| settled after, s | 0, 5, 5 | 29, 23, 12 | 60 |
| its capacity | 473, 787, 923 | 815, 918, 1,226 | |

- **The cost of a change has not fallen** beyond the noise. Memory has, by 30%, and a small view takes a half to a sixth of the time.
- **A worker at half speed costs more than it did,** as it now goes only once a commit waits for it. That is the price of leaving out no sound worker.
- **A rolling restart still misses the 5 s** in two runs of three. The run of 12.3 s was stopped at 165 s, before its check.
- The load is half of the measured capacity, so the newer commit carried about a fifth more in the disturbed runs.
- The standard run and `slow-store` were given too little time in this comparison, and mostly didn't end.

## Time to ready

`f1e87f47` has the corrections and the kernels too. Three runs of each in turn, with `--check-one-copy`, the stores in memory, and the two commands side by side on cores of their own. All were exact, and within 2.6 s. DuckDB was not timed.

| the eight views, s in all | `7216076e` | `f1e87f47` |
| --- | --- | --- |
| `seamline bench --rows 100000000` | 3.49, 3.17, 2.86 | 2.70, 2.37, 2.74 |
| `--rows 30000000 --variant text-keys --workers 2 --threads 2 --memory 2GiB` | 6.42, 5.11, 5.87 | 4.88, 4.72, 4.93 |

The medians are 15% and 17% lower, and the ranges don't overlap. With text keys the indexes take 245 MiB in place of 152 to 177, which is not traced.

## With all the changes

`7216076e` and `f44026da` ran as release builds, three times in turn on a quiet 32-core machine, with fresh seeds and the stores in memory.
The standard run went first, alone. The other four then ran side by side, each pinned to eight cores of its own. All 30 runs were exact, and exited with 0. DuckDB was not timed.

```sh
export TMPDIR=/dev/shm
bench="seamline bench --check-one-copy"
steady="$bench --scenario steady --standing 900 --views speeding --threads 2"
$bench                                                                                           # standard
$bench --variant text-keys --workers 2 --threads 2 --memory 512MiB --rows 20000000               # text keys
$steady --workers 2 --memory 8GiB --rows 5000000 --rate 25000 --seconds 60                       # 900 views
$steady --variant diverse --workers 2 --memory 8GiB --rows 5000000 --rate 25000 --seconds 60     # diverse
$steady --variant scattered --workers 1 --memory 1GiB --rows 4000000 --rate 5000 --seconds 40    # scattered
```

A gain is given only where the medians differ by more than the width of `7216076e`'s range. No loss is that large. A figure in bold misses its goal.

| | `7216076e` | `f44026da` | gain | goal |
| --- | --- | --- | --- | --- |
| standard: the eight views, s in all | 6.48, 4.79, 4.98 | 4.74, 5.39, 4.49 | | DuckDB's time |
| `speeding` | 0.23, 0.18, 0.21 | 0.14, 0.13, 0.12 | 38% | |
| `carrier_bids` | 0.54, 0.45, 0.44 | 0.39, 0.45, 0.37 | | |
| `best_bid` | 2.98, 1.77, 1.91 | 1.92, 2.15, 1.79 | | |
| `lane_market` | 1.22, 1.11, 1.23 | 1.30, 1.28, 1.11 | | |
| `region_daily` | 0.55, 0.50, 0.45 | 0.32, 0.66, 0.48 | | |
| `lane_shippers` | 0.53, 0.40, 0.40 | 0.29, 0.41, 0.35 | | |
| `lane_top_loads` | 0.30, 0.24, 0.23 | 0.33, 0.26, 0.23 | | |
| `bid_depth` | 0.13, 0.12, 0.11 | 0.04, 0.05, 0.03 | 67% | |
| most staleness, s | 1.17, 1.15, 1.13 | 1.14, 1.11, 1.12 | | 5 |
| a worker's peak MiB | 2,264, 2,370, 2,278 | 2,314, 2,314, 2,220 | | |
| text keys: the eight views, s in all | 26.83, 28.41, 26.72 | 11.60, 10.98, 9.58 | 59% | |
| most staleness, s | 2.54, 2.63, 2.06 | 1.74, 1.81, 1.67 | 31% | 5 |
| a worker's peak MiB | 383, 379, 382 | 381, 385, 386 | | |
| 900 views: µs for a change | **34.1, 32.5, 31.3** | **26.8, 28.5, 26.9** | 17% | 15 |
| bytes written for it | **671, 678, 644** | **617, 608, 615** | 8% | 400 |
| building the 900, s | 15.64, 12.82, 14.64 | 12.89, 13.06, 11.82 | | |
| a small view is ready beside them, s | 0.14, 0.15, 0.16 | 0.06, 0.08, 0.06 | 60% | |
| most staleness, s | 1.16, 1.15, 1.12 | 1.10, 1.14, 1.12 | | 5 |
| a worker's peak MiB | 1,592, 1,534, 1,543 | 1,182, 1,157, 1,176 | 24% | |
| diverse: µs for a change | **61.4, 64.4, 60.0** | **54.5, 57.3, 58.6** | | 35 |
| bytes written for it | 1,248, 1,303, 1,294 | 1,298, 1,256, 1,276 | | |
| building the 900, s | 38.44, 32.48, 35.07 | 32.44, 32.58, 30.24 | | |
| a small view, s | 0.41, 0.64, 0.51 | 0.06, 0.10, 0.20 | 80% | |
| most staleness, s | 2.48, 2.54, 2.59 | 2.27, 2.42, 2.50 | 5% | 5 |
| a worker's peak MiB | 3,047, 3,014, 2,902 | 1,942, 1,991, 1,981 | 34% | |
| scattered: µs for a change | 163.6, 239.6, 252.8 | 153.3, 156.0, 154.9 | | |
| bytes written for it | 2,714, 2,845, 2,823 | 3,084, 2,931, 2,872 | | |
| building the 900, s | 39.33, 41.09, 41.39 | 33.75, 33.10, 31.18 | 19% | |
| a small view, s | 0.56, 1.24, 0.77 | 0.12, 0.17, 0.13 | | |
| most staleness, s | 2.60, 2.67, 2.99 | 2.03, 2.37, 1.78 | 24% | 5 |
| a worker's peak MiB | 836, 884, 877 | 835, 817, 813 | 7% | |

- **The standard run shows no gain in all,** unlike the run of half its size above. Only its two quickest views gain. Its median of 4.74 s is level with DuckDB's 4.72 in earlier runs, which doesn't show the goal to be met.
- **With text keys in little memory, the eight views are 2.4 times as fast.**
- **A change costs 17% less under 900 views, and still misses its goals** for time and for bytes.
- **For diverse and scattered changes, no gain in processor time counts.** Every newer run was below every older one, but the older ones varied too much. The same holds for the small view beside scattered changes.
- **Scattered changes wrote more in every run,** by 4% at the medians. That is not traced.
- The four that ran side by side didn't end together, and the newer commit's text keys ended about 27 s sooner. So its other three had a quieter machine for that time.

## A comparison whose figures were lost

**Of the commands below, only the standard run has been compared with `7216076e` since the testers' corrections and the cheaper kernels.**
`7216076e` and `8b17ad1b` ran them as release builds, three times in turn on a 32-core EPYC, in four lanes with the stores in memory.
The script kept its logs under the temporary folder, and deleted that before it printed them. So no figure, exit code or check of exactness is known.

| cores | commands, in turn | goal |
| --- | --- | --- |
| 12 | `seamline bench`; `peers/duck.py` on 8 of the cores | no slower than DuckDB |
| | then 32 workers under 100 views, paused for 0% and 2% of their time | a small view in 0.6 s |
| 6 | `peers/run payments` | twice DuckDB's time plus 0.5 s, for each view |
| 8 | `peers/run tpc tpch --cores 4 --scale 3` | twice DuckDB's time |
| | then the cost of an epoch on 6 workers under 900 views | 60 ms |
| 6 | `seamline bench --scenario steady --standing 900 --views speeding --check-one-copy --workers 1 --threads 4 --memory 4GiB --rows 80000000 --rate 25000` | 25 µs for a change |

Only the totals of each round remain:

| | `7216076e` | `8b17ad1b` |
| --- | --- | --- |
| until the last lane ended, s | 227, 222, 227 | 227, 229, 219 |
| the machine's processor time, s | 2,638, 2,715, 2,692 | 2,549, 2,577, 2,335 |

- **These show no gain.** They include loading, checks and DuckDB, and a command that failed early would lower them.
- No lane reached its limit of 295 s, so that is time enough for a repeat.
- A repeat with `f1e87f47` never began to measure. It built both commits at once to save time, and passed its limit of 450 s. In turn, the builds had taken 293 and 223 s.
- Each command had been tried at a small size, but the script around them had not. Try the whole script first.
