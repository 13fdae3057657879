# A retention switched off the check for Debezium's made-up keys

- **Showed as.** Under `REPLICA IDENTITY USING INDEX`, deleted rows stayed for good, without a reject, if the table had a retention, `start_at` or `history = 'partial'`.
- **Found by.** A tester of 0.33.0, a model, with real Debezium.
- **Cause.** Such a table may lack rows, so a deletion that met none passed. A made-up key of zeros hardly ever meets one.
- **Fix.** A deletion that shows another identity must meet its row in any table.
- **Cost.** In such a table, deleting an absent row with a real zero in any column of its key needs `replica_identity` to be declared. The fix's tester counted that as a regression. It stays, as an identity may have some of the key's columns, and then the two events look the same.
- **Tests.** `test_a_deletion_with_a_made_up_key_is_rejected_by_a_table_that_may_lack_rows`.
