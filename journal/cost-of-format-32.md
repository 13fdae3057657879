# What the changes of format 32 gain and cost together

`7216076e` and `c5be1467`, as release builds, three times in turn on a 32-core EPYC. Four benchmarks ran side by side, each on its own cores. The stores were in memory, but for the rolling restart's. Every run that ended was exact.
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

## A comparison whose figures were lost

**The commands below have not been compared with `7216076e` since the testers' corrections and the cheaper kernels.**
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
