# Views with known damage were shown as healthy

- **Showed as.** Every read of 100 views gave `XX001`, while they were `ready` and `seamline.unreadable` was empty. Their upkeep read no state, so nothing built them again.
- **Found by.** A tester, a model.
- **Cause.** A recovery, a compaction and a query only logged the damage that they met, or returned it.
- **Fix.** What a recovery or a view's work meets has all views in that object [built again](../lost-records.md). For the rest, each worker remembers the objects where a read has met damage, and its commits list their views among those that may fail.
  The status asks that worker, which reads the object again. So a view is listed just while its own runs are damaged.
- **Left.** Tables aren't listed for damage. Their statements fail, and `seamline.nodes` has the error.
- **Cost.** While a view is listed, each look at the status reads that object.
- **Tests.** `test_the_views_in_an_object_where_a_query_has_met_damage_are_listed_until_it_is_put_back`.
