# A broadcast join on a costly key was replaced too late

- **Showed as.** A join on `md5(email)` got its shadow at 8M rows, when a rescan already took seconds. The view trailed until that was built.
- **Found by.** `test_a_broadcast_join_whose_table_has_grown_tenfold_keeps_up_with_one_change_a_second`.
- **Cause.** A key that is nested or can fail is found by running each row through the transforms. That is the dearest kind of rescan, and was estimated at the least: 25 ns a row.
- **Fix.** If those transforms compute strings or the like, the estimate is what the flow has taken for a row, as for other computed keys.
- **Cost.** Such a view is built again sooner, even if its small side never changes.
- **Open.** The test that found this still fails, and keeps its mark. Probably the shadow gets no room while its bulk inserts fill the cluster.
- **Test.** `test_a_broadcast_join_on_a_costly_key_is_replaced_before_its_first_rescan`.
