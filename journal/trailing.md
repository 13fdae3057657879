# A view that trails

## The problem

Every ready view ran inside the one barrier, and nothing could slow it. A self-join created over an empty table, and then given 150,000
rows of one key, stopped all commits for the 164 s that we watched, and `DROP` hung. One row with a quadratic expression did the same. An
epoch that yielded too much ended the generation, and its view was built anew. To keep such views out, [admission](lane.md) predicted their
cost, with 20 constants and a guess from the plan. It let those two in, and kept ordinary views at 100% for six minutes.

## The design

**A stopped view is a backfill with nothing left to scan.** No arrangement is touched until an epoch's rounds are over, so a view's part
can be dropped. The worker that stops it says so in that round's frames, and all workers drop the same views. Each gets scan positions
that cover every row, as of the epoch before, and the input's backlog keeps what it lacks. Crashes and moves then needed no new code, but
for one lookup on resuming. Joining became an attempt: it starts from the positions last emitted, so a failed one has nothing to undo.

**Who is at fault** is told by processor time against the view's own input, and only once the epoch is late (`dataflow/host/budget.rs`).
The wall clock alone would blame a slow store, and processor time alone a bulk load.

**The last whole result is an old commit.** We first meant to copy the view's list of runs when it is stopped. But that is the state of
the previous *epoch*, which may never be a commit: it can hold half of a source's transaction, and batches that are acknowledged with a
later number. So the runs of all views would have to be copied at every commit, in case. Instead each commit names the record of the last
one that had the view whole, and the collector spares it. Errors, `now()`, indexes and ownership are then right with no code. The price is
that all of that commit's objects stay, as for a long transaction; hence the same limit of ten minutes. Only this was built.

**One partition can be too much for a step.** A partition had one epoch, so its catching up was all or nothing. We considered three cuts,
and built the last.

| | |
| --- | --- |
| let a step ship its output while it runs | bounds memory, but a crash loses minutes of work |
| repeat the step, keeping a slice of the output each time | any operator, but quadratic |
| a *sweep*: a cursor through the first input, with rows before it at a later epoch | needs only what a scan needs of an operator; commits like a scan position |

An inner join is a sum over its second input too, so one row with millions of matches is swept through those. An outer join's isn't.

**Shared indexes.** A view can't move to another index while it has positions in the old one, so only views and indexes that are in the
epochs take part in moves. An index on a trailing view trails as any reader does, and one-off reads don't use it meanwhile.

**A transaction can't wait,** as its epoch is fixed. Its first statement takes a later epoch, and a later statement computes the view's query.

**Admission is the attempt.** A view catches up only in idle time, so one that has caught up has shown that there is time for it. It is
refused after 50 s without progress. The ETA is withheld unless the present stage is most of what is left and its speed is steady; it is
tested against made-up reports, and we have not compared it with real backfills.

| | before, `ddf6b6f` | after |
| --- | --: | --: |
| ways to judge a view | 7: strain, doubt, reserve, calm, a trial chosen by the plan, time behind, surplus | 2: its budget in an epoch, and time without progress |
| ways out of a large epoch | a recovery and a rebuild | trailing |
| constants that decide whether a view may be in the epochs | 22 | 9 |
| lines that do (admission, fan-out, surplus; admission, budget) | 345 | 228 |
| new: sweeps, a step's limits, reads that wait, the ETA | | 337 lines, 8 constants |

## Figures

The standard run's cluster (4 workers of 2 threads, 100,000 changes a second, 30 standing views), three scenarios at once on a quiet
machine of 32 cores, three runs each. All were exact. This was before shipments: steps' output still rode the barrier.

| `seamline bench --views speeding --scenario` | other views' worst staleness, s | |
| --- | --- | --- |
| `runaway --rows 50000000 --seconds 30`: 150,000 rows of one key | 1.17, 1.11, 1.14 | `DROP` in 15 to 28 ms |
| the same run: one quadratic row | 2.93, 2.43, 3.07 | `DROP` in 10 to 19 ms |
| `dearer --rows 50000000 --seconds 45` | 2.28, 2.31, 2.30 | `DROP` in 11 to 20 ms |
| `hot-dimension`: one update changes 51M rows | 2.53, 2.71, 2.53 | back in step after 21.6, 22.0, 19.0 s |

Nine short runs of `seamline chaos --faults 5`, which now makes a view trail every few seconds, had no violation there.
The simulation catches five new planted mistakes of trailing, each within its first 26 seeds.

Left alone, the view with 150,000 rows of one key caught up with its 22 billion pairs, and was right. That took 273 s of one thread, which on
a crowded machine was 540 s: close to the ten minutes after which it would have failed.

On a machine with a load average of 100, an earlier build took the first scenario to **24.8 s**, with `DROP` in 7.5 s, and one run of
`seamline chaos` to 7.1 s. The budget is processor time, so it lasts longer by whatever share of a core the worker lacks. That build also
gave every view time for *all* of an epoch's changes, and formed pairs until the time was up. Both were changed; those runs were not repeated there.

## Wrong guesses

- *A replacement can take the old view's name as it becomes ready.* Its first epoch may overrun, and it may then be refused. Now the swap
  waits for a commit that has it whole.
- *A trailing view reports as a new one does.* It may have handed arrangements over to a shared index since. Ten seeds in a hundred found that.
- *Rare costly moments would exercise sweeps.* None reached the middle of a row, until some seeds got a tiny limit on pairs.

## What is still wrong

- A view that takes just under 10 µs for each change never trails, whatever it does to a busy cluster; nor do many cheap ones together.
- One key is swept by one thread.
- A slow row holds a background thread for up to 30 s, after pages that took up to 5 s each.
- A view fails after ten minutes of trailing even if it is gaining.
