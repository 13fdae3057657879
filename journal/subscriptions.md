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

**Other columns.** A subscriber that stays across a replacement keeps its columns, and one that resumes gets the view's. `SINCE` names only an
epoch, so the lease has the last epoch that anybody may have been told with other columns, and nobody resumes from that or an earlier one.

- Ending the history at the swap would end those who stay too, as they read it. It would also miss one that stays, and resumes later.
- Ending all subscriptions on any change of columns is simpler, but adding a column to a view would then break its consumers.
- A list of columns in `SUBSCRIBE` would settle it, but only for clients that send one.
- Telling those with old columns and those with new ones different epochs would let the latter always resume. But each would then miss some
  commits, or be told epochs that no read has.

**Chapters.** At first each manifest spelt out the whole history, so that had a bound of 4,096 commits, whatever the retention said. Single-row
`INSERT`s, each with a commit of its own, reach that in a quarter of a minute. Now the oldest 256 commits move to a *chapter*, written once.

- Slowing early commits to fit the bound would have let a subscriber hold writers up. Merging old commits would lose epochs that one may resume from.
- A chapter's objects are not held by its worker, whose every upload would then list them all. The collector reads each chapter once instead.
- When partitions move, a chapter isn't split, as it is only read whole. One heir takes it, and no recovery has to fetch it.

3 workers, a dev build, a folder in memory, a busy machine; one run of each, the median of the last 200 or so:

| commits retained | one `INSERT`, before | a commit's manifests | with chapters | at most |
| --- | --- | --- | --- | --- |
| no subscriber | 2.7 ms | 0.3 kB | 2.5 ms | 0.3 kB |
| 1,000 | 6.6 ms | 87 kB | 3.6 ms | 23 kB |
| 4,000 | 7.5 ms | 347 kB | 2.7 ms | 23 kB |
| 20,000 | not kept | | 2.3 ms | 26 kB |

The price is a slower replay, 16 s for the 20,000 where 4,000 took 0.6 s; we believe because a chapter's changes leave the cache, and are
fetched one commit after another. Streams commit 240 times in the default ten minutes, and so fill no chapter.

A snapshot of 10M rows (790 MB as text) went to psql in 10 s, and took the serving worker from 200 to 205 MiB.

**VERIFY** binds the view's text again, rather than run its stored plan, and counts both sides in one `GROUP BY`, which can spill.
It is shown to fail on a fake cluster with planted rows and errors (`gateway/tests/doors/views.rs`), and raised no false alarm on the
random views of six seeds of `tests/views/test_fuzz.py`, which now runs it on each.
