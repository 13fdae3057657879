# A top N whose stored rows all went at once was never built again

- **Showed as.** After one large `DELETE`, the view stored all its rows and still rescanned its table whenever a group crossed its fence.
- **Found by.** `test_a_view_whose_winners_keep_going_stays_exact_and_comes_to_keep_all_rows`.
- **Cause.** Its 128 salted groups were each too small for a low-water mark, and all ran out within fewer than eight commits.
- **Fix.** A view is also outgrown once its refills hold a 64th of the relation's rows, which is what a truncation is to keep. That is read from the state, so it reaches existing views.
- **Cost.** One backfill.
- **Test.** `test_a_top_n_whose_stored_rows_all_go_at_once_comes_to_keep_all_rows`.
