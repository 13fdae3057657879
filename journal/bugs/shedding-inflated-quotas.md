# After views were shed, epochs grew to 2.5 s

- **Showed as.** The oldest views were 5.2 s stale just after the youngest had been shed for their sake.
- **Found by.** A test on the virtual clock.
- **Cause.** A table's fixed cost is fitted through two epochs of which one has twice the rows. With half of the views out, twice the rows took the same time. So all of it seemed fixed, and a whole quota came on top.
- **Fix.** No epoch is compared with one from before a view was stopped (`dataflow/runtime/pacing.rs`). The same case now reaches 3.0 s.
- **Cost.** None known.
- **Tests.** `views_are_shed_for_a_second_producer_once_its_overload_has_lasted`.
