# A broadcast join that falls behind its small side can't catch up

**The problem.** A join of four tables [was seen](analysts-views.md#what-is-left) to broadcast 560,000 UUIDs of a busy table. Six such creations did not end within 50 s, on a crowded machine, where others took 2 to 4 s.
**Those six were not reproduced,** as their schema was not kept. But a fault with the same symptom was. [The last section](#a-rescan-that-never-gets-shorter) has another, and the cure of both.

All figures are of release builds with 2 workers of 2 threads and 2 GiB, unless they say otherwise. The machine had two to four runnable threads for each core, and the store was on a tmpfs.

## With enough processor time, the plan is a good one

`refund_chain` of `peers/run payments`, at 4M rows, broadcasts its 392,000 accounts or not, as the samples fall. Under 20,000 to 100,000 changes a second, on four cores, 15 creations took 0.5 to 3.1 s.
With `broadcast_joins = never` it took 0.5 to 1.7 s.

Two other views broadcast a side of about the reported size, and had 50,000 random updates a second, all to a table on that side:

- `by_country` of that schema, at 5.7M rows, with `broadcast_joins = always`: 559,000 accounts, and 4M payments. The planner itself would partition this join.
- A shop's 2.8M items, joined with their orders, users and products, for a fifth of the orders. The planner chose to broadcast 520,000 orders, each with its user's country. The updates were to the users.

| three runs each, the two plans in turn | `by_country`, broadcast | partitioned | the shop, broadcast | partitioned |
| --- | --: | --: | --: | --: |
| seconds to ready, on four cores | 0.4 to 0.8 | 0.6 to 0.9 | 0.4 to 0.6 | 0.8 to 1.1 |
| the workers' cores in the next 4 s; 0.14 to 0.28 without the view | 0.61 to 0.77 | 0.24 to 0.33 | 0.36 to 0.58 | 0.27 to 0.41 |

So the planner is right about what it prices, which is the backfill. It doesn't price upkeep: its statistics are a row count and a sample, and have no rate of change.

## With too little, it collapses

Both workers were then pinned to one core, beside four to ten busy loops.

| seconds to ready | broadcast | partitioned |
| --- | --- | --- |
| `by_country` | not ready after 30 s, in all five runs | 5.5, 8.6, 15.0 |
| the shop | 9.2; and not ready after 30 s, but 2 s after it had three cores | 11.2 |

**In two of those five runs, the workers got three cores after 30 s, and that did not help.** One was cancelled after another 30 s. The other was refused with `53000` after 107 s and 243 core-seconds, for a view that takes one.
These are the catch-up steps of the first run's join, on one worker with 256 partitions, from `SEAMLINE_LOG=seamline=debug`:

| seconds since `CREATE` | partitions caught up | processor time for each, ms |
| --- | --: | --: |
| 0 to 8 | 256 | 0.7 |
| 8 to 18 | 256 | 1.2 |
| 18 to 28 | 309 | 6 |
| 28 to 48 | 532 | 35 |
| 48 to 58, in chunked catch-ups | 69 | 140 |

The log shows the growth. Its cause was found by reading `dataflow/backfill`:

1. A step catches up on a *page* of whole partitions, and takes fewer at a time as the backlog grows (`Step::attempt`). That divides the changes of a partitioned input.
2. But every partition needs all changes to a broadcast input. So each page unpacks and sorts that whole backlog again, and a round costs about the backlog's square. A longer round leaves a longer backlog.
3. Once the backlog is too large for a step's memory, fewer partitions don't make it smaller. Each partition then gets a chunked catch-up of its own, which scans it twice, against the small side as it was and as it is.
   A round of 256 then takes 35 core-seconds on each worker, and by its end the backlog is too large again.

The partitioned plan has no such loop, as each partition has only its own changes. Nor can a new view change its plan: only a ready one is [built again](rescans.md) without its broadcasts.

## Options

| option | |
| --- | --- |
| broadcast fewer UUIDs | Not taken. The shop's view would take twice as long in the usual case, and nothing in the loop depends on the key's type. |
| price the small side by its rate of change | Not built. The workers count recent changes for admission, but samples don't carry them. It would not help a table that turns busy later. |
| unpack a broadcast input's backlog, and build both hash tables, once for all partitions of a round | Not built. It removes the cause, but changes how every catch-up is cut and what memory it holds. |
| start a new view again with partitioned joins, when its catch-ups keep growing | Not built. It would also spare a view whose upkeep is too dear to be admitted. |

**Wrong guess:** that the hash table no longer fits, as [it once didn't](ready-beside-duckdb.md). With 1 GiB and 20,000 changes a second to all tables, the broadcast `by_country` was ready in 1.4 and 1.7 s.

## A rescan that never gets shorter

A join of 4M wide rows with a table of 5,000, which had five updates a second, once stayed at `live load` for minutes after its scan. We made such a schema: 26 columns, 2 workers of 2 threads and 2 GiB,
12 standing views, and 50,000 changes a second. These are single runs of 0.33.0 on five cores, beside compilers on the others.

| bytes in a row | the view | seconds to ready |
| --: | --- | --- |
| 400 | all columns of the join | 29, of which 8 after the scan |
| 400 | a hundredth of its rows | 2.4 |
| 400 | sums that can be taken before the join | 4.1 |
| 1,100 | a sum over both sides, by the small table's name | scanned in 6; not ready after 50, and 36 core-seconds |

**Wrong guess:** that the small side's backlog grows, as above. It stayed at a few rows. But any change to it has the large side scanned, and a new view has no [local index](local-indexes.md).
Once the rows no longer fit in memory, that took about 3 core-seconds on each worker, for five changes or for fifty. A view counts as caught up if it is half a second behind, or if its last pass took a quarter of a second. Neither could ever hold.

| option | |
| --- | --- |
| give new views local indexes | Not built. It helps neither a computed key nor a worker without room, and not the collapse above. |
| let a view join although its pass is long | No. Its first epoch would make the others late, and it would then trail. |
| price rescans at `CREATE` | The planner has no rates of change. |
| **start again with partitioned joins** | Chosen. A ready view already ends so, in a shadow, and a new one needs none. |

It starts again once its rescans since the scan's end have cost as much as all its other steps, plus half a second, and it is still behind. So it loses at most about one backfill, as a ready view does. The same rule ends the collapse above.
The last view in the table was then ready after 16 s, on a debug build: 8 to scan, 2 of rescans, and 6 for the second backfill.

Still as they were: pages are sized as if partitions divided a broadcast backlog, large catch-ups go through the bucket, and unfinished views share the time that a pass may take.
