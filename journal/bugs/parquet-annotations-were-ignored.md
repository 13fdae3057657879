# Loads ignored what a Parquet file says of its columns

- **Showed as.** Into `text`, a duration came as bare ticks, and a UUID was refused. Outside UTC, pyarrow's `INT96` without a zone was shifted. The time `24:00` and the folder `order%20date=...` were refused.
- **Found by.** A tester of clients and files, a model.
- **Cause.** Arrow's schema in the footer was skipped, times went through Arrow's text, and only a folder's value was unescaped.
- **Fix.** `gateway/files/annotated` reads those notes for just such columns. Times are taken as numbers.
- **Also checked.** Spark's `INT96` stays an instant, and a duration still goes into a number as ticks.
- **Tests.** `test_a_value_of_parquet_goes_into_text_as_by_a_cast`, and the last three of `test_parquet_values.py`.
