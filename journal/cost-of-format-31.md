# What the changes of format 31 gain and cost together

`7216076e` and `1fd737c8`, as release builds, three times in turn on a 32-core EPYC. Four benchmarks ran side by side, each on its own cores, with the stores in memory. Every run of `seamline bench` that ended was exact.

| | `7216076e` | `1fd737c8` | goal |
| --- | --- | --- | --- |
| the standard run, `ready_total_s` | 6.07, 5.88, 6.50 | 6.71, 5.65, 6.69 | DuckDB's time, which was not taken here |
| `--workers 2 --threads 2 --memory 2GiB --rows 40000000` | 3.96, 4.39, 3.68 | 4.12, 3.32, 3.80 | |
| `--workers 3 --threads 2 --rows 50000000 --scenario slow-store` | 10.82, 11.63, 11.89 | 11.22, 13.83, 11.68 | |
| µs for a change: `--scenario steady --standing 900 --workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000 --seconds 60` | 35.1, 32.3, 36.3 | 36.9, 32.4, 35.5 | 15 |
| bytes written for a change, in those runs | 649, 661, 669 | 638, 644, 662 | 400 |
| ms that a data epoch costs one of six workers, [under 900 views](following-changes.md) | 262, 250, 276 | 165, 151, 151 | 60 |
| bytes that a commit of ten rows writes under a [truncated `max`](rewritten-state.md) | 4,808,242 | 8,038, 8,217, 8,204 | about the 7,360 of one that isn't |

Only the last two rows differ by more than the noise. The standard run's median is 10% higher, and its best run 4% lower; three runs can't tell whether it has slowed.

## Runs that told nothing

- `--variant sliding --seconds 140` didn't end within its 190 s, with either commit. So the drift of a change's cost over minutes is not measured.
- An earlier comparison ran six benchmarks on one disk. Of 15 runs, 10 of `7216076e` and 13 of the newer commit were over 5 s stale, and times to ready varied tenfold. With the stores in memory, none of those that were repeated was late.
  In that comparison, a change under `--variant scattered` at 1 GiB took 153, 165 and 150 µs before, and 191, 147 and 144 after, so the changes to [the cache](cache-share.md) showed no gain in time.
