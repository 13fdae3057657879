# A renamed column gave false NULLs in another worker's partition

- **Showed as.** With `key_partitioning = 'fixed'`, an event that lacked a column was stored with NULL if its worker had read no earlier event, though another worker had.
- **Found by.** A tester, a model.
- **Cause.** A worker judged events by the history of its own partitions alone.
- **Fix.** It begins with what all partitions have shown of the columns. Before each batch it compares that with the latest commit, and reads the batch again if that has news.
- **Also checked.** What is known of large arrays and placeholders is shared in the same way.
- **Cost.** A read of the table's offsets for each batch, and a second's delay for each piece of news. Two events that different workers read before either is committed are still not compared.
- **Tests.** `test_a_lost_column_is_noticed_in_another_workers_partition`.
