# A block blamed a recovery when its new view's upstream had been dropped

- **Showed as.** `57P03`, "the cluster had to recover during the load", in a cluster that had not. A block had created a materialized view, another session
  had dropped or replaced what that reads, and the block then ran one more statement.
- **Found by.** `test_crossings.py`, in one run on a crowded machine.
- **Cause.** The block builds its view only at that statement, and left the missing relation out of the premises. The leader then refused the view with `42P01`,
  which for a load means that its staging table was lost.
- **Fix.** A missing upstream is a conflict, `40001`, as it is when it goes during the backfill (`gateway/session/held/views`).
- **Also checked.** A staging table reads nothing, so only a view can meet this.
- **Cost.** None.
- **Tests.** `test_a_view_whose_upstream_goes_before_it_is_built_is_a_conflict_and_no_recovery`.
