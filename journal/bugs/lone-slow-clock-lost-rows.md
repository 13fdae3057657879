# A lone worker's slow clock lost rows to a retention

- **Showed as.** A row that was written with `now()`, while the only running worker was a year behind, expired as soon as a sound worker came back.
- **Found by.** A tester of the store and of workers' health, a model.
- **Cause.** A write's `now()` was at least the confirmed time. That is the earlier of two clocks, which is the safe side for deleting and the unsafe one for stamping.
- **Fix.** It is at least the time of the commit that the write reads, which is also the `now()` of reads and views.
- **Cost.** Of two nodes, a leader that starts with a clock that is ahead now dates writes ahead, as a worker always did. Such rows are kept too long, and none is lost.
- **Tests.** `test_a_lone_worker_whose_clock_is_behind_loses_no_row_to_a_retention`; `test_a_leaders_wrong_clock_changes_no_view` for the other side.
