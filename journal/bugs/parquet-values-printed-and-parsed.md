# Values changed on their way from Parquet into a column

- **Showed as.** A `FLOAT` of 2147483648 became 2147483600. Whole decimals and floats were refused by integers. An infinite timestamp became a day in 2262. The nanoseconds of an `INT96` were cut off. A boolean became `t`.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Values were printed as PostgreSQL prints the file's type, and parsed as the column's. The library cuts an `INT96`.
- **Fix.** A float is widened first, and a whole one keeps all its digits. A fraction of zeros is dropped for an integer. Infinity is refused. An `INT96` is read as bytes (`gateway/files/int96`).
- **Also checked.** Lists of these.
- **Cost.** None.
- **Tests.** `tests/loading/test_parquet_values.py`.
