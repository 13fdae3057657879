# Tables that Debezium routes to one topic lost rows

- **Showed as.** Two shards both had a row with id 1: the table had one, and no reject. A row that moved by an insertion and then a deletion was gone.
- **Found by.** A tester, a model, with real Debezium.
- **Cause.** The field by which the router tells the keys apart was ignored, and nothing recorded which table a row was from.
- **Fix.** A key's stamp names its upstream table (`connectors/kafka/routed.rs`). A row of another table leaves a reject, and a deletion from another table removes nothing.
  The reject goes once the displaced row is deleted, so a move needs no operator.
- **Not chosen.** Expecting a free key at each insertion needs no stored name, but a snapshot may rightly repeat a row. Rejecting the router's field would stop partitioned tables, whose keys are distinct.
- **Also checked.** Snapshots, updates, flattened events, keys without the field, several partitions, and restarts. An update that omits a value could take it from the other table's row, so its reject stays.
- **Cost.** Five bytes in each stamp, and in a routed topic a lookup for each key that is not cached. A routed table that is renamed upstream leaves rejects.
- **Not covered.** A table with `key_partitioning = 'fixed'` has no stamps. A row from before the upgrade has no table until its next event, or a `REFRESH TABLE`.
- **Tests.** `test_routed_topics.py`.
