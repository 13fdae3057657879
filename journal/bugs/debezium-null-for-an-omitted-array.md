# A Debezium update turns a large array that it left alone into NULL

- **Showed as.** After an update of another column, a `float8[]` of 1,536 elements was NULL here, with no reject. So were large arrays of `float4`, `int2`, `numeric`, `bool`, `timestamp` and `timestamptz`.
- **Found by.** A tester of clients and connectors.
- **Cause.** PostgreSQL's log omits the value, and Debezium has no placeholder for those types. It sends `null`, and under the default replica identity no `before`.
- **Open.** No reader of the messages can do better. We ran Debezium 3.6.3 on PostgreSQL 15. One update left such an array alone, and the next set it to NULL. Their keys, schemas, `before` and `after` were equal,
  and neither had headers; only times, transaction ids and places in the log differed. The first must keep the old value, and the second must not.
- **What lost.** To keep a large stored value would be wrong for each real NULL. To reject such updates would lose the other columns' changes, and the real NULLs too. And a value's size doesn't say whether the log
  omits it, which depends on the rest of its row and on the table's settings.
- **What was done.** `CREATE TABLE` with `debezium-json` and an array asks in a notice for `REPLICA IDENTITY FULL`, with which Debezium sends the value.
- **Cost.** None here. That identity makes upstream's log larger.
- **Tests.** `test_a_debezium_table_with_an_array_asks_for_the_full_identity`; `test_a_large_array_that_an_update_omits_without_a_placeholder_keeps_its_value` is expected to fail.
- **Since then.** Such an update is now rejected, which blocks reads, and the notice is gone. See [the design](../debezium.md); its tests are in `test_debezium_events.py`.
