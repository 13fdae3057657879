# Two commits in flight

## The problem

On [120 workers](day-on-120.md) views were 4 s stale at the median, and a data epoch took 1 s. Nobody knew where the rest went, so `seamline.phases` now [times each part](../docs/reference/watching.md#where-staleness-comes-from).
It has not run on 120 machines. The figures below are from the virtual clock (`crates/node/tests/cluster/freshness.rs`), whose delays are guesses.

Staleness peaks at the time between two commits' data epochs, plus the second commit's latency. A commit waited for the one before, so the peak was twice the latency. With 120 workers, writes of 300 ms and reads of 150,
that latency was 1.9 s: 0.74 for the epoch, 0.44 for the uploads, 0.20 for the leader's lookups and 0.55 for the mirror. So the leader's three requests in turn take longer than all workers' uploads.

## The rule

A commit passes two stages, each of which takes one at a time: the workers' flushes, and the leader's publication. The next commit may begin while the last is in either (`control/leader/cadence.rs`).

| when the second begins | found |
| --- | --- |
| As soon as it is due | Not built. If one stage dominates, the second waits in its queue, and the peak is three times that stage where it was twice. |
| The slower stage's time after the first | A queue that has once formed never drains: 5.0 s for uploads of 1.9 s, where one at a time gives 4.2. |
| **So that it reaches each stage as the first leaves it** | 4.0 s in that case. Chosen. |

It also keeps `--freshness` from the first, so a slow bucket gets no more commits than a quick one. Commits go one at a time if they take under 250 ms or over 4 s, and while a replacement waits for its swap.

The commit that makes a view ready goes at once. We first let every definition do so. The commit of the view's creation then took the second place, and with writes of 400 ms three views took 3.8 to 4.2 s, where they had taken 2.4 to 3.6.

Four workers at a load of 20%, one run each, before and after. A read takes half as long as a write. The limit of 250 ms came after these runs.

| a write, ms | median staleness, s | peak, s | writes a second | a small view is ready, s (mean of ten) |
| --: | --: | --: | --: | --: |
| 50 | 0.72, 0.69 | 1.36, 1.25 | 20.6, 22.3 | 0.53, 0.42 |
| 200 | 1.45, 1.43 | 2.14, 2.17 | 16.3, 16.3 | 1.6, 1.2 |
| 400 | 2.77, 2.26 | 3.99, 3.04 | 8.7, 15.3 | 3.3, 3.0 |
| 800 | 5.60, 4.48 | 8.00, 6.32 | 6.7, 11.0 | 6.5, 5.2 |

**So behind a slow bucket a change costs more requests than it did,** though fewer than behind a quick one.

## What had assumed one commit

- Runs that are ingested between two checkpoints go to the flush task with the second, and join the stored runs between the two manifests.
- A merge's upload waits for one checkpoint at most, as there may be no moment without one.
- A changelog segment takes no commit whose flush is still under way.
- A worker's lease remembers two barriers. Otherwise no commit would have renewed it.
- A `FLUSH` waits for a command that the second commit has.
- A worker's upload counts from the end of its last. Otherwise one delay counted twice, and a sound worker was left out as slow.

Stored shipments and the collector needed no change: a worker still reports its commits in order, and builds a manifest only after it has reported the last.

## The leader's requests

It looks for the new objects, copies the entry to the bucket, looks for a rival, and appends to the log. None of these can overlap: anyone may append a copy, so its objects must be found first; and the look for a rival must follow the copy.
Two requests did leave the path. A changed catalog is stored during the first look. And the objects of reports that are over a second old are looked for again in that look, and not after it. Neither gain was measured alone.

## Spacing by processor time lost

Data epochs are spaced to take a quarter of the time, by the wall clock. `42c9d26f` went by their processor time, beyond `--freshness`.

| one run each | by the wall clock | by processor time |
| --- | --: | --: |
| eight workers with links of 30 ms, virtual clock: median staleness, s | 1.69 | 1.48 |
| the same: writes a second | 17.8 | 19.4 |
| two real workers, 300 views, 10,000 changes a second, on a crowded machine: µs for a change | 38.1 | 42.9 |

The last pair also differs in the other changes of this entry. Epochs of over 0.94 s, as on 120 workers, gain nothing: two sevenths of the time must stay free for the barriers of new views. So it costs where the promise is safe, and doesn't help where it isn't.

## A short first epoch after a loss

A generation's first data epoch takes what each producer steadily sends in 1.5 s, which is the window of its rate. The next follows at once. Peak staleness in seconds, when one of six workers falls silent at three moments of a period, with writes of 100 ms:

| load | the whole backlog | the oldest rows |
| --: | --- | --- |
| 10% | 3.0, 2.7, 3.1 | 3.0, 2.8, 2.5 |
| 30% | 8.0, 6.2, 7.1 | 6.8, 5.2, 5.8 |
| 55% | 13.1, 11.6, 11.9 | 10.0, 8.1, 8.8 |

That is still over 5 s. We have not divided what remains.

## An idle worker writes nothing

A worker whose manifest would be the same reports the last one again. Four idle workers and their leader made 11.2 writes a second, and now make 1.2: the leader's copy of each commit.
A manifest is written anew if any object has been named since, as a pinned commit keeps a worker's objects only up to its manifest's number, and a receiver may list them.

The price is that an idle worker's trouble with the bucket holds up no commit, and so may show only at its next write. The leader still lists the bucket each second.

One rule had leaned on those writes. A newcomer that finds the bucket slow gets more time if the members find it slow too, and idle members never did: it stayed out. Two members now make the same probe (`control/leader/health.rs`).
