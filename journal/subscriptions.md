# Subscriptions, and VERIFY

**Problem.** A subscriber must resume exactly, on any worker and after any crash, and must hold nobody up. A view that has none
must cost nothing.

**Options.** Only the last was built; the others were ruled out on paper.

- *Push from the epochs' rounds.* It needs a queue for each subscriber, a rule for when that is full, and something else again to resume.
- *The difference of two commits' traces.* Shared runs cancel, but after a large compaction that reads the whole view twice. And to resume,
  old commits would have to stay pinned across changes of leader, where the collector now needs no durable state.
- *The backlog* that unfinished views use. It already holds each epoch's changes apart, commits in manifests, and follows partitions.
  All that it lacked was which epochs were commits, which is the `History`.

So a subscriber is only an epoch, and following is resuming over and over. There is one path, and every commit tests it.

**A lease, not a count.** Counting subscribers means noticing that they have gone, also with their worker. They renew a lease in the
catalog instead, once in a quarter of the retention, and workers compare it with the barrier's time.

**Errors.** A view's errors are known exactly only at the latest commit. Rather than keep their history too, each worker marks the commits
at which it held any that might not cancel. Those are merged into the next, so rows of a failing view are never shown as its state.

**Renaming ends a history.** After two views swap names, `SINCE` would otherwise apply the changes of one to a copy of the other.

**What it costs.** Each manifest spells out the whole history. The worst case is single-row `INSERT`s, each with a commit of its own
(3 workers, a dev build, a folder in memory, a busy machine; one run, the median of the last 200):

| commits retained | one `INSERT` | a commit's manifests |
| --- | --- | --- |
| no subscriber | 2.7 ms | 0.3 kB |
| 1,000 | 6.6 ms | 87 kB |
| 2,000 | 4.8 ms | 174 kB |
| 4,000 | 7.5 ms | 347 kB |

Hence the bound of 4,096 commits for each worker's part. Replaying those 4,000 took 0.6 s. Writing old parts of a history once, as long
runs are, would lift the bound; it isn't done. Streams commit 240 times in the default ten minutes. Their cost was not measured.

A snapshot of 10M rows (790 MB as text) went to psql in 10 s, and took the serving worker from 200 to 205 MiB.

**VERIFY** binds the view's text again, rather than run its stored plan, and counts both sides in one `GROUP BY`, which can spill.
It is shown to fail on a fake cluster with planted rows and errors (`gateway/tests/doors/views.rs`), and raised no false alarm on the
random views of six seeds of `tests/test_fuzz.py`, which now runs it on each.
