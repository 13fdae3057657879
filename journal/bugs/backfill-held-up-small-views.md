# A large backfill kept small views waiting

- **Showed as.** Over a link of 8 MB/s, a ready view of 1,000 rows whose table was reloaded stayed stale for 65 s, until an unrelated view of 500 MB
  was built. A tiny new view waited as long.
- **Found by.** A tester of views' progress, a model, at `586a21a3`.
- **Cause.** All views' output went through one bulk shuffle at a time, and no step started while anybody's output piled up. In the trace, a shuffle of 71 MB
  took 9 s, and the small view's step of 0.7 ms waited for all of it, as its output then did for the next.
- **Fix.** [Three lanes](../progress.md#lanes) (`dataflow/runtime/bulk_shuffle`), and backpressure only on the views that have filled a queue (`dataflow/runtime/output_queues`).
  A view that waits for its own uploads shows `uploads`, and has ten minutes.
- **Also checked.** Two large backfills on two workers. A new view with over about 2 MB of output at a time still shares bulk shuffles with the large ones.
- **Cost.** Four links between neighbouring workers, where there were two. Trailing and new views each have a queue of output, so with both at once twice as much can wait.
- **Tests.** `test_small_views_do_not_wait_for_the_uploads_of_large_backfills`, and three planted mistakes.
