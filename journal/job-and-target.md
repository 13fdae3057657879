# The job, and the target

## The problem

An analyst adds a view over months of live data and waits. Streaming engines make that wait long, because they push
history through the machinery that was built for trickles: row by row, with a state lookup and an intermediate result
for each. We knew from timing peers on the eight views of the Quarrymint benchmark, over 20M idle rows on 4 cores:

| DuckDB, from Parquet | PostgreSQL | Flink, heap state | Pathway | Flink, RocksDB |
| --: | --: | --: | --: | --: |
| 1.3 s | 15.6 s | 72 s | 105 s | over 208 s |

DuckDB computes the answer once and can't maintain it, so it is the limit. The gap to Flink is 55 times.

## What we chose to measure

**Time to ready**, from sending `CREATE MATERIALIZED VIEW` to the first row read on another worker, with the live load
on. It counts only if the answer is exact, the state is committed, and standing views stay within 5 s.

We turned down rows scanned a second, which hides everything after the scan, and steady-state throughput, which is the
second number and not the first.

## The size to build for

Quarrymint has 900 views, 3M changes a second and 4 TB on 120 workers. Three pieces of arithmetic follow, and each
fixed something before any code was written.

| if | then | so |
| --- | --- | --- |
| each view aligned its own barriers between each pair of workers | 900 x 120 x 120 x 4 = 52M messages a second | one frame for each pair of workers and round carries all views |
| each arrangement had its own file at each commit | over 100,000 objects every 2.5 s | a worker packs all its new runs into one object, or a few |
| state were a row store, scanning 4M rows a second a core | 40 scans a day of 40 billion rows would keep 5 cores busy just decoding | state and execution are columnar |

## What the first version leaves for later

Epochs run in lockstep and don't overlap, other than with uploads and scans. A late epoch makes the next one larger and
cheaper for each row, so we expect to miss pipelining only at high worker counts. That is a guess, not a measurement.
