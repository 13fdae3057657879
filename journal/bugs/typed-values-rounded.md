# A Kafka table rounded the values of a column that was widened upstream

- **Showed as.** 0.0049 was stored as 0.00, a timestamp as its date, and 16777217 as 16777216.
- **Found by.** A tester of 0.33.0, a model, with real Debezium.
- **Cause.** Every value was read as SQL reads its text, which rounds. Only the PostgreSQL source checked for that.
- **Fix.** A number of Debezium's, or one with a schema, is rejected if its column would lose digits. So is a time of Debezium's; an Avro timestamp may be meant for a `date`. The PostgreSQL source shares the test for decimals.
- **Then.** The fix's tester, a model, found that floats were checked only for a `double` with a schema in a `real`, and that the reject advised an `ALTER TABLE` that is refused. Now a float column must give back the digits that were sent, or hold the very float. A further tester found that Java misprints the last digit of floats near 1e25, so without a schema those are taken as they are.
- **Also checked.** Plain JSON has no types, and is still read as SQL reads text. Nanoseconds are still rounded to microseconds, as documented.
- **Cost.** A table that relied on rounding gets rejects.
- **Tests.** `test_no_value_of_a_column_that_was_widened_upstream_is_rounded`, `test_nor_is_one_of_an_avro_field`.
