# What an epoch costs with many views

## The problem

900 views on four cores at 50,000 changes a second took barriers of up to 3.3 s, and reached 6.6 s of staleness:

```sh
seamline bench --variant sliding --workers 2 --threads 2 --rows 50000000 --rate 50000 --standing 900 \
    --scenario steady --seconds 3600 --check-one-copy --views speeding --seed 1 --max-staleness 5
```

**The wrong guess** was a fixed cost for each flow, with repeated predicates and group keys. A flow's fixed cost is 50 to 100 µs, and filters, grouping
and sorting together were about an eighth of the time. `cpu_cores` in `seamline.views` showed where the rest went: 145 of the 900 views took five sixths of it,
nearly all in **point lookups**. A lookup searches 10 to 15 runs for each key, at 1.5 to 2 µs a key, and more once the state outgrows the memory cache.

| family | views | cores at `961e5b8`, in minutes 4 and 17 | now, in minute 13 | |
| --- | --: | --: | --: | --- |
| top N | 44 | 1.05, 0.53 | 0.07 | pruning |
| `min` and `count(*)` of many groups | 27 | 0.53, 0.35 | 0.06 | shared lookups, small groups |
| large join | 18 | 0.35, 0.33 | 0.11 | shared lookups |
| `count(DISTINCT)` | 44 | 0.30, 0.26 | 0.11 | small groups |
| `min` and `max` of four groups | 12 | 0.22, 0.07 | 0.07 | |
| sums of few groups | 533 | 0.37, 0.40 | 0.36 | |
| small join | 89 | 0.12, 0.16 | 0.36 | more are now broadcast joins, which rescan |
| filter | 133 | 0.01, 0.01 | 0.01 | |

Each is a sample of five seconds, and leaves out the shared lookups, which are charged to the index or table: under 0.1 in all. The store's own work
on the heads of keys ([dead-rows.md](dead-rows.md)) is in the new column too.

## Three designs

**Flows share their lookups** (`dataflow/runtime/shared_lookups.rs`, `store/read/prelocated.rs`). Each flow filters its changes and says which keys it
wants; one task looks up the union, and merges the rows of small keys into one block. Two simpler ways were rejected. Looking up all changed keys
unfiltered would cost a few narrow views a hundred times their own work. Running the filters in the shared task would take users' expressions out of their views' budgets.

**A top-N skips changes that rank below its winners** (`dataflow/operator/top_n.rs`). The winners are in the view's result, under the same key, so this needs
no new state. Other engines keep a cache of them in memory, which is cold after a failover. An arrangement of cutoffs would have served every top-N, but would
double the writes of the commonest one, which keeps the latest row of each key. The price: it applies only where the view outputs its key and its first ordering column.

**Small groups are counted in a shared index** (`sql/rel/small_groups.rs`). A private total for each (carrier, shipment) is as large as the rows, and 30 views each had their
own. The planner now estimates from a sample how many rows a change will find in its group. At 32 or fewer, a filtered `DISTINCT` or `count(*)` reads an index. Choosing
without statistics was rejected: a `DISTINCT` of five values would have built an index of the whole table.

The same estimate keeps a filtered side of a join from being summed ahead of it, so that such joins share an index too.

## An hour

One run each, on a virtual machine of six cores, with the command above. The binary had all three designs, but not that last step for joins. **Both runs missed.**

| changes a second a core | 12,500 | 25,000, with `--rate 100000 --memory 8GiB` |
| --- | --- | --- |
| mean barrier in each ten minutes, ms | 952, 826, 901, 942, 962, 1071 | 1134, 1094, 1131, 1225, 1170, 1536 |
| the last ten against the second (target: 10%) | **+29.5%** | **+39.4%** |
| the store's live bytes, likewise | +3.7% | +2.3% |
| most staleness in the first 50 minutes, s | 4.29 | 4.74 |
| in the last ten (target: 5) | **5.31** | **6.06** |
| the folder, against what the last commit names | 1.26 to 1.30 | 1.25 to 1.29 |

Both were exact, in the one view of each family that was checked.
From the second ten minutes to the fifth, barriers crept up by 16% and 7%, and the cause of that was not profiled. Both runs then slowed down in the same ten minutes of the clock, although one had made twice
the changes; the 5.31 s came from a commit that took 1.8 s longer than any barrier. That points to the machines' hosts, but nothing shows it, and the runs were not repeated.

The store held 3.11 times the tables beyond the views' results, where it had held 4.02. With the step for joins it held 3.00, after five minutes.

## From 30 views to 3,000

`--rows 10000000 --rate 20000 --standing N --scenario steady --seconds 60`, on 2 workers of 2 threads, in turn on one machine. One run each, at `961e5b8` and then at `04ad847`.

| views | 30 | 300 | 900 | 3,000 |
| --- | --- | --- | --- | --- |
| the workers' cores | 0.33, 0.37 | 1.10, 0.96 | 1.46, 1.46 | 3.73, 3.72 (saturated) |
| mean barrier, ms | 24, 41 | 168, 142 | 539, 487 | 2,732, 1,632 |
| commits a second | 1.05, 1.05 | 1.20, 1.15 | 0.53, 0.55 | 0.35, 0.55 |
| most staleness, s | 1.09, 1.11 | 1.17, 1.45 | 2.72, 2.76 | 7.62, 4.55 |
| creating a small view, without load, ms | 40, 54 | 44, 37 | 43, 51 | 111, 98 |

Thirty times the views take four times the cores. But that was so before, and much of it comes from fewer and larger epochs. On these small, growing tables **today's gain is slight below 3,000 views, and 30
got slower.** On another machine `2bfdc0d` had halved the barrier of 900 views, from 595 ms to 308; what took that back was not traced. The suspect is the rescans of broadcast joins,
which were 30% of the views' time in the last run with retention. Creating a view costs about the same up to 900 views, and twice that beside 3,000.

## Not built

**Sums without a stored result.** What is left is mostly the 533 sums. Each looks up a group's old total only to retract the old row of its result. If reads computed
that row from the totals, as in ClickHouse's `SummingMergeTree`, an epoch would do no lookups for them, and write a third of the rows. Views on such views, subscriptions and overflow
errors would all need another path.
