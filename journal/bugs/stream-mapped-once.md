# An open stream wrote to the column that once had the name

- **Showed as.** After a column was dropped or renamed, and added again, batches were acknowledged but the new column stayed NULL.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A stream's fields were mapped onto columns once, as it opened.
- **Fix.** Each batch is bound to its fields' names. Its home refuses it if one has come to mean another column, and it is mapped anew and sent again.
- **Also checked.** Columns that swap names, and one that is widened. A stream went on writing to a renamed table after another had taken its name. A
  field was silently ignored if a column of that name had once been dropped, and its successor renamed.
- **Cost.** A stream ends once another table has its table's name.
- **Tests.** `test_an_open_stream_writes_to_the_column_that_now_has_the_name`, and the three after it.
