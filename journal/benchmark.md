# How the benchmark checks answers and measures staleness

## Checking a view while the load runs

The standard run has 200M rows, and a view must be checked at a moment when changes are still flowing: stopping the
load first would never look at an epoch that has writes in flight. The check may use nothing of the engine's.

A view and `seamline.source_offsets` are read in one transaction. The offsets say how many changes each table holds at
that epoch, so what is needed is the tables' contents as a function of those counts. Keeping a copy of what was sent, or
loading it into another database, would cost as much as the system under test; neither was built. Instead every row is a
pure function of (seed, key, version), and the n-th change a pure function of (seed, n). A table is then four bytes for
each key, its latest version, and `tracking`, which only grows, is nothing at all. The query is run from scratch, drawing
only the columns that it needs.

At 200M rows and 30M changes, in a dev build on a shared 32-core machine, recomputing took from 0.1 s (`speeding`) to
3.3 s (`best_bid`, with 19.8M groups), and the process peaked at 3.7 GiB. That peak is the groups, not the tables.
Both sides are sorted and compared whole, rather than by a digest, so that a failure names its rows.

Each view is said twice, in SQL and as a small description for the oracle, which could disagree. They were compared once
outside the engine: the batches of a 200,000-row workload and 70,000 changes were applied to PostgreSQL 15, and its rows
for the eight views and 120 standing ones (406,953 in all) equalled the oracle's. The tests keep a smaller check of the
same kind, and show that a missing, repeated or altered row is noticed.

The price of purity: the n-th change can't know which keys are deleted, so an update that hits one brings it back, and a
delete that hits one does nothing. An update draws all columns afresh but keys, times, references and a bid's shipment.
Pings arrive five to a shipment but faster than shipments do, so their ids run ahead; no view joins the two.

## Staleness

A probe that records "how old was what I just read" samples only the moments at which the cluster answered, and so
misses a stall. Here a clock writes what falls due into a ledger every 25 ms, whatever the producers manage to send.
Each finished read of a standing view moves a frontier to the oldest batch that it didn't show. Staleness at *any* moment
is that moment less the frontier, so the maximum and the 99th percentile are over time, not over reads. The 25 ms of
batching and the probe's 50 ms pause both count against the cluster.

Staleness is the worst over all ready views. Reading 900 of them twenty times a second would be a load of its own, so each probe
reads one standing view, in turn, and every view that `seamline.views` lists as trailing. The turns would show a view that is late without
being listed. A run fails if any view trails but a scenario's hostile ones.

The figures cover the time from the start of the load until the checks have ended. Those read whole views, and every standing
view in the standard run; the staleness meanwhile is also printed on a line of its own.
Peak memory covers the whole run.

A run fails if staleness passes 5 s, unless `--max-staleness` gives another limit, or its scenario holds commits, floods the cluster, or kills or
silences nodes. A refused view fails it too, but for `heavy-load` and `load-steps`: there the last line counts it in `refused=N`, with any view
that reads it, and the views that were built are checked. A run that fails or is interrupted under load still ends with the staleness so far, after `exact=unknown`.

## Scenarios prove their own premise

An exact view says nothing about uncommitted writes if none were uncommitted. So the two scenarios that hold commits fail
unless the producers count enough changes as sent and unacknowledged all the while that each view scans a quarter of its
rows; unless the commits that follow hold that many; and unless every scan ran on a worker other than the one that an
ordinary, paused view shows for the same partition.

To see that they can fail, replicas were made to leave out the runs that are still in memory. Both scenarios, at the size
that `./test` runs them, then failed, though before the oracle had its turn: reading the new view met a row that had been
retracted but never added.

## Being fair to the peers

A slow peer flatters us, so each doubt went the peer's way. DuckDB first read a Parquet file for each million rows. At 50M
rows that cost it 1.35 and 1.37 s of each core, against 1.27 and 1.26 with one file for each table, so it now gets one.
Keeping the order of rows, and caching the files' metadata, made no difference that we could see.

We had looked because DuckDB took 9.1 s for 200M rows on one machine, where about 6 were expected. The files were the wrong
guess for most of that: on the next VM, of the same kind, the baseline too ran twice as fast. So figures are only compared when
one machine produced them in turn.

Flink gets CSV files with only the columns that a view reads, is told that `tracking` only grows, and doesn't wait for a last
checkpoint. Its answers are discarded unchecked, and RocksDB, which is slower, isn't run.

## Variants

A variant changes how a value is drawn or typed, or adds columns that are functions of others, so the one oracle checks
them all. NULL is the largest `i64`, which sorts where PostgreSQL puts it. The price: a composite key's first column
follows from its second. The engine isn't told that, and must sort, join and group by both.
