# A stale read trusted a replacement's key for the old query's rows

- **Showed as.** With `allow_stale_reads`, `SELECT DISTINCT k FROM v` gave one value twice, after `v` had been replaced by a query with a unique `k`, and had trailed since the swap.
- **Found by.** The tester of the promises.
- **Cause.** Such a read is planned by the present catalog, and run at the view's last whole commit. Only the columns were compared between the two, but the plan relies on unique keys too.
- **Fix.** The view's version must be the same as well, and each replacement raises it (`session/trailing.rs`).
- **Cost.** After a replacement, such a read waits until the new query has had a whole result.
- **Test.** `test_a_stale_read_from_before_a_replacement_does_not_rely_on_the_new_querys_key`.
