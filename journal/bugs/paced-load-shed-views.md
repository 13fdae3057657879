# A finite load that was paced made its table's views trail

- **Showed as.** Ten seconds of batches at twice the capacity made the youngest views trail. Sent at once, they made none.
- **Found by.** A review of [an earlier fix](backpressure-hid-an-overload.md), of which this is a regression.
- **Cause.** Any stream claimed its pace from the moment that it was held back.
- **Fix.** Views are shed only for a standing load: that of producers which the table has kept up with, or one that has been sent for 12 s (`node/worker/inflow.rs`).
  Meanwhile the table's steady producers keep their room, and wait in no line (`credit_gate.rs`).
- **Cost.** A new stream that overloads its table for good is held back for up to about 40 s before any view is shed. A finite load of over 12 s still sheds views. [No rule avoids both](../standing-loads.md#a-finite-load-or-an-endless-one).
- **Tests.** `test_a_finite_load_makes_no_view_trail`, `a_finite_load_at_any_pace_holds_back_only_its_own_producer`.
