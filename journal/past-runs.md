# Benchmarks of earlier commits

Each figure here is true only of the commit that it names. [BENCHMARKS.md](../BENCHMARKS.md) has today's.
Unless stated, the cluster is 4 workers of 2 threads on 8 cores, with 100,000 changes a second and 30 standing views.

## Before 0.33.0

These were in BENCHMARKS.md until 0.33.0. Figures are of `637005d0`, unless they name another commit. **Those marked † are of the earlier `78d33489`,** and were not repeated. "The release" is 0.24.0 (`0a942d44`), run with `--binary`, and "the baseline" is `cd563f6`, the first commit that did the whole job.
A list of figures has one for each run, and each run has a fresh seed. Answers were exact unless stated. A figure in bold misses its goal.

Unless stated, the machine is a 32-core AMD EPYC VM with 128 GiB, all touched once beforehand. The standard run had it to itself. The others ran several at a time, each on its own cores.
Most stores were in memory, as were all in [the runs of `f44026da`](cost-of-format-32.md#with-all-the-changes); the earlier standard runs had theirs on disk.

### The standard run, before 0.33.0

| | Seamline | DuckDB | the release | the baseline | Flink |
| --- | --: | --: | --: | --: | --: |
| all eight views, s | `f44026da`: **4.74, 5.39,** 4.49 | 5.33, 4.66, 4.72 | 7.93, 6.68, 7.58 | | |
| most staleness, s | `f44026da`: 1.14, 1.11, 1.12 | | 1.35, 1.44, 1.46 | | |
| a worker's peak memory, MiB | `f44026da`: 2314, 2314, 2220 | | 2299, 2283, 2280 | | |
| all eight with `--rows 20000000`, s | `637005d0`: 1.58, 1.47, 1.19 | 0.57† | 2.66, 2.44, 1.86 | 4.56, 7.19, 5.28 | 43.1† |

The goal is to be no slower than DuckDB, and **it is not shown to be met.** The medians are level, but `f44026da` ran later than the other columns, with `--check-one-copy` and its store in memory.
[`637005d0`](#at-637005d0), which ran in turn with DuckDB, took 1.06 times as long as it.

With text keys in little memory (`--variant text-keys --rows 20000000 --workers 2 --threads 2 --memory 512MiB`), `f44026da` takes 11.6, 11.0 and 9.6 s for the eight.

### Other views, before 0.33.0

Each query is built as a new view while every table changes, and is compared with DuckDB's answer. The goal is twice DuckDB's time: for the first three suites in all,
and for the others view by view, plus 0.3 s in `stateful` and 0.5 s in the last two. **All miss it.**

| `peers/run` | views | Seamline, s | DuckDB, s | ratio | views that meet it |
| --- | --- | --: | --: | --: | --: |
| `tpc tpcds`† | TPC-DS's 99, at scale 10 on 8 cores | 108.2 | 19.8 | **5.5** | |
| `tpc tpch`† | TPC-H's 22, on a busy host | 34.2 | 6.3 | **5.4** | |
| `tpc everyday`† | [22 everyday ones](../tests/tpch/everyday.sql) | 33.9 | 15.7 | **2.2** | |
| `tpc stateful --cores 4` | [9 with much state](../peers/stateful.sql) | 8.1, 10.1, 8.7 | 3.3, 3.9, 3.4 | 2.5, 2.6, 2.6 | **6, 4, 5** |
| `payments` | 10, of wide rows with random keys, under 100,000 changes a second on 4 cores | 40.2, 22.7, 22.6 | 3.8, 3.8, 3.4 | 10.5, 5.9, 6.6 | **1, 2, 2** |
| `tickets` | 10, beyond memory, under 25,000; **two were refused,** and aren't counted | 88.9 | 1.7 | 51 | **0** |

One row of TPC-DS's q49 differed in a rank, as before, where DuckDB divides in floats. Its q39 alone took 22.6 s. Both TPC ratios are worse than [the 3.9 to 4.6 of an older commit](#tpc-ds-and-tpc-h), which had its machines to itself.
`payments` and `tickets` shared a disk with other runs. During one view of `tickets`, the cluster took only 69% of its load. Its joins were planned by [a rule that is gone](random-keys.md), and may now be slower.

### What a change costs under 900 views, before 0.33.0

```sh
seamline bench --workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000 --standing 900 \
    --scenario steady --seconds 60 --views speeding --check-one-copy    # checks one standing view of each family
```

The runs of earlier commits than `f44026da` had `--seconds 36`. The scattered ones have `--workers 1 --memory 1GiB --rows 4000000 --rate 5000 --seconds 40`.

| | all nodes' processor time, µs | bytes written | most staleness, s | building the 900, s |
| --- | --: | --: | --: | --: |
| the goal | 20 | 400 | 5 | 150, at 140M rows |
| 5M rows, at `f44026da` | **26.8, 28.5, 26.9** | **617, 608, 615** | 1.10, 1.14, 1.12 | 13, 13, 12 |
| the same in the release | 64, 60, 59 | 1063, 1040, 1055 | 2.90, 2.79, 2.85 | 52, 49, 50 |
| 50M rows, at `637005d0` | **44, 46, 45** | **599, 702, 593** | 1.94, 2.17, 1.54 | 71, 82, 76 |
| 140M rows, on disk, at `637005d0` | **44, 46** | **698, 547** | 4.71, 2.38 | **196, 223** |
| `--variant diverse`, whose views share little, at `f44026da` | 54.5, 57.3, 58.6 | 1298, 1256, 1276 | 2.27, 2.42, 2.50 | 32, 33, 30 |
| the same in the release | 168 | 2318 | 15.71 | 109 |
| `--variant scattered`, where any key may change, at `f44026da` | 153, 156, 155 | 3084, 2931, 2872 | 2.03, 2.37, 1.78 | 34, 33, 31 |

- At `637005d0`, a change took 1.2 times the processor time at 140M rows that it did [at 5M](#at-637005d0). The goal is at most 1.3.
- Diverse views should cost half of what they did in the release. They do against this one run of it, but not against the median of [three earlier ones](#beside-the-release), of 98 to 121 µs.
- A nearly empty epoch (`--rate 100 --rows 1000000`) takes **59, 54 and 58** ms; in the release, 172, 142 and 127. The goal is 50.
- `peers/run nexmark`†, on four cores of a crowded machine: the geometric mean of its 23 queries is **350, 365 and 354** thousand events a core-second. The goal is twice the release's 305, 263 and 321.
  The slowest query reaches 153,000 or more, against a goal of 100,000.

### Freshness under load, before 0.33.0

The goal is 3 s in the first two rows, and 5 s in the others. Those have `--workers 2 --threads 1 --rows 100000000 --standing 60 --check-one-copy`.
**The machine of the runs marked † ran out of memory several times,** as too many shared it. That ended [some runs](#runs-that-ran-out-of-memory), and may have slowed others, here and in the next section.

| `seamline bench` | most staleness, s | new views |
| --- | --: | --- |
| `--scenario whole-day --seconds 150 --workers 1 --threads 4 --memory 16GiB --rows 140000000 --rate 6250 --standing 900`† | 1.42 | all 40: the median in 1.3 s, the slowest in 12.5 |
| `--variant sliding --scenario steady --seconds 300 --workers 2 --threads 1 --rows 10000000 --rate 25000 --standing 900 --views speeding --check-one-copy` | 2.87 | ready |
| `--scenario slow-store --copies 2 --private`† | 3.11, 3.27 | all 16 |
| `--scenario load-steps --copies 2 --together`† | 3.86, 4.95 | all 16 |
| `--copies 4 --private`† | 3.35 | all 32 |
| `--scenario heavy-load --views region_daily --copies 8 --private`† | **541, 73, 106** when they were killed, unchecked | in the first, **6 of 8 refused** |

**An hour of 900 views has not held.** With `--seconds 3600`† on a crowded machine, 53 views of the `sliding` run trailed from minute 16 and never advanced. It was stopped at minute 42, unchecked.

### Machines that fail, slow down, come and go, before 0.33.0

The load is half of the capacity that each run measures at its start, which was 0.7M to 1.4M changes a second. The store is a folder.

```sh
seamline bench --scenario disturbed --disturbance kill --seconds 20 --workers 6 --threads 1 --memory 2GiB \
    --rows 6000000 --standing 300 --views lane_market --check-one-copy
```

A run fails unless its new view is ready, and within 60 s of the disturbance's end all views are fresh and all workers have their shares. These are of the unreleased code, on a busy host,
at capacities of 0.8M to 1.2M. [The journal](disturbances.md) has every run.

| `--disturbance` | most staleness, s | settled after, s | at `c3fd426b` |
| --- | --: | --: | --- |
| `rolling-restart` | 4.1, **6.9,** 4.4, **54** | 0, 0, 0, **over 60** | **18 and 61 s stale when they were stopped** |
| `half-speed` | 4.6, 4.7, 3.5 | 5.6, 5.6, 5.7 | **5.5** |
| `kill-zone`, with `--seconds 35` | 2.8, 3.5, **5.3** | 0, 0, **over 60** | **45 s stale when it was stopped** |
| `kill` | 4.1 | 0 | |
| `join` | 3.3 | 0 | |
| `none` | 3.0 | 0 | 3.4, **5.4** |

The run of 6.9 s shared its cores. The two that didn't settle had a compiler on the machine's other cores. These runs are †:

| `--disturbance` | most staleness in runs that ended exact, s | in runs whose new view failed or wasn't ready: around the disturbance; in all |
| --- | --: | --: |
| `drain` | 2.7, 3.0, 3.0 | |
| `join` | 2.8, 2.7 | **140; 141** |
| `kill-leader` | 2.8, 2.6 | 4.1; **67** |
| `kill` | 4.1, **10.5** | 3.0; **28** |
| `silence` | **5.6, 6.6** | |
| `silence-leader` | **5.4** | |
| `fifth-speed`, whose goal is 8 s and not 5 | 5.3, **8.3** | |

### Serving, beside PostgreSQL, before 0.33.0

`taskset -c 0-3 peers/run serving`† puts two workers, or PostgreSQL 15, and their clients on the same four cores. Reads come from 50 connections of pgbench, and batches have 10,000 statements.
The host was busy, and PostgreSQL's own rate varied twofold.

| | thousands a second | percent of PostgreSQL's | goal |
| --- | --: | --: | --: |
| a row by key | 9.0, 6.6, 14.6 | **60, 52, 47** | 100 |
| the latest 20 by an index | 8.7, 6.5, 13.7 | 72, 58, 65 | 50 |
| a row joined by keys | 6.5, 5.5, 10.1 | **40, 31, 39** | 50 |
| `INSERT`, from psycopg | 36, 34, 50 | 102, 104, 97 | 50 |
| from JDBC | 90, 87, 148 | 132, 113, 116 | 50 |
| `ON CONFLICT`, from psycopg | 30, 31, 54 | 71, 63, 78 | 50 |
| from JDBC | 19, 33, 35 | 51, 72, **49** | 50 |
| `UPDATE`, from psycopg | 32, 38, 56 | 80, 62, 112 | 50 |
| from JDBC | 13, 20, 37 | **33, 46,** 53 | 50 |

During backfills, 99% of reads by key took at most **27, 26 and 20** ms; the goal is 10. In three more runs, on a crowded machine, the first three rows were only **29 to 37, 38 to 52, and 29 to 35** percent.

## At 637005d0

[Later runs](cost-of-format-32.md#with-all-the-changes) have replaced these. The standard run had its store on disk, and ran in turn with DuckDB, which took 5.33, 4.66 and 4.72 s.
Its eight views took 5.23, 4.99 and 4.94 s, with at most 1.14, 1.14 and 1.13 s of staleness, and a worker's peak at 2249, 2594 and 2298 MiB.

| [900 views](../BENCHMARKS.md#what-a-change-costs-under-900-views), with `--seconds 36` | µs for a change | bytes written | most staleness, s | building the 900, s |
| --- | --: | --: | --: | --: |
| 5M rows | 38, 33, 37 | 536, 532, 553 | 1.27, 1.18, 1.23 | 18, 17, 16 |
| `--variant diverse` | 64, 79, 68 | 1191, 1260, 1202 | 2.57, 2.57, 2.62 | 36, 40, 35 |

## Runs that ran out of memory

At `78d33489`, up to six benchmarks shared a machine of 128 GiB, most with their stores in memory. We had allowed 15 to 36 GB for each. Those that fell behind took more, and memory ran out at least three times.
Only the least free memory of each quarter of an hour was recorded, so we can't say which other runs it slowed. These are left out of [BENCHMARKS.md](../BENCHMARKS.md):

| how it ended | runs, with their most staleness in seconds |
| --- | --- |
| a worker died, or its connection closed, presumably by the kernel's doing | `whole-day` 6.7; `load-steps` 22; `slow-store` 17; `--copies 4` 16 and 139; `fifth-speed` 75; `half-speed` 12 |
| a worker fell silent | `kill-zone` 262; `silence-leader` 194 |
| its script was killed | TPC-H, after 11 queries |
| it measured a capacity of 0, and views trailed | `load-steps` 2.8 |
| time ran out | `silence` 4.8 |

## Beside the release

Three runs of each build, on fresh seeds, with 2 workers of 2 threads. Up to five benchmarks ran side by side, each on cores of its own, on an otherwise idle 32-core AMD EPYC VM. Every run was exact.
The host was busy during the second runs. For the eight views and `--rate 100`, the newer build had more benchmarks beside it than the older.

```sh
bench="seamline bench --workers 2 --threads 2"    # with --binary for the older build
$bench --rows 50000000                            # the eight views
$bench --memory 8GiB --rows 5000000 --rate 25000 --standing 900 --scenario steady --seconds 36 --views speeding    # all others, but for the flags named
```

| | `0a942d44` | `a46228c4` |
| --- | --: | --: |
| **Eight new views** beside 30, in all, s | 6.64, 4.57, 3.99 | 3.00, 3.83, **6.13** |
| most staleness, s | 2.03, 1.21, 1.40 | 1.15, 1.15, **2.28** |
| a worker's peak memory, MiB | 1712, 1447, 1593 | 1595, 1567, 1377 |
| **900 standing views:** all nodes' processor time for a change, µs | 84, 70, 88 | 38, 37, 42 |
| bytes written for a change | 1027, 1083, 1088 | 525, 515, 575 |
| most staleness, s | 3.17, 2.96, 3.19 | 1.19, 2.24, 1.16 |
| building the 900, s | 59, 94, 72 | 19, 36, 20 |
| a worker's peak memory, MiB | 1620, 1743, 1512 | 1355, 1209, 1402 |
| **`--rows 50000000`:** µs for a change | 71, 81, 78 | 45, 42, 45 |
| bytes written for a change | 1475, 1419, 1451 | 586, 644, 583 |
| most staleness, s | 3.06, 3.14, 3.13 | 1.67, 1.83, 2.01 |
| building the 900, s | 189, 215, 212 | 87, 110, 105 |
| **`--rows 140000000`:** µs for a change | | 46, 44, 48 |
| bytes written for a change | | 699, 627, **1334** |
| most staleness, s | | 2.51, 1.77, 1.54 |
| building the 900, s | | 197, 207, 221 |
| **`--variant diverse`,** whose views share little: µs for a change | 98, 121, 108 | 77, 74, 86 |
| bytes written for a change | 2095, 2203, 2121 | 1246, 1197, 1179 |
| most staleness, s | 3.41, 3.54, 3.68 | 2.66, 2.75, 2.60 |
| **`--rate 100 --rows 1000000`:** a data epoch, ms | 184, 127, 139 | 60, 67, 72 |

## Serving, beside PostgreSQL

`taskset -c 0-2 peers/run serving` puts two workers, or PostgreSQL 15, and their clients on the same three cores. Reads come from 50 connections of pgbench, prepared.
Batches have 10,000 statements. These are single runs of 3 s on a busy VM, where PostgreSQL's own rate varied by half, so they show only the rough ratio.
[journal/serving.md](serving.md) says what changed.

| a second | `d826b8a6` | now | PostgreSQL | now, of PostgreSQL's | with one worker |
| --- | --: | --: | --: | --: | --: |
| a row by key | 4,950 | 13,266 | 19,044 | 70% | 63% |
| the latest 20 by an index | 320 | 6,760 | 10,358 | 65% | 82% |
| a row joined by keys | 279 | 4,375 | 17,204 | 25% | 69% |
| `INSERT`, psycopg | 2,642 | 39,237 | 40,450 | 97% | |
| JDBC | 3,448 | 70,499 | 62,604 | 113% | |
| `ON CONFLICT`, psycopg | 562 | 23,803 | 33,252 | 72% | |
| JDBC | 671 | 12,470 | 37,002 | 34% | |
| `UPDATE`, psycopg | 525 | 25,409 | 36,870 | 69% | |
| JDBC | 420 | 12,471 | 37,653 | 33% | |

Of reads by key, 99% took at most 12 ms, and 37 ms while views were being built without pause. Before, that was 21 and 48 ms.

## Older figures

**Every figure below was measured before [the fixes since `ea64f08`](before-the-release.md#speed-and-availability),** some of which cost speed, and is true only of the commit that it names. "Now" is that commit.
Only the standard run and the heavy scenarios [have been repeated](five-seconds.md#runs-to-their-end), at `be624ef`, and without DuckDB or Flink.

## Beside DuckDB and Flink

```sh
peers/run --together --flink 20000000    # about 20 minutes; needs Python 3.11, Java 17, over 8 cores and 48 GiB
```

This installs DuckDB and Flink 2.3.0 from PyPI, gives all three the same rows and the same 8 cores in turn, prints
tables like these and draws the chart. Only Seamline has the live load and standing views to carry.

- DuckDB is the limit: it computes each answer once, from its own tables, and can't maintain it ([how](../peers/duck.py)).
- Flink can maintain it. It has changelog inputs, heap state, mini-batches and checkpoints; its results are discarded and
  its start-up is subtracted, which leaves each view's time uncertain by about a second ([how](../peers/flink.py)).

The machines were otherwise idle 32-core AMD EPYC VMs, a fresh one for each commit, so compare only within a table.
**Every view was exact in every run that ended.** Figures are medians unless each run is listed.

The standard run (`seamline bench --seed 5`), two commits in turn on one VM. DuckDB 2.0.0 ran before each run of the newer one:

| 200M rows | `ddf6b6f`, each run | `e2c6853`, each run | DuckDB, each run | `e2c6853` against its target |
| --- | --: | --: | --: | --- |
| **all eight views, s** | 9.20, 8.57, 9.52 | 8.28, 7.88, 9.27 | 6.09, 5.49, 5.64 | 1.47 times DuckDB; at most 1.3: **missed** |
| the slowest view, s | 2.77, 2.19, 2.45 | **3.90, 3.14, 3.76** | 2.45, 2.13, 2.24 | |
| most staleness, s | 2.74, 3.01, 3.06 | 1.86, 1.52, 1.99 | | at most 1.5: **missed** in every run |
| millions of rows loaded a second a core | 1.05, 1.17, 1.15 | 1.07, 1.10, **0.97** | | at least 1: met, but **missed** in one run |
| processor time of the whole run, s | 606, 568, 600 | **790, 768, 835** | | |
| a worker's memory, MiB | 435, 431, 435 | 2311, 2416, 2582 | | |

The median total is 10% lower, but the ranges overlap; the slowest view takes half as long again. The older commit's memory leaves out its
mapped files, which the newer one replaces with a cache that is counted. The times of `e2c6853`'s single views were not kept.

**The next table is of `1ab3f0c`,** whose backfills are those of `e2c6853`, in turn with DuckDB on another VM.

| seconds, 200M rows | `1ab3f0c`, each run | DuckDB | ratio of the medians |
| --- | --: | --: | --: |
| speeding | 0.15, 0.17, 0.21 | 0.06 | 2.9 |
| carrier_bids | 0.56, 0.61, 0.66 | 0.66 | 0.9 |
| best_bid | 2.55, 2.19, 3.11 | 1.29 | 2.0 |
| lane_market | 1.20, 1.14, 1.41 | 2.10 | 0.6 |
| region_daily | 0.41, 0.65, 0.80 | 0.36 | 1.8 |
| lane_shippers | 0.50, 0.58, 0.63 | 0.14 | 4.1 |
| lane_top_loads | 0.45, 0.56, 0.49 | 0.73 | 0.7 |
| bid_depth | 0.04, 0.06, 0.22 | 0.02 | 3.6 |
| **all eight** | 5.87, 5.96, **7.53** | 5.39, 5.52, 4.85 | 1.11 |
| most staleness, s | **1.58**, 1.32, 1.34 | | |

So the same engine took 1.1 times DuckDB's time on one VM and 1.5 on another, while DuckDB's own time hardly differed. We don't know why. The targets of
1.3 times and 1.5 s were each met in two runs of these six.

**The rest of this section is older, and in it DuckDB 2.0.1 reads cached Parquet** ([raw figures](../peers/results/parquet.json)). The standard run at commit `f26b46d`:

| seconds, 200M rows | Seamline | DuckDB | Seamline / DuckDB |
| --- | --: | --: | --: |
| speeding | 0.16 | 0.16 | 1.0 |
| carrier_bids | 1.17 | 0.55 | 2.1 |
| best_bid | 2.16 | 1.37 | 1.6 |
| lane_market | 1.62 | 2.37 | 0.7 |
| region_daily | 2.12 | 0.50 | 4.2 |
| lane_shippers | 0.41 | 0.15 | 2.8 |
| lane_top_loads | 0.69 | 0.80 | 0.9 |
| bid_depth | 0.06 | 0.02 | 3.5 |
| **all eight** | 8.34 | 5.90 | 1.4 |
| each run | 8.77, 8.13, 8.34 | 5.90, 6.11, 5.83 |  |

`lane_market` reads the index of bids that `best_bid` has just built; by itself it would have to build that too.
With `--together`, the last of the eight was ready after 6.67, 6.92 and 6.50 s. Over all six runs, staleness was at most
3.01 s, and a worker's memory at most 422 MiB.

**In turn, this is 19% slower than `fcbd6f1`,** which took 7.27, 6.99 and 6.76 s on another VM, where DuckDB took 5.85.
That was the machine: on one VM the two differ by 3% ([figures](vectors.md)).
Together it is faster: that commit took 7.27, 7.74 and 7.69 s.

With Flink, on a smaller history, in one run at `f26b46d`:

| seconds, 20M rows | Seamline | DuckDB | Flink | Seamline / DuckDB |
| --- | --: | --: | --: | --: |
| speeding | 0.05 | 0.02 | 1.86 | 2.2 |
| carrier_bids | 0.20 | 0.07 | 2.52 | 2.9 |
| best_bid | 0.37 | 0.13 | 11.93 | 2.9 |
| lane_market | 0.19 | 0.23 | 9.59 | 0.8 |
| region_daily | 0.35 | 0.06 | 7.12 | 6.0 |
| lane_shippers | 0.10 | 0.02 | 0.91 | 5.3 |
| lane_top_loads | 0.18 | 0.07 | 2.09 | 2.5 |
| bid_depth | 0.04 | 0.00 | 0.79 | 15.4 |
| **all eight** | 1.48 | 0.60 | 36.80 | 2.5 |

Four earlier runs of Flink took 40.94, 35.10, 36.08 and 40.08 s. Another try was lost when its script failed, for a reason that we didn't capture.

### Targets

| target | found | |
| --- | --- | --- |
| standard run: in all, at most 4 times DuckDB | 1.4 (worst run 1.49). At 20M rows it is 2.5 | met |
| the long-term goal, 2 times | 1.4, though four of the views alone are over 2 | met; **missed** at 20M rows |
| no view over 8 times DuckDB plus 1 s | closest: `region_daily`, 2.12 s of 5.0 | met |
| created together, at most 3 times DuckDB's total | 1.1 | met |
| 10 times faster than Flink | 25 | met, in one run |
| from 50M to 400M rows, rows a second fall by 30% at most | they rise by 26% | met, in one run of each |
| each variant's ratio to DuckDB at most twice as bad | 1.26 at worst, with wide rows | met, in one run at 20M |
| loading 1M rows a second a core | 1.17M, with the wait for the commit (worst run 1.16M); **0.97M** at 400M rows | met at 200M; **missed** at 400M |
| 300,000 a core with updates and deletes | kept up for 26 s, at most 2.76 s stale | met, in one short run |
| a view over a small table in under a second | in each of three runs of twenty, a median of 0.05 s; at worst 0.09, 0.08 and 0.11 | met |
| a cold cache on S3 at most doubles the time | 1.55 and 1.66 times: 7.19 s against 4.63, and 7.37 against 4.43, with the load off. With it on, **2.63 and 2.60** | **missed** under load |

The last three rows are from these commands, the second at `f26b46d` and the others at `f3642ac`:

```sh
seamline bench --rows 20000000 --standing 0 --rate 2400000 --views lane_shippers --limit 100000
seamline bench --rows 20000000 --scenario small-table --views speeding
peers/on-s3 --rows 100000000 --scenario cold-cache --rate 0
```

In the last, every worker is restarted with an empty folder before *each* view, and only the carriers change, as other
updates would fill the caches at once. The bucket is SeaweedFS on the same machine, which answers sooner than S3 does.
With SeaweedFS on four busy cores and 40M rows, the ratio was 1.99 and **2.13**.

Without `--rate 0`, the standard load goes on from the moment that each view is created. At `6500321` that took 13.96 s against 5.31,
and 12.25 against 4.71, with staleness of at most 3.68 s. Two other clusters were busy on the machine's other cores. A third run stopped
itself, as the caches were 40% full again before a view began; we don't know why. At half the size
(`--workers 2 --threads 2 --rows 50000000 --rate 50000`), one run at `f26b46d` took 9.76 s against 4.99: 1.95 times.

### Sizes

`peers/run --rows 50000000,400000000 --runs 1`, at `f3642ac`, in seconds for all eight.

| rows | Seamline | DuckDB | ratio | most staleness, s | most memory, MiB |
| --- | --: | --: | --: | --: | --: |
| 50M | 2.72 | 1.45 | 1.9 | 2.85 | 389 |
| 400M | 17.25 | 12.92 | 1.3 | 2.79 | 594 |

### Variants

`peers/run --rows 20000000 --runs 1 --variants standard,text-keys,...`, at `f3642ac`; `seamline bench --help` describes them.
Fixed costs weigh much at this size, and a larger one may show wider gaps. Text keys load at 500,000 rows a second a core,
and wide rows at 200,000.

| variant | Seamline | DuckDB | ratio | against the standard's |
| --- | --: | --: | --: | --: |
| `standard` | 1.46 | 0.61 | 2.4 | |
| `text-keys` | 2.70 | 1.05 | 2.6 | 1.08 |
| `composite-keys` | 1.72 | 0.62 | 2.8 | 1.16 |
| `random-order` | 1.97 | 0.77 | 2.6 | 1.07 |
| `wide` | 1.84 | 0.61 | 3.0 | 1.26 |
| `nulls` | 2.04 | 0.69 | 3.0 | 1.24 |
| `hot-key` | 1.37 | 0.55 | 2.5 | 1.04 |

## 900 standing views on one machine

Later runs are in the journal: [two of an hour](many-views.md), which reached 5.3 and 6.1 s of staleness; [a day's new views on 8 machines](whole-day.md), which reached
31 s as two workers joined; and [failures](failover.md), of which the worst of sixteen cost 5.4 s. All of these **missed** the 5 s.

`seamline bench --workers 12 --rows 20000000 --rate 120000 --standing N`, on 24 cores, alternately, at `f26b46d`.
The target is that 900 views make the eight new ones at most 2 times slower. By the medians they take 0.83 times as long, and our worst
run against our best is 0.98. The gain is in `best_bid` and `lane_top_loads`, probably from indexes that standing views have already built.

| standing views | seconds for all eight | most staleness, s | most memory of a worker, MiB |
| --- | --: | --: | --: |
| 30 | 1.21, 1.29, 1.12 | 2.88, 2.76, 2.78 | 235, 241, 235 |
| 900 | 0.99, 1.01, 1.10 | 3.21, 3.19, 3.48 | 493, 479, 610 |

Higher rates, with `--standing 900 --scenario steady --seconds 30`: one run each, of half a minute's load and then the new
views. That is short, so a rate near the limit may not hold for an hour. Those marked † are at `f3642ac` and create all
eight; the others, at `fcbd6f1`, create only `speeding`.

| cores | rows | changes a second | for each core | most staleness, s | seconds until ready |
| --: | --: | --: | --: | --: | --: |
| 8 | 7M | 120,000 † | 15,000 | 3.45 | 2.77 |
| 8 | 7M | 180,000 † | 22,500 | 3.67 | 3.20 |
| 8 | 7M | 260,000 | 32,500 | 3.51 | 1.78 |
| 16 | 14M | 300,000 † | 18,750 | 3.47 | 11.00 |
| 16 | 14M | 520,000 | 32,500 | 4.27 | 4.71 |
| 24 | 20M | 120,000 † | 5,000 | 3.27 | 2.49 |
| 24 | 20M | 360,000 † | 15,000 | 3.99 | 6.84 |
| 24 | 20M | 540,000 † | 22,500 | 4.13 | 19.65 |
| 24 | 20M | 780,000 | 32,500 | **10.78** and rising; stopped unchecked | |

So the highest rates that held are 260,000, 520,000 and 540,000. Only on 24 cores was one found that doesn't.

## TPC-DS and TPC-H

```sh
peers/run tpc tpcds    # or tpch, or everyday; at scale 10. --keep keeps each view while the later ones are built
peers/run tpc stateful # nine views whose state can outweigh their results, on the benchmark's tables
peers/run payments     # wide rows with random keys, under heavy load; tickets is the same beyond memory
peers/run winners      # min, max and top N while their winners are deleted
```

[The latest figures](time-to-ready.md#the-result), at smaller scales: TPC-H takes 3.4 to 3.8 times as long as DuckDB, and `stateful` 2.2 to 2.4.

Each query as a new view, until another worker has read it, beside DuckDB 2.0.0 on its own tables. Meanwhile rows of **every** table are
deleted and put back, 20,000 changes a second, the small tables too: one warehouse in ten, for example. Each view is compared with DuckDB's answer once every table has changed since it was ready.
The machines were 8-core EPYC VMs, which also ran the load; their hosts took 2% of the time at most. "Now" is `00dbe26`. "Before" is one run of
`961e5b8` on the same VMs, an hour earlier and not in turn.

| each view dropped after it is checked | before, s | now, s | DuckDB, s | now / DuckDB | target |
| --- | --: | --: | --: | --: | --- |
| TPC-DS, 99 queries | 99.3 | 69.8, 72.9, 72.0 | 16.4, 18.9, 16.3 | 4.3, 3.9, 4.4 | 3: **missed** |
| its median query, as a ratio to DuckDB | 6.0 | | | 4.5, 3.9, 4.6 | |
| its queries over 10 times DuckDB plus a second | | none | | | none: met |
| TPC-H, 22 queries | 18.6 | 12.7, 13.0, 12.5 | 2.9, 3.4, 2.7 | 4.4, 3.9, 4.6 | 2.5: **missed** |
| [22 everyday views](../tests/tpch/everyday.sql) | 33.3 | 35.1, 35.0, 36.7 | 10.9, 11.1, 11.0 | 3.2, 3.1, 3.3 | 2.5: **missed** |

- **The everyday views got no faster.** Their ratio was 4.0, but DuckDB took 8.3 s in the earlier run. Two of them are over 10 times DuckDB
  plus a second: `top_overall` and `extremes_overall`, which DuckDB answers in 10 ms or so.
- Every answer equalled DuckDB's but for one rank in q49, where DuckDB divides in floats; exact fractions give Seamline's. No view was over 2.5 s stale.

| all views kept, one run each | ready, s | times DuckDB | worst staleness, s | longest commit, s | upkeep, cores | stored, GB |
| --- | --: | --: | --: | --: | --: | --: |
| TPC-DS: q87 and q88 **refused** | 537.6 | 42 | **484** (q67) | **6.3** | 6.1 | 3.1 |
| TPC-H | 31.9 | 10.8 | **18.2** | 2.7 | 5.6 | 1.1 |
| everyday: one **refused**, as the disk was full | 38.5 | 3.9 | 2.4 | 2.0 | 1.9 | 4.8 |

**With all views kept, TPC-DS and TPC-H miss the 5 s of staleness.** This load changes every small table in every epoch, and 8 cores can't keep that many
joins to them up to date. The first 60 TPC-DS views took 74 s, and the first 74 took 122 s; after those, epochs left almost no time for backfills.
The total is no better than the 530 s of `5d14cdb`. An earlier everyday run, with less disk, had four views refused.

`peers/results` at `78d33489` has each query; [the journal](join-rewrites.md) has the designs, and where the time goes.

## What the store holds

`seamline bench --rows 20000000 --standing 900 --rate 12000` prints this. It counts the bytes that the last commit names.

| MiB | tables | indexes | views' state | results | beyond results, times the tables |
| --- | --: | --: | --: | --: | --: |
| every view with private copies | 424 | 0 | 1,892 | 385 | 5.46 |
| with joins in place, in two runs | 425 | 51 | 1,614, 1,625 | 384 | 4.92, 4.94 |
| now, at `dda016a`, after 70 s of load | 448 | 227 | 1,182 | 456 | 4.14 |
| the same at 5M rows | 108 | 53 | 367 | 154 | 4.89 |

The target of 5 is met; less easily at small sizes, as groups don't shrink with the tables. At 20M rows the store's folder was
3,061 MiB before the eight new views, with what had yet to be collected: by that measure it is about 5.8, and **missed**.
[The journal](sharing.md) says what is shared, and what isn't.

With 40M rows, an index took 1.7 s to build. A read by its key then took 1.1 ms instead of 137, and one of 100 keys in a range 5.5 ms
instead of 148 (medians of 21, on 4 workers of 2 threads).

## Scale

Each worker is an EPYC VM of 2 cores and 8 GiB, with `--threads 2 --memory 4GiB`. There is one etcd, and a SeaweedFS machine for
every three workers. **Each figure is one run** unless several are listed. All runs were exact, but of the new views only one copy
in eight was checked, and of the standing ones one for each family. [journal/scale.md](scale.md) says what limits each.

```sh
seamline bench --connect URL --shard 1/4 --rows 1200000000 --rate 374400 --standing 900 --producers 8 \
    --scenario steady --seconds 30 --together --copies 8 --check-one-copy --trace 120.csv    # and 2/4 to 4/4 elsewhere
```

That is 900 standing views, with 5M rows and 1,560 changes a second for each core, and then 64 new views at once.

Since the table below was made, receivers limit what they are sent, and views that start together share indexes. On 8 workers:

| new views | seconds until all are ready | rows a second a core | most staleness, s |
| --- | --: | --: | --: |
| 64, at `87d0964` | 11.4 | 8.8M | 2.99 |
| 64, beside 1,000 reads a second, in three runs | 18.6, 23.3, 35.2 | 5.4M, 4.4M, 2.9M | 2.99, 3.55, 3.43 |
| 64 with `--private`, which is the work of the table below, at `5bfcb1d` | 53.3 | 1.9M | 3.99 |
| 192, near `8ad13ea` | 90.0 | 3.3M | 4.27 |
| 384, until a worker was frozen after 70 s | not finished or checked | 4.4M | 4.15; then **23 s** without a commit |

**120 machines have not been run again.** 120 processes on 24 machines have, at `dda016a`, with `--rows 30000000 --rate 1000 --private`:
64 views took 18.7 s, and staleness reached **5.71 s** at their start. A first try ended when a machine of the store ran out of memory.

| workers | 8 | 30 | 120 | 120, again |
| --- | --: | --: | --: | --: |
| commit | `7f00fe9` | `7f00fe9` | `43b2e6d` | with two changes since given up |
| *standing load:* most staleness, s | 3.15 | 3.34 | 4.49 | 3.68 |
| slowest barrier / commit, s | 0.50 / 0.58 | 1.21 / 0.78 | 1.75 / 2.11 | 1.14 / 1.10 |
| objects for each worker and commit, at most | 5.8 | 6.0 | 5.9 | 6.2 |
| a manifest, KiB | 794 | 669 | 564 | 571 |
| one worker, by its kernel: share of a core, MiB | 32%, 258 | | | 39%, 313 |
| the median machine, by its host: CPU, memory | | | | 32%, 27% |
| *backfills:* rows a second a core, first 60 s | 1.53M | 1.00M | 0.87M | 0.79M |
| the same, against 8 workers (target: 70%) | | **65%** | **57%** | **52%** |
| most staleness without a fault, s | **6.45** | **5.25**; **7.90** while being checked | 4.51 | **8.28** |
| the median machine, by its host: CPU, memory | | | 47%, 27% | |
| a worker is destroyed: until commits resume (target: 10 s) | | | **13.2** | **13.7** |
| and the most staleness, s | | | **18.86** | **20.65** |
| all 64 are ready after, s | 77 | 117 | 222 | 257 |
| rows a second a core over all that time | 1.31M | 0.86M | 0.45M | 0.39M |

The median machine is taken over the store's machines too, and others: about two in three were workers. 120 workers were not run
without a fault. With 32 new views, at older commits, 30 workers reached 1.16M and 0.74M, with 7.31 and 10.96 s of staleness.

![Staleness and scan rate with 8, 30 and 120 workers](scale.png)

### Ingest, and a thousand workers

`--scenario steady` with `--standing 7`, for one or two minutes.

| workers | changes a second | commit | most staleness, s | a worker: share of a core, MiB | |
| --- | --: | --- | --: | --: | --- |
| 30 | 3,000,000 | before `3bae375` | **7.56** | | all merged at once |
| 30 | 3,000,000 | `7f00fe9` | 4.23 | 14%, 169 | 21 MB a second sent by each |
| 119 | 3,000,000 | `43b2e6d` | **6.45** | | the median machine: 18% of CPU, 14% of memory |
| 1,008, nine to a machine | 5,000 | `43b2e6d` | **8.11** | 3%, 51 | the coordinator: 14 to 27% of a core, 66 MiB |

The full 3M is reached, and no higher rate was run. What threatens the 5 s is a slow upload or barrier on one worker, and not
processor time. With 1,008 workers barriers came 268 to 474 ms apart. Most took 0.35 to 0.7 s and the slowest 2.2; most commits took
0.6 to 1.1 s and the slowest 1.8. The 8.11 s came from a recovery, after a link fell silent for a reason that was not found.

### With 900 views

Each with `--standing 900`, and at `7f00fe9` unless said.

| | `seamline bench` | found | |
| --- | --- | --- | --- |
| recovery | `--scenario kill-worker --workers 3 --rows 20000000 --rate 10000 --views carrier_bids,region_daily --copies 60 --faults 6`, on one machine | commits resume within 2.21 s; at most 3.60 s stale | met |
| reads of one key, 1,000 a second | `--scenario point-reads --seconds 120 --rows 80000000 --rate 25000`, on 8 machines | median 4.4 ms, p99 12.8, slowest 1,006 | met |
| the same, while 64 views are built, at `87d0964` and `5bfcb1d` | `--together --copies 8` | median 6.9 ms at most; p99 **34.1, 33.5 and 35.3** | **missed** |
| 120 processes, on 15 machines | `--scenario steady --seconds 180 --rows 1000000 --rate 1000` | barriers 253 to 272 ms apart, at most 3.75 s stale; but **339 ms and 5.18 s** in one tenth of the run | **missed** |
| the same on 24 machines, at `dda016a` | `--scenario steady --seconds 30 --rows 30000000 --rate 1000` | at most 3.68 s stale; barriers 250 to **307 ms** apart | **missed** |
| creating a view, at `8ad13ea` | by hand, 60 times, on `--workers 2 --threads 1 --rows 100000` | **43, 38 and 37 ms** in three runs; beside one view, 31, 27 and 32 | **missed** |

An hour of updates and deletes, at `fbaaca0`:
`--variant churn --scenario steady --seconds 3600 --workers 3 --threads 1 --memory 2GiB --rows 2000000 --rate 10000 --standing 900`.

| minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| a worker's memory, MiB | 258 | 290 | 302 | 302 | 310 | 306 | 308 | 308 | 304 | 300 |
| files in the store | 958 | 682 | 665 | 689 | 673 | 700 | 682 | 668 | 652 | 634 |
| the store, MiB | 964 | 972 | 950 | 970 | 911 | 961 | 927 | 863 | 861 | 809 |

Staleness was at most 3.38 s. Throughout, a worker wrote 4.7 to 4.9 objects a commit, and a manifest of about 685 KiB.

### Sizing for 3M changes a second and 4 TB

At its full size the benchmark's marketplace, Quarrymint, has 120 workers of 16 cores. **3M changes a second and 900 views were never run together,** and the most that was
stored is 27 GiB of tables, which fitted in the machines' memory. The right column is arithmetic.

| | measured, on 120 workers of 2 cores | extrapolated, to 120 of 16 |
| --- | --- | --- |
| load | 374,400 changes a second, 900 views, 1.2 billion rows | 8 times the changes, and 56 times the rows |
| cores for the standing load | 47 busy, of 240 | about 375 of 1,920, if lookups cost no more in the larger state |
| eight new views at once | they scan 2.5 times the rows, at 209M a second at first | 100 s if that grows with the cores; 13 minutes if it doesn't; 26 at the rate of the whole run with its fault |
| a worker's memory | 313 MiB, beside the kernel's cache of 1.1 GiB of state | unknown: its state would be about 160 GB, and [state beyond memory](#more-data-than-the-machines-have-memory) is slow |
| the store | 4.9 times the tables, with all 964 views; since then 4.0, on 8 workers | about 20 TB, and 160 GB of cache disk for each worker |
| a worker's network | 14 MB a second in, 20 out | 110 in and 160 out, if all of it grows with the load; more in backfills |
| writes to the store | 6 objects for each worker and commit: 290 a second | 0.75 billion a month; 1.7 if bytes fill 8 more objects of 16 MB each time |
| reads from the store | not counted | few while the caches hold the state |

## Against the baseline

`seamline bench --rows 20000000` at the two commits alternately, on one idle EPYC: 3.4 times faster, by the medians.

| seconds in each run | until ready: baseline, `cd563f6` | `f26b46d` | most staleness: baseline | `f26b46d` |
| --- | --: | --: | --: | --: |
| speeding | 0.12, 0.15, 0.14 | 0.05, 0.05, 0.06 | 0.79, 0.92, 0.87 | 0.80, 0.76, 0.64 |
| carrier_bids | 0.42, 0.56, 0.44 | 0.25, 0.23, 0.21 | 0.44, 0.57, 0.46 | 0.56, 0.99, 0.85 |
| best_bid | 1.10, 1.64, 1.08 | 0.37, 0.33, 0.35 | 1.12, 1.66, 1.09 | 0.92, 1.32, 1.20 |
| lane_market | 0.91, 1.25, 1.03 | 0.20, 0.20, 0.18 | 1.14, 1.70, 1.14 | 0.93, 1.40, 1.21 |
| region_daily | 1.18, 1.60, 1.36 | 0.38, 0.32, 0.33 | 1.18, 1.62, 1.39 | 0.85, 0.67, 0.81 |
| lane_shippers | 0.38, 0.47, 0.39 | 0.16, 0.11, 0.19 | 1.21, 1.63, 1.41 | 0.95, 0.79, 1.00 |
| lane_top_loads | 0.32, 0.41, 0.37 | 0.12, 0.13, 0.14 | 0.41, 0.51, 0.46 | 0.28, 0.92, 0.32 |
| bid_depth | 0.15, 0.19, 0.18 | 0.04, 0.03, 0.04 | 0.40, 0.47, 0.40 | 0.32, 0.95, 0.36 |
| **all eight** (the worst in bold) | 4.57, **6.28**, 5.00 | **1.56**, 1.41, 1.49 | | |
| the whole run | | | 2.49, 2.70, 2.45 | 2.67, 2.76, 2.69 |

A worker's memory was at most 450, 491 and 459 MiB at the baseline, and 280, 292 and 293 now. Every view was exact.

## The baseline

Commit `cd563f65526b`, the first that did the whole job. Later ones are timed against it with this command:

```sh
cargo run --release -- bench --rows 20000000
```

Seconds to ready in three runs, on a 2.3 GHz Xeon that was busy with other work. All views were exact.

| view | run 1 | run 2 | run 3 |
| --- | --: | --: | --: |
| speeding | 0.12 | 0.11 | 0.16 |
| carrier_bids | 0.62 | 0.42 | 0.66 |
| best_bid | 1.66 | 1.57 | 2.18 |
| lane_market | 1.47 | 1.35 | 1.34 |
| region_daily | 1.67 | 1.37 | 1.60 |
| lane_shippers | 0.43 | 0.42 | 0.50 |
| lane_top_loads | 0.33 | 0.34 | 0.38 |
| bid_depth | 0.15 | 0.13 | 0.16 |
| **all eight** | **6.46** | **5.71** | **6.98** |
| most staleness, s | 2.52 | 2.67 | 2.69 |
| most memory of a worker, MiB | 459 | 489 | 489 |

### With millions of changes uncommitted

Commits are held, and the scans run on other workers than the partitions' owners. One run each, at `--rows 20000000`.
These are rate-limited and stale by design, so only their exactness counts.

| `--scenario` | changes uncommitted | rows scanned meanwhile | views |
| --- | --: | --: | --- |
| `uncommitted-before` | 8,077,558 when the views were created | 12,516,852 | all exact |
| `uncommitted-mid-scan` | up to 8,337,586 | 12,770,649 | all exact |

## Recovery

`seamline bench --scenario NAME --threads 1 --copies 5 --check-one-copy` at `e81b4b1`, on an 8-core EPYC with the cluster on 4 cores
and a folder store: 200M rows, 40 new views at once, and backfills of 93 to 169 s. Each figure is the worst of its faults,
in seconds. All views were exact. [journal/real-machines.md](real-machines.md) has the faults on ten machines.

| scenario | faults | until commits resume | scanned again | staleness, while away / on its return |
| --- | --: | --: | --: | --: |
| `kill-worker` | 10 | 2.00 | 1.80 (104M rows) | 4.59 / **7.44** |
| `kill-leader` | 11 | 6.08 | 1.58 (94M rows) | 6.43 / 2.94 |
| `join-drain` | 10 | 0.56 | none | 4.31 / **8.00** |
| the same at `fbf527a`, `--workers 3 --rows 330000000 --copies 3` | 10 | 2.05 | none | 3.85 / 3.29 |

"Scanned again" is the fall in `rows_scanned`, so it leaves out steps in flight and a view's later stages.

Since then, workers warm their caches before they gain partitions. At `0f8dac9`, on cores that other work kept busy and with the store
in memory, six kills gave commits again within 4.44 s, and 6.33 / 3.24 s of staleness. That run ended with a failed view, before its check.
The table has not been repeated; [journal/rebalancing.md](rebalancing.md#caches-are-warmed-first) compares warm and cold on a slow store.

## Freshness

`seamline bench --workers 2 --threads 1 --rows 300000000 --check-one-copy` with the flags shown: the standard load on a quarter
of the standard cores. The machines were 8-core EPYC VMs with the store in memory, one run at a time, and their memory touched once beforehand. **Their speed varied by up to 2.7 times,**
even on one VM, as the first row shows. All views that were checked were exact. At `ed7475f`:

| flags | backfills took, s | most staleness in each run, s | |
| --- | --- | --- | --- |
| `--copies 4` | 239, 125, 336 | 3.81, 3.65, 4.64 | |
| `--copies 2 --together` | 71, 77, 61 | 3.41, 3.39, 3.45 | |
| `--copies 4 --scenario slow-store` | 124, 134, 124 | 3.84, 4.37, 4.31 | |
| `--copies 4 --scenario small-memory` | 89, 95, 83 | 3.46, 3.33, 3.40 | at most 428 MiB |
| `--copies 4 --scenario hostile` | 173, 287, 207 | 3.81, 4.89, 4.14 | each self-join refused in 8 to 78 s |
| `--copies 1 --scenario hostile --unprotected` | | **20.4** | the control |

By our mistake, the second hostile run shared its cores with another cluster's loading for a minute and a half.

### Near capacity

These runs are from before commits clocked themselves. [Later ones](busy-cluster.md#what-it-came-to) are at higher loads, and **the jump to 90% held in only three of five.** [The latest](five-seconds.md#runs-to-their-end) are from after the fixes.

Capacity is what the cluster takes in ten seconds at saturation, just before. **The jump to 90% holds. A load of 70% that lasts for
minutes does not always.** [journal/near-capacity.md](near-capacity.md) has the causes, and the worse runs on the way.

| flags | commit | backfills took, s | most staleness in each run, s |
| --- | --- | --- | --- |
| `--scenario load-steps --standing 60 --copies 2 --together` | `ed7475f` | 112, 124, 92 | **7.57**, 4.38, 3.53 |
| the same, once long data epochs each commit | `f26b46d` | 103, 114, 101 | 3.79, 3.69, 3.34 |
| the same, with that change before it was committed | | 83, 105, 108 | 3.57, 4.62, 3.90 |
| the same with `--threads 2 --copies 3` | `ed7475f` | 84, 100, 71 | 4.32, 3.93, 3.45 |
| `--scenario heavy-load --threads 2 --rows 200000000 --views lane_market` | `ed7475f` | 34, 25, 28 | 3.10, 2.88, 2.94 |
| `--scenario heavy-load --standing 60 --views region_daily --copies 8` | `ed7475f` | 283, 308, 188 | 4.21, 4.22, 3.36 |
| the same | `f26b46d` | 283; two stopped | 4.51, **135**, **35**; both still rising |
| the same at both commits, side by side on a busy Xeon | `ed7475f`, `d2961d1` | the sixth and the seventh view were refused, after 400 and 520 | **8.54**, **9.68** |
| `--scenario heavy-load --rows 200000000 --standing 120 --views speeding,region_daily,lane_shippers --copies 12` | `18a134a` | stopped after 32 views | **6.14** |

In the two runs that were stopped, the cluster came to take less than the load, with its backfill held back as far as it goes; one took half of
its measured capacity. The machines may have slowed, but we didn't show that. On the Xeon, both runs held for five minutes, while the changes came to
a third of the history and the epochs' cost rose by a third.

**Is it timid?** No fixed limit has beaten having none, which mostly keeps the 5 s too. Governed against `--unprotected`, side by side on a busy
Xeon, with `--rows 200000000`; the target is 1.3:

| flags | commit | seconds | ratio | most staleness, s |
| --- | --- | --- | --- | --- |
| `--copies 3` | `ed7475f` | 97.0 / 92.4, 95.0 / 84.6 | 1.05, 1.12 | 3.60 / 4.04, 3.80 / 3.99 |
| `--copies 2 --together` | `ed7475f` | 64.4 / 56.6 | 1.14 | 3.39 / 3.44 |
| `--copies 4` | `18a134a` | 184.5 / 166.4 | 1.11 | 4.72 / **5.62** |

![Staleness and scan rate over time, from --trace and tools/bench/plot.py](freshness.png)

## Kafka and PostgreSQL

Orders of eight fields, of which a third update an earlier one, go into a table with a key and an aggregate view. The clock
stops at the commit of the last, and the view is then checked. Three runs each: Kafka's at `f26b46d` on an idle EPYC,
and PostgreSQL's earlier, on a machine that other work kept busy.

| `seamline bench` | a second | for each core | for each second of processor time | target |
| --- | --- | --- | --- | --- |
| `--source kafka --workers 4 --threads 1` | 1.35M, 1.41M, 1.39M | 338,000, 352,000, 347,000 | 412,000, 419,000, 394,000 | 200,000 a core |
| `--source URL --workers 2 --threads 1 --changes 3000000` | 150,000 to 173,000 | 75,000 to 86,000 | 212,000 to 269,000 | 50,000 |
| the same: the copy of a second table | 594,000 to 983,000 | 297,000 to 491,000 | 877,000 to 901,000 | |

Kafka's 20M messages of 141 bytes wait in mock brokers, in 400 partitions. PostgreSQL 15 (`fsync` off) is written in
transactions of 100 rows while the table follows, so its own speed bounds that figure: the table was 0.6 to 2.3 s behind at the end.

Those runs include each Kafka batch's wait for its [topic's id](sources.md#a-deleted-topic). On a machine with two to three
runnable threads for each core, eight earlier ones gave **147,000** to 259,000 a core.

## Pausing and dropping in a jam

`seamline bench --scenario jam --workers 2 --rows 200000000 --views lane_market`, once, at `e81b4b1` on an 8-core VM. The cluster
is given all the changes that it will take. The statement's answer waits for a commit: on a crowded machine that once took 17 s.

| seconds, in five tries | until the scan last moved | until the answer |
| --- | --- | --- |
| pause | 0.23, 0.30, 0.32, 0.36, 0.32 | 0.57, 0.93, 0.52, 1.63, 1.11 |
| drop | 0, 0, 0, 0.20, 0.19 | 0.34, 0.65, 0.48, 0.72, 0.84 |

## Workers that are only for backfills

`seamline bench --scenario scanners --workers 2 --threads 1 --rate 25000 --standing 7 --rows 60000000 --together` builds the
eight views, and then again with four scanners added, whose caches are empty. All were exact. The machine was as crowded as above,
so these are rough; and there a scanner's priority wins it time that an idle machine would give anyway.

| scanners' priority | seconds without | with | speed-up |
| --- | --- | --- | --- |
| the lowest, as it first was (a release build) | 16.69 | 24.65 | **0.68** |
| the usual (a later development build) | 25.56, 27.34, 30.15 | 17.73, 20.51, 11.58 | 1.44, 1.33, 2.60 |

## More data than the machines have memory

These runs are of an engine that mapped its cache files. [The journal](cache-costs.md#state-of-ten-times-the-memory) has shorter ones of the paged cache that replaced it.

Two workers on EPYC VMs of one core and 4 GiB, 8.35 GB between them, with `--memory 1GiB`. SeaweedFS, etcd and the load are on other
machines, which two such clusters shared in all runs but the first. The load is the standard run's for each core, with its 30 standing views:

```sh
seamline bench --connect URL --rows 900000000 --rate 25000    # with --seed and --keep FILE, a second run doesn't reload
```

**With 3.2 times as much data as memory, all was exact and the 5 s held through the backfills. One run of two also held it through the checks; in the other,
three merges broke it. With 4.3 times, the one run missed.**
The checks read views of 70M and 88M rows. Each column is one run, from empty machines.

| | 900M rows, before | 900M | 900M, `--together` | 1,200M |
| --- | --- | --- | --- | --- |
| engine | before `4ab8bc7` | `4e43d9d` | `3ad714b` + `1034462` | `3ad714b` + `1034462` |
| tables + views, GB | 20.5 + 6.4 | 20.5 + 6.3 | 20.4 + 6.3 | about 36 |
| times the machines' memory | 3.2 | 3.2 | 3.2 | 4.3 |
| most memory of a worker, mapped files aside, MiB | 428, midway | 449 | 504 | 558 |
| the eight views, s | 235 | 315 | 349 | 681 |
| most staleness meanwhile, s | 4.33 | 3.78 | 3.73 | **5.79**; over 5 for under 2 s in all |
| and while they were checked | **8.45** | **7.58** | 4.39 | not known |
| answers | exact | exact | exact | not checked |

The last run's first check failed with a clear error, as SeaweedFS had lost a volume when it compacted it after its disk had filled.
Views' state alone was larger than the machines' memory only in an earlier run, which was stopped unchecked.
[The journal](beyond-memory.md) has that and the other earlier runs, which reached 35 s, and the causes.

## Limits that earlier builds showed

- Admission counts a view's processor time when it is created, but not its waits for the store, its merges, or what it will cost once its tables have grown. In [eight runs each](five-seconds.md#runs-to-their-end) on two threads,
  private views at 70% of capacity went over the 5 s in seven, by up to 30 s; 32 private views in turn in five, by up to 22 s; and a jump to 90% in one, barely. A slow store, and 70% with no new view, stayed within them.
- After a minute's overload, a cluster at 70% of capacity took two minutes to catch up in one run, and was still falling behind after three in the other.
- With tables somewhat larger than `--memory`, views that are built under a heavy load took twice as long at `989a164` as at `ddf6b6f`, which used all of the machine's memory
  ([figures](cache-costs.md#the-problem)). The cause is only partly known. There, a jump to 90% of capacity has cost 14.5 s of staleness.
- When last run on 120 machines, a core backfilled at 57% of its rate on 8. Starting 64 views at once keeps the 5 seconds on
  8 workers, but has cost 5.7 s on 120 that shared 24 machines ([figures](past-runs.md#scale)).
- With 900 views on 8 machines, a lost worker or leader has cost up to 5.4 s of staleness, or 4.6 s with `--commit-every 3` ([the runs](failover.md)).
- During backfills, one read of a key in a hundred has taken over 30 ms on 8 machines, and 11 ms on one ([figures](past-runs.md#with-900-views)).
- When one of SeaweedFS's three machines lost power, commits stopped for 51 to 100 s, which is 15 to 40 s longer than the bucket was out
  ([the runs](real-machines.md#with-subscribers), at `d2961d1` and before). Requests on dead connections [are now made again](bugs/timeouts-for-whole-requests.md), and on one machine commits
  resume within 10 s. Real machines have not been tried since.
- Among 120 workers, commits resumed 13 s after one was destroyed ([the runs](past-runs.md#scale), at `43b2e6d`). That has not been run again either.
- **A needless recovery** in the simulation's seed 2000045, at `00dbe26`. That seed now draws another history, and passes.
- **A view was refused** for the size of one row's output in the SQL fuzzer's seed 356216406, [before `2233ae8`](ties.md#the-fuzzer). That seed passes, there and at `be624ef`.
