# Sharing arrangements

## The problem

Every view kept private copies of what it joined, even of a table by its own key. With 900 standing views over 20M rows the
store held 5.46 times the tables, beyond the views' results, against a target of 5. All figures here are from a machine with
a load average near 100, on cores of their own at a raised priority. The designs were switched in one binary, unless said.

## Only what is complete is shared

We began with an index as a relation that is built first, with its view queued behind it. Thought through, the view's rate
limit, pause, progress and refusal all had to be forwarded to the index; and a second view would wait behind a paused first.
That was never built. Instead a view builds the index that it lacks as its own state, exactly as before, and the arrangement
changes its name once the view is ready. A failed, paused or dropped first user then concerns nobody.

The price is that views created together each build a copy. But operators keep no state, so a ready view moves to another
index between two epochs at no cost, and the copies go. The same move widens an index: it has only the columns wanted so far,
a view that needs more builds one with the union, and the others follow.

## Who pays for the rows that a filter drops

Four views in turn, each joining 40M rows to 5M on a column that is not their key, with a filter of its own. Seconds to ready,
medians of three, and what the four keep:

| filter passes | design | 1st | 2nd | 3rd | 4th | MiB |
| --- | --- | --: | --: | --: | --: | --: |
| 1% | private copies | 0.18 | 0.13 | 0.14 | 0.13 | 7 |
| | the first builds the index | **1.41** | 0.26 | 0.28 | 0.23 | 224 |
| | the second does | 0.17 | **1.54** | 0.28 | 0.23 | 225 |
| | once copies add up to half (chosen) | 0.16 | 0.16 | 0.15 | 0.15 | 7 |
| 50% | private copies | 1.19 | 1.10 | 1.06 | 1.10 | 352 |
| | the first builds the index | 1.44 | 0.42 | 0.45 | 0.48 | 224 |
| | the second does | 1.07 | 1.58 | 0.46 | 0.40 | 312 |
| | once copies add up to half (chosen) | 1.05 | 1.26 | 0.50 | 0.40 | 312 |

"The second does" is commit `903e77e`, and "the first" is that without the one branch of `choose` that returns `Private`. **A wrong
guess:** we thought that sparing the first view was enough. It only moved that cost to the second, and kept 30 times the
bytes. We have no statistics, but a finished view knows what share of the rows it kept, so the rule is now that of renting or buying
(`508cb01`, and another binary). A view with no filter always builds an index, as its copy is one anyway.
The same rule holds for widening an index ([why](everyday-views.md#one-filtered-view-widened-an-index)).

## Hot keys

On an index a view reads all of a key's rows, and then filters. With a seventh of the 40M rows under one key and four views
that pass 1%, an update of that key's partner took 0.42 s when all four shared, and 0.01 s with private copies. So:

- A private copy is never taken away from a ready view. Admission judged it as it is.
- A filtered `EXISTS` stays private, and so does a side that is summed before its join. Distinct counts are no copy of rows.
- A refused view is told of `SET share_indexes = off`. We first had it start again by itself (`7bf7080`), but then its
  progress went back, which the simulation forbids, and late reports of the first try could fail the second.
- An update of a column that a view doesn't use once cancelled in its copy. Read in place, it rejoined a whole key twice. We saw
  that only by rereading the code; a lens now adds changes up again after hiding columns.

Filters that can fail stay private too: behind a lookup they would never meet the rows that have no match.

## What it came to

| | private | shared |
| --- | --: | --: |
| 900 views, 20M rows: times the tables, beyond results | 5.46 | 4.92 |
| 50M rows, `lane_market`, s | 1.13, 1.02, 1.37 | 0.61, 0.79, 0.75 |
| 50M rows, all eight views, s | 5.32, 4.45, 5.01 | 4.31, 4.13, 4.55 |
| 50M rows, processor time of the whole run, s | 151, 141, 149 | 147, 131, 141 |

`lane_market` reads `shipments` in place, and the index of `bids` that `best_bid` has left.

## Filtered minimums and top Ns

At first these stayed private too, so that none of the 900 standing views read an index, and the store grew with each. Their
cost is that of a key's head, and we feared that a filter would make it that of the key. Now they share (`72be631`):

- They read a key's rows in growing rounds, until enough have passed. A filter that passes one row in ten costs ten.
- The bad case is a range on the ordered column, as in `min(price) WHERE price > 100`. A test now tells the engine its bounds,
  and those are searched for in place. Other filters that go with the order are still bad, and are left to admission.
- `count(*)` beside such a minimum would need every row, so it gets a sum of its own.

Views that are created together each built the index that they lacked. One now waits in the queue while another builds it at full
speed. That needs nothing forwarded, as it follows from the catalog: if the builder is paused or fails, the other starts.

| on 8 machines, 80M rows, 900 standing views | before, `7f00fe9` | `share_indexes = off` for the new views | shared |
| --- | --: | --: | --: |
| seconds for 64 new views, eight of each kind | 77 | 53 | 11 to 35, in four runs |
| the store, beyond results, times the tables | 4.69 | 5.82 | 3.96 to 3.99 |

Part of that gain is that the standing views' indexes now serve the new ones, which then build none.

The simulation caught one wrong answer before it landed: an index whose key has a column twice, of which a lens unpacked one.
