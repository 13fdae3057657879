# A new view with a broadcast join never caught up

- **Showed as.** A join of wide rows with a small, busy table waited at `live load` for minutes after its scan, without any fault.
- **Found by.** A run on a schema that we had not tuned to; then [reproduced](../busy-small-sides.md#a-rescan-that-never-gets-shorter).
- **Cause.** Each round of catching up scanned the large table again, which took longer than a view may be behind. Only a ready view could change its plan.
- **Fix.** An unfinished view starts again with partitioned joins, once such rescans have cost as much as its scan.
- **Then.** The fix's tester, a model, found a view that caught up once, overran its first epoch, and so trailed without ever having been whole. It was too far on for the new start, and too new for a shadow. It now gets the shadow: a commit that has it whole may be under way, so it can't lose its state.
- **Cost.** Up to one backfill is thrown away, and the new plan stores a copy of the columns that it reads.
- **Tests.** `test_a_new_view_whose_rescans_never_catch_up_starts_again_with_partitioned_joins`, `test_so_does_one_that_catches_up_and_then_overruns_its_first_epoch`.
