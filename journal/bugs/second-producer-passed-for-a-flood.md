# A second producer's overload passed for a flood

- **Showed as.** No view was shed, and the producer fell behind for good, in about one run of two.
- **Found by.** `tests/test_overload.py`.
- **Cause.** A table's pace is measured once, over a few batches. With two producers that span could begin at a small batch just before a large one, and so held a large batch too many.
  Batches that had piled up in a wait also counted, as taking no time. The pace then seemed over three times what the views take.
- **Fix.** Producers that keep to their steady rates count with those, and the span ends where the wait begins (`node/worker/inflow.rs`).
- **Cost.** None known. The pace still rests on a few batches.
- **Tests.** `views_are_shed_for_a_second_producer_once_its_overload_has_lasted`, `a_new_producer_claims_its_pace_once_it_has_lasted_and_batches_that_piled_up_do_not_count`, `test_views_are_shed_for_a_second_producer_that_overloads_their_table`.
