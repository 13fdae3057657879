# Tables that Debezium routes to one topic lose rows

- **Shows as.** Two shards both have a row with id 1: the table has one, and no reject. A row that moves by an insertion and then a deletion is gone.
- **Found by.** A tester, a model, with real Debezium.
- **Cause.** The field by which the router tells the keys apart is ignored, and nothing records which table a row is from.
- **Open: a fix was undone.** In `66361256` a key's stamp named its upstream table. A row of another table left a reject, and a deletion from another table removed nothing. Its tester, a model, found four faults that were worse, as they met tables whose keys are distinct:
  - A snapshot of a partitioned table has each row twice, as the parent's and as its partition's. That left a reject for each row.
  - If the parent's came last, the partition's deletion removed the reject and left the row: a new wrong answer.
  - A move left a reject for good if a restart came between its halves, or if Debezium repeated it: 12 keys of 300.
  - A topic that is not routed got a reject for each updated row once its database was renamed.
- **To try next.** Go only by the router's field, count two snapshot rows with one `lsn` and equal values as one, and store the displaced row's table.
- **Tests.** `test_routed_topics.py`, expected to fail.
