# Intakes: running the views less often than barriers come

The rules for the cadence and the governor that are told of here have been [replaced](commit-clock.md).

**Problem.** A third of the target load is 900 views over 7M rows at 40,000 changes a second on 8 cores. Upkeep took 5 to 7 of
those cores, staleness reached 6.6 s, and the eight new views took 79 s. The profile was flat: each view paid for a sort, a
packed block for each peer, a search of every run and a merge, four times a second, for a few hundred rows. And a new view
calls for barriers and commits of its own, each of which ran all 900 again.

Only commits can be read, so nothing needs that.

**Options.**
- *A longer barrier interval.* A backfill's own barriers and commits would still run every view.
- *Let ready views trail the tables within a commit.* Every commit would have to catch them up, a new view's too.
- *Store only an aggregate's sums, and finish it when it is read.* By the profile that would save about half of what is
  left. But every reader of a view's rows, and of its errors, would need a second way. Not built.
- *Leave batches in the inbox.* Chosen. An epoch without writes runs no flow, and a commit without them flushes no
  standing view. The dataflow and its invariants don't change, as a batch has no epoch until it is taken.

**The rule** (`control/leader/cadence.rs`). A barrier is an *intake* if twenty times the last one's duration has passed, or nearly half
the time between commits. So a lightly loaded cluster takes batches at every barrier, as before. A regular commit, a `FLUSH`
and the end of a source's transaction always have one; a worker with a waiting statement or a half-full inbox doesn't wait.
The next regular commit is timed from the last *intake* that was committed, so early commits can't put changes off.

**Found** (`dd50724`, with the faster loops of `935a65d`; on a busy machine): upkeep of 2.5 cores, staleness of 3.6 s, and the
eight views in 2.7 s. Sums are also no longer sorted to be read: they are added by the index of their key.

On 24 idle cores the eight still took 2.5 times as long as with 30 views, under a profiler. It showed three things (`f3642ac`):
- While a view is built, commits come every 1.5 s, so an intake at 1.2 s was followed at once by another. It is now skipped.
- An arrangement with one new block was unpacked and packed again by the flush.
- Compaction looked at every arrangement after every commit, for 6% of all time.

It is now 1.6 times; [past-runs](past-runs.md) has the runs, and the highest rates.

Later it became one intake for each commit, and a full inbox: see [near-capacity.md](near-capacity.md).

**The price.** A commit's own epoch is larger. Staleness in the standard run at 20M rows is about 2.75 s, where it was 2.6.
A new view's barriers wait behind an intake, which with 900 views takes 0.4 s.

**No effect that we could measure.** Hashing a small epoch's rows before they are sorted, and unpacking scattered rows
without a branch (`80ef887`), moved time between functions and left upkeep at about 2.5 cores.
