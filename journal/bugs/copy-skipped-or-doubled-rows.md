# `COPY` skipped a compressed file, or doubled a file's rows

- **Showed as.** A small `B.CSV.GZ` added no rows and gave no error. 1,000 rows loaded as 1,800, where a key repeated and had a random default.
- **Found by.** A tester of clients and files, a model.
- **Cause.** The packed bytes passed for one header line, which nothing checked. The second pass wrote to the staging table of the first.
- **Fix.** `.gz` counts in any case, a header must be valid text, and the second pass has its own staging table.
- **Also checked.** A compressed file under any other name.
- **Cost.** A header in another encoding than the one named gets `22021`, as in PostgreSQL.
- **Tests.** `test_a_compressed_file_is_not_skipped_as_a_header`, `test_a_file_that_is_read_again_adds_no_more_rows_than_it_has`.
