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

## Hot keys

On an index a view reads all of a key's rows, and then filters. With a seventh of the 40M rows under one key and four views
that pass 1%, an update of that key's partner took 0.42 s when all four shared, and 0.01 s with private copies. So:

- A private copy is never taken away from a ready view. Admission judged it as it is.
- A filtered minimum or top N stays private. Its cost is that of a key's head, and a filter on the ordered column would make it
  that of the key, in every epoch. So does a filtered `EXISTS`, and a side that is summed before its join. This is reasoning, not
  measurement. Unfiltered minimums and top Ns share, by order as well as key. Distinct counts are no copy of rows, and don't.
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

**None of the 900 standing views reads an index.** Their gain is all from joins in place. Each has a filter, and sums or takes
the head of a group: top Ns keep 403 MiB, distinct counts 304, minimums 289, few groups 252, and joins 348. We estimate that 700 MiB of that is in
groups of a few rows, and could be shared if we knew that those would stay small.

The simulation caught one wrong answer before it landed: an index whose key has a column twice, of which a lens unpacked one.
