# `COPY` could misread CSV beneath a partition's folder

- **Showed as.** For a table `(id, price, day)`, the line `7,100,` beneath `day=1` loaded with a NULL `day`, and no error. In a file with all columns, `7,1` loaded with a price of 1.
- **Found by.** Reading the code.
- **Cause.** The number of fields in each file's first line decided whether the file had its folders' columns. So one field too many or too few changed the layout, where it should have been an error.
- **Fix.** The statement and the header decide. A file lacks its folders' columns unless its header names one, or the statement has `HIVE_PARTITIONING false`. [The options](../table-formats.md#csv-in-partitions) are compared elsewhere.
- **Cost.** Files without a header that have all columns, and lie beneath a folder that names one, now need that option. The error says so.
- **Elsewhere.** Parquet and JSON go by names, and binary files never take a folder's value.
- **Tests.** `test_the_number_of_fields_never_decides_whether_a_file_has_its_folders_column`.
