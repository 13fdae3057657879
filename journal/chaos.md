# Checking the promises from outside, while nodes fail

**The problem.** Tests by the authors of a protocol share its blind spots. `seamline chaos` was written from the documents
alone, and must judge a history in which many writes have an unknown outcome. [docs/promises.md](../docs/promises.md) has
the list.

## No search

A general linearizability checker searches over orders, and each write of unknown outcome widens the search. Here the
tables are shaped so that one read says exactly which writes it holds: source offsets for streams, a base-4 digit for each
increment, a keyless table for inserts. All statements commute and none is sent twice, so one that was left open may land
at any later time without confusing the check. Judging is then a replay and some comparisons. No other design was built.

The cost is small tables, since every row of every read is kept: 146 MB of history for 200 faults.

## Can it fail?

- Unit tests plant a violation of each promise in a small, sound history, and require exactly those promises to break.
- On a real cluster (`--connect`), the store was swapped for a copy 3 s old and all nodes were killed. Ten promises broke,
  each with the right evidence: epoch 479 read after 577, epoch 484 with two contents, lost increments, a dropped view back.

## What it found

| | evidence | fix |
| --- | --- | --- |
| `seamline.views` showed DDL that was not committed | A view was listed, then missing for a read. One was `backfilling` for 12 s, and then its `CREATE` got `57P03`. A ready view vanished for 6.5 s under a `DROP` that got `57P03`, and came back. | The set of views and their readiness come from the commit. |
| A new leader reported `rows_scanned = 0` | 4,189, then 0, then 4,444, with the leader and a worker paused. No work had been repeated, but nobody outside could know. | Never less than the commit's progress. |

In the runs before those fixes, about 750 faults, it found no wrong row, lost write, early acknowledgement or undocumented error.

## Wrong guesses

- For the first two symptoms of uncommitted DDL I blamed the checker, since the system views "show the present", and
  relaxed it twice. The third symptom showed that they were one fault of the system: looking in `seamline.views` is the
  obvious way to resolve a `40003`. The original checks are back.
- Nodes that "crashed" were the harness's doing. Other clusters on the machine took a node's ports while it was down,
  so each run now has a loopback address of its own. A paused node got SIGHUP when the calling shell exited, so each has
  its own process group.
