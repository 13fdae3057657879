# One table's writes made every view late

- **Showed as.** One `INSERT` of 32 MB stopped all commits for over 20 s. In a flood, a `DROP` of the view at fault waited as long. A stream whose every batch spilled was never pushed back, and its views never came back.
- **Found by.** The audit of `ea64f08`.
- **Cause.** An epoch was bounded in bytes, and a view's budget grew with the epoch's changes without end.
- **Fix.** Each table has a quota of rows, from its measured cost (`dataflow/host/quota.rs`, `node/worker/turnstile.rs`). An epoch's views have a total of processor time (`dataflow/host/budget.rs`), so the readers of one very large write trail.
  Their table then takes only small writes until a commit has them whole. See rules 2 and 3 in [five-seconds](../five-seconds.md#the-rules).
- **Also checked.** Streams, sources, `COPY` and `ON CONFLICT` pass the same turnstile. The rows of an `UPDATE` or a `DELETE` count as one write once they are known. The time in which one write looks up the rows that it replaces is still unbounded.
  In a debug build on a slow machine, the epoch of that `INSERT` takes about 3 s, and staleness can still pass 5 s.
  A bulk change's readers get less time after long puts. The fixed costs of several tables once added up to shrink all quotas; they no longer do.
  **Still open:** quotas lag by two intakes, so rows that suddenly cost over twice as much overfill both. So did floods that begin on many tables at once. A pool for all of a worker's tables was tried: fewer views trailed, but the others were later. They now [share one intake](floods-that-began-together.md).
- **Cost.** A flood's throughput is lower where fixed costs are high, as epochs no longer grow. A large write makes its own table's views trail, and the next one waits for them. Frames between workers have a new field.
- **Tests.** In `tests/capacity/test_freshness.py`, those of one large insert, one large delete, a flood and a drop in an overload; `test_a_stream_whose_every_batch_spills_waits_for_its_views`; and the unit tests of those three files.
