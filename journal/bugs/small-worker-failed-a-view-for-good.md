# A small worker failed a ready view for good

- **Showed as.** A worker with little `--memory` joined, and failed a view whose groups were too large for it. The view stayed `failed` after that worker had gone.
- **Found by.** Not recorded: it was among the known issues.
- **Cause.** A worker's limits follow its memory, but its refusal was taken for a fact about the view.
- **Fix.** The catalog notes the smallest member's memory with such a failure. Once every member has more, the view is built again, and its readers follow (`control/builds`).
- **Also checked.** Restarting all workers with more memory does the same. A step that a `--backfill-only` worker refuses now runs on its owner. A view that was never readable stays failed.
- **Cost.** A view that failed for another reason, such as a row that takes 30 s, is tried once more each time that the memory grows. A hopeless step may run twice.
- **Tests.** `test_a_small_worker_fails_no_ready_view_for_good`.
