# A second producer's overload passed for a flood

- **Showed as.** No view was shed, and the producer fell behind for good, in about one run of two.
- **Found by.** `tests/capacity/test_overload.py`.
- **Cause.** A table's pace is measured once, over a few batches. With two producers that span could begin at a small batch just before a large one, and so held a large batch too many.
  Batches that had piled up in a wait also counted, as taking no time. The pace then seemed over three times what the views take.
- **Fix.** Producers that keep to their steady rates count with those, and the span ends where the wait begins (`node/worker/inflow.rs`).
- **Cost.** The pace still rests on a few batches. And a new producer [now has to last](paced-load-shed-views.md): four real runs on a core each shed views after 28, 33, 36 and 41 s.
  The last test allows 30 s, and passed two runs of three, so it is still marked.
- **Tests.** `views_are_shed_for_a_second_producer_once_its_overload_has_lasted`, `a_new_producer_claims_its_pace_once_it_has_lasted_and_batches_that_piled_up_do_not_count`, `test_views_are_shed_for_a_second_producer_that_overloads_their_table`.
