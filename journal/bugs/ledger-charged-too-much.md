# The ledger refused reads that fitted

- **Showed as.** `53200` for four medians at once that fit one at a time, and for a small read beside many prepared statements.
- **Found by.** Not recorded.
- **Cause.** Two things were charged wrongly. What a step was about to take was added to the resident size, although an idle allocator keeps freed memory and hands that out first.
  Prepared statements were both measured and reserved.
- **Fix.** A step is added only to the live blocks. What sessions keep counts only towards its own limit.
- **Also checked.** Cached blocks stayed charged to their reader, which is [another bug](session-paid-for-the-cache.md). Catalogs come from the network, and an epoch copies written rows. No write that got `53200` in a mix of large statements took effect. Two could have, by the code: a view
  whose session was overdrawn while it waited for the backfill, which is now dropped, and a `RETURNING` over HTTP, which now says that it was committed. Neither has been provoked.
- **Cost.** None.
- **Tests.** In `tests/capacity/test_hostile_clients.py`: `test_large_windows_that_fit_one_at_a_time_take_turns`, `test_all_the_statements_that_sessions_may_prepare_leave_room_for_a_read`.
