# Rows of an unlogged partition never arrived if it then moved to another tablespace

- **Showed as.** A partition was loaded while unlogged, made logged and given `SET TABLESPACE`, all between two checks. The table lacked those rows for good, and said `running`.
- **Found by.** A tester of clients and connectors.
- **Cause.** [An earlier fix](unlogged-partition.md) takes consecutive numbers of a table's files for proof of a `TRUNCATE`, which excuses a rewrite. A move numbers them alike.
- **Fix.** The numbers prove nothing on a server that has a tablespace besides the two built in. To compare a partition's tablespace with its last would miss a move there and back, and any of a new partition.
- **Cost.** On such a server, a `TRUNCATE` has a partitioned table copied again if a partition is new or has no TOAST table.
- **Also checked.** A tablespace that is dropped before the next check has [its own entry](move-out-of-a-dropped-tablespace.md).
- **Tests.** `test_rows_of_an_unlogged_partition_arrive_though_it_moves_to_another_tablespace`.
