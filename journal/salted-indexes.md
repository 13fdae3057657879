# Salted indexes and joins

## The problem

[On 120 workers](day-on-120.md) one carrier had 14% of the bids, which is 17 workers' shares. Its owner got 766 MB where another got 189, and everyone waited.
[Salting](hot-keys.md) began only at a fifth of the rows, whatever the cluster's size, because a salted arrangement could not be shared. Joins were never salted.

We measured first. `seamline bench --variant hot-key --rows 12000000` filled 32 workers of one thread, and five views were created in turn with `broadcast_joins = never`.
The figure is what a worker received meanwhile: its sockets' bytes, and its reads of the bucket, in one run each.

| view | most MB, before | over the median | most MB, after | over the median | all workers' MB, before and after |
| --- | --: | --: | --: | --: | --- |
| bids joined with shipments, of which one has a third | 8.4 | 8.4 | 1.7 | 1.3 | 38, 43 |
| bids joined with carriers | 9.5 | 13.9 | 2.1 | 1.5 | 36, 44 |
| the least bid of each shipment | 7.5 | 11.3 | 2.0 | 1.2 | 28, 51 |
| each carrier's first three bids | 3.3 | 1.8 | 3.2 | 1.5 | 62, 67 |
| each lane's top three loads, truncated | 0.8 | 1.5 | 0.7 | 1.2 | 17, 18 |

The last two were salted before, but the first of them only in a private copy, and only for the first view of its order.
With the standard data on 120 ranges of partitions, the fullest range of an index by carrier has 31 times the median's rows unsalted, and 1.7 times salted (`the_benchmarks_carriers_are_spread_over_120_workers`).

## The options

| | why not |
| --- | --- |
| Salt every key | A second phase would store every salt's best of every key, and a join would copy its whole other side for each salt. |
| Two joins: cold keys as before, and hot ones salted | It leaves a table that is read in place where it is, and a cold key has no second phase. But each join and ranking has twice the flows in every epoch, and each input two indexes. |
| Broadcast the hot keys' partners, and store none of their rows | A change to a hot partner would rescan the large side. |
| Change the list of hot keys in a live arrangement | Stored rows would have to move in one epoch, or retractions would need the list of their time. |
| **A salt in the key, from a list that is fixed; another list gets a shadow** | chosen |

Only the last was built. No operator changed: a salt is one more column of the key.

- **The salt is a hash of the index's own columns,** not of the primary key. Equal rows still add up, so a `max` of 125 speeds isn't stored once for each salt. A table's hidden key would also move with each added column.
  The columns are named in the salting, so that a wider index deals alike and a view can move to it with its second phase intact.
- **A choice belongs to a site,** which is a relation's columns and their reader, and not to an operator's number. So it outlives the loss of a broadcast join or a truncation. On over five workers such later sites are sampled at creation too.
- **The leader makes lists agree.** Two samples differ at the margin, and views that are created together don't see each other. Each view says which keys it needs, and adopts an earlier list that has those.
- **Salts grow with the cluster,** four for each worker. With 128 on 120 workers the fullest would get four or five. Hashes of hot keys have 32 bits: with 16, a list of 50 would take 0.08% of all other keys for hot, and 512 copies of those are 40% more rows.
- **Salting must pay.** A key needs more than a worker's share of all that is then stored, a join's other side included. A filter that leaves few rows counts against copying a table that could be read in place.
- **No flapping.** A ready view is built again only at twice that bound, never for a key that has cooled, and keeps the keys that it was built for.

## What it costs

On four workers the standard data is not salted, and its plans are as before. With the hot-key data the two joins now are: their busiest worker receives 7.1 MB for 8.0, and 7.7 for 12.1, but the first stores the shipments again, so all together receive 28 MB for 21.
On eight workers under 140 standing views and 20,000 changes a second, a change cost 41.0 µs before and 41.5 after, in one run each of debug builds on a busy machine.
The least bid of each shipment nearly doubles its bytes, as its second phase and its counts have a row for each key.

**Time to ready was not compared on a quiet machine, and nothing here has run on many.**

## Can the checks fail?

| planted mistake | a seed that caught it |
| --- | --: |
| A salt depends on the row's place in its batch | 0 |
| An outer join is salted on its right side | 24 |
| The last salt gets no copies | 76 |
| Each salt passes on its first rows, not its best | 5000005 |

The first three were switched on in one build, in turn. A first form of the last touched only private copies, and 300 seeds missed it.

## Wrong guesses

- *Nobody reads an index with copies but its join.* The simulation reads every relation, and seven of 300 seeds saw rows three times. Such a read now takes only the first salt.
- *The simulation's own samples would salt joins.* They did so in one commit of 300 seeds. Half of its views now come with skews.
- *A truncation should follow the same rule.* That gave it a second stage from 8 workers on, to spread the few rows that it keeps. It has its own rule again.
- *A join's salted side is worth the sums of its other side.* With 300 rows to sum for each key, a view of 1.5M rows took 12.6 s of processor time, and 1.8 unsalted. The sums now stay, unless they are of one row each.
- *Equal rows are stored once, so they cost nothing to copy.* They were copied before they met: an `EXISTS` with 1.8M rows of the hot key took 4.6 s for 0.9, on only 32 salts.
  They now count against salting, and those that come later are added up in each batch before they are copied.
- *Each view can take its own samples.* With 200 views of two even keys, that cost the first worker 1.6 s in each round. A key that is found even is now sampled once in a round for each set of columns.

## What is left

[The list](../docs/reference/indexes.md#hot-keys) has what is not spread. Also, only the hottest key decides: forty equal keys on 32 workers are not salted, although three or four may fall to one.
A sample reads the start of a few partitions, so in a very large table it misses a key that is hot only among the newest rows.
