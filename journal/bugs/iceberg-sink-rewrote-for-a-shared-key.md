# An Iceberg sink wrote all rows to delete one of two with the same key

- **Showed as.** In a view of 8 million rows, two for each `primary_key`, an update of one row wrote 8 million. Each kept snapshot was then a whole copy, so by default up to 125 of them. A view with equal rows had no key that avoided it.
- **Found by.** A tester, before the sink's release.
- **Cause.** A deleted row was found only by its key's hash. If more rows matched than were removed, the sink couldn't tell which.
- **Fix.** It then reads the matching rows, and compares them whole with the removed ones. The same update writes one row. As any key now serves, `primary_key` is optional, and by default the whole row.
- **Cost.** A read of the data files that have such a key, the latest first, until all removed rows are found.
- **Test.** `test_rows_that_share_a_key_or_are_equal_are_deleted_one_by_one`.
