# Dead rows at the head of a key

## The problem

Under retention, the oldest rows are deleted as new ones come. In an arrangement for `min(id)` each group then begins with all the rows
that were ever deleted, and their retractions lie in other runs. Only a merge with the largest run removes them, and that is rare.
`min`, `max` and top N read the head of a group twice in each epoch, and unpacked all those pairs every time, eight times deeper at each try.

## Options

| | an epoch's cost for a group with D dead rows | why not |
| --- | --- | --- |
| Let a read that skips many rows cause a merge of that range | about the square root of the merge's size times the deletions | By arithmetic 10 to 45 times the changes, and more uploads. |
| Remember where each key's live rows begin | the new deletions | State for each key, which is lost in a recovery, and wrong for a backfill's view of an earlier epoch. |
| **Bisect on the sums of the weights** | log D searches in each run | Chosen. |

Only the last was built. No row of a real table has a negative total weight. So all rows before some place cancel exactly if their weights
add up to zero, and blocks and indexes already know the sum of any range. The first live row is found as in a binary search, with nothing stored
(`store/read/heads.rs`). It works on any trace, and for dead stretches in the middle of a top N too. A key is bisected only when the last row
that a round read was dead, so groups without deletions pay nothing. Rounds are now bounded in bytes, where they used to grow without limit.

## Found

`seamline bench --variant retention --workers 2 --threads 2 --rows 50000000 --rate 133000 --standing 24 --scenario steady --seconds 120`
inserts and deletes 20,000 of the 20M bids a second, under twelve views like `SELECT state, min(bid_id), max(amount_cents) ... GROUP BY state`.
One run each, on quiet machines of 8 cores:

| | most staleness, s | slowest barrier, s | the first new view, s |
| --- | --: | --: | --: |
| before (`ddf6b6f`, started by `seamline up` and driven with `--connect`) | 110, and rising | 19 | 113 |
| bisection alone | 3.98 | 1.2 | under 2 |
| and [fueled compaction](compaction.md) | 3.57 | 0.75 | 0.74 |

With the paged layout, two runs of 100 s followed by nine new views were exact, and at most 2.9 and 3.1 s stale.

**Wrong guess:** *a new view's scan is slow because it reads dead rows.* A scan reads at most twice the live rows. The slow view had no `min`,
and was waiting for barriers that took 19 s each.
