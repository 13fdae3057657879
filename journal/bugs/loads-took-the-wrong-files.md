# A load entered `_temporary`, or took a folder's marker for a file

- **Showed as.** `**/*.parquet` doubled rows. A bucket's folder `orders.parquet/` gave `22P04`.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Only a load of a whole folder passed over names with `_`. An empty object counted as a marker only without a dot in its name.
- **Fix.** No wildcard enters such a folder. An empty object with others beneath it is a marker.
- **Also checked.** A partition such as `_day=1` was silently left out of a whole folder, and is now read, as Spark does.
- **Cost.** None.
- **Tests.** `tests/loading/test_parquet_values.py`.
