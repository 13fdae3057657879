# A view with a broadcast join kept an error for ever

- **Showed as.** A row failed in a filter or in the join's key, the small side changed, and the row was put right. The view still gave
  `22012`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A change to the small side of an inner join takes the large side's rows through the flow once, and not as old and new. So the
  errors of all that comes before the probe were counted again.
- **Fix.** A rescan counts no errors before the probe whose input has changed, as they don't depend on it.
- **Also checked.** Errors in the join's condition, between two joins, and in outer joins and `EXISTS`, broadcast or not.
  `tests/views/test_lifecycles.py` has these shapes.
- **Cost.** None.
- **Tests.** `test_a_view_with_a_broadcast_join_stops_failing_once_the_bad_row_is_gone`.
