# An unrelated `ALTER TABLE` changed the verdict on Debezium's arrays

- **Showed as.** The reject for an array that Debezium leaves out became a row with NULL. On a compacted topic, a message was rejected for a NULL array that a first read accepts.
- **Found by.** A tester of the connectors' fixes, a model.
- **Cause.** A reject that was decoded again was judged by other facts. The time since which the table follows was that of the reader's latest start, and any gap counted as one that the table had missed.
- **Fix.** That time is stored with the offsets, so it also covers events from an outage, unless the table has had none yet; that is a known issue. A reject's offset tells whether its gap is from before the table.
- **Not chosen.** Offsets alone: Debezium may lag, so a new message can be an event from before upstream had the column. The time in the table's settings: older tables lack it, and each refresh would reject events from before upstream had the column.
- **Cost.** One number in each offset's history token.
- **Tests.** `test_an_array_that_debezium_leaves_out_is_rejected_whatever_restarts_the_reader`, `test_a_null_array_behind_a_gap_from_before_the_table_is_null_when_its_reject_is_decoded_again`.
