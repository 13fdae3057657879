# `COPY` shifted the dates in Spark's legacy calendar

- **Found by.** A tester, a model, on a file that was made by hand.
- **Showed as.** `0001-01-01` loaded as `0001-12-30 BC`, and `1500-03-01` as `1500-03-11`.
- **Cause.** Spark before 3.0, and later in `LEGACY` mode, counts old days in the Julian calendar, and says so in the footer. Nothing read that.
- **Fix.** The footer is judged as in Spark's `DataSourceUtils`, and each leaf of a column is corrected, so nested values and tables' files are too. A timestamp before 1900 also depends on Java's old offsets for the writer's zone. It is corrected for UTC, and otherwise refused.
- **Elsewhere.** Hive marks its Julian dates with `writer.date.proleptic`. CSV and JSON have dates as text.
- **Cost.** One more pass over such a file's dates and timestamps.
- **Tests.** `test_julian_dates_keep_their_day`, `test_julian_dates_keep_their_day_in_nested_values_and_in_delta_lake`, `test_julian_timestamps_keep_their_time_or_are_refused`.
