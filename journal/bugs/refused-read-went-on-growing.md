# A read that had been refused went on taking memory

- **Showed as.** On a crowded machine a median over a large table took a worker of 256 MiB to 325, and to 406 when it was repeated. Many windows at once took it to 347.
  The session's next statement, even `SELECT 1`, could get `53200` too.
- **Found by.** Not recorded.
- **Cause.** A long read's tasks run at the lowest priority, and each was stopped only by its parent. So the last ran on for seconds, while the ledger counted its memory as gone.
  A window gathered up to 5/8 of the memory even if its computation could never fit, and a sum of floats took three times what it asked for. And the ledger overlooked an eighth of the resident size.
- **Fix.** All tasks of a read stop at once, and none is polled while its account may not grow (`sql/read/effort.rs`). A window fails as soon as its input shows that it can't fit.
  The whole resident size counts, and threads trim their heaps when memory is short. After `53200` a session waits for that statement's tasks to end.
- **Also checked.** The peak of every test of memory. A flood of sessions that each kept a little came to 1.25 times, so none may add to what it keeps while the node is far over.
- **Cost.** Work gives way at `--memory`, and not at an eighth above it. Reads on a full worker are slower, and `53200` can come later.
- **Tests.** `test_a_read_of_one_large_partition_stays_within_memory`, and in `tests/capacity/test_hostile_clients.py`: `test_many_large_windows_at_once_stay_within_memory`,
  `test_a_window_that_could_never_fit_is_refused_before_it_has_filled_the_memory`, `test_the_largest_statement_gives_way_and_its_session_and_all_others_go_on`.
