# A view with a full join that its filter makes an inner one was never ready

- **Showed as.** Seed 484197427 of `test_fuzz.py`: a view that PostgreSQL computes at once formed a product of three tables.
- **Found by.** A fuzzer.
- **Cause.** A left join became an inner one if the tests above it drop its padded rows, but a full join did not, and no test passes a full
  join.
- **Fix.** So does a full join whose two sides' padded rows are both dropped (`sql/rel/push.rs`).
- **Also checked.** One that loses only one side of its padding stays a full join, which gives the same rows.
- **Cost.** None.
- **Tests.** `test_a_full_join_whose_padded_rows_are_all_dropped_forms_no_needless_pairs`.
