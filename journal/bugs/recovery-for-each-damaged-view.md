# One damaged object cost a recovery for each of its views

- **Showed as.** With 300 views and one flipped bit in a record of the write-ahead log, there were 161 recoveries in 150 s, and up to 32 s between commits. One lost object with many views' runs did the same.
  A damaged view could not be created again, as the new one started from a neighbour with the same damage, and got `53000`.
- **Found by.** A tester, a model.
- **Cause.** A failed epoch named one view, and the next generation failed on the next. Damage in a backfill's scan failed that view, whatever it had been reading.
- **Fix.** A recovery reports all views of a lost record. Damage in an epoch [ends no generation](../lost-records.md): the view trails, as for any other error, and the worker finds all views with damaged runs in that object.
  A backfill that has met damage in a seed, a view or an index starts again, after that has been built anew.
- **Also checked.** The check of views' fingerprints named only one view too, and now names all.
- **Cost.** A damaged object is read once more, whole.
- **Tests.** `test_a_damaged_record_of_many_views_costs_one_recovery`, `test_a_damaged_object_of_many_views_costs_no_recovery`, `test_a_view_can_be_created_beside_a_damaged_one_that_it_would_read`.
