# What an epoch costs with many views

## The problem

900 views on four cores at 50,000 changes a second took barriers of up to 3.3 s, and reached 6.6 s of staleness:

```sh
seamline bench --variant retention --workers 2 --threads 2 --rows 50000000 --rate 50000 --standing 900 \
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

## Not built

**Sums without a stored result.** What is left is mostly the 533 sums. Each looks up a group's old total only to retract the old row of its result. If reads computed
that row from the totals, as in ClickHouse's `SummingMergeTree`, an epoch would do no lookups for them, and write a third of the rows. Views on such views, subscriptions and overflow
errors would all need another path.
