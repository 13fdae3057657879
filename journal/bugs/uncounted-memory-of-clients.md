# Plans, savepoints, buffers and windows took a worker far past its memory

- **Showed as.** `SELECT *, *, ...`, nested `nullif`, 2,500 savepoints, a few unfinished messages, forty idle connections that had once had a large result, many pipelines, or
  a median of a long series: each took a worker to several times its `--memory`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Memory was counted only where some code reserved an estimate of it, and nothing added up the counts.
- **Fix.** [One ledger](../ledger.md), kept by the allocator, with an account for each connection and stream. The largest gives way. Planning has checkpoints, a window waits its turn and asks
  before it computes, a connection frees its large buffers, and pipelines write sooner when memory is short.
- **Also checked.** The same happened with many sessions' settings or cursors, windows with small partitions or frames, HTTP requests and unread answers, and the dictionaries
  that streams keep. All are now charged.
- **Cost.** A client's allocations take 8 bytes more, and a window copies its input once more. A window that doesn't fit gets `53200`, and a client that keeps too much on a full worker loses its connection.
  A stream may then end with `UNAVAILABLE`, and an answer over HTTP may come without its rows.
- **Tests.** `tests/capacity/test_hostile_clients.py`, under "Memory"; `test_a_read_of_one_large_partition_stays_within_memory`; `core/memory`. Every cluster of the tests now watches all its nodes.
