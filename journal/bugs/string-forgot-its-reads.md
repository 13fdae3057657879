# A serializable string forgot its reads at an early commit

- **Showed as.** After `CREATE MATERIALIZED VIEW IF NOT EXISTS` or `SET atomic_blocks = off`, its `TRUNCATE` removed a row that it had not read.
- **Found by.** A tester of transactions, a model.
- **Cause.** Whatever could commit began a new transaction, with an empty read set.
- **Fix.** A view whose name is taken is held like any definition, and isolation overrides `atomic_blocks`. At a real early commit, the reads are kept for the later ones (`gateway/session/held/earlier_reads.rs`). A `FLUSH` after a read and a definition no longer gets `0A000`.
- **Cost.** A new error, `40000`, as running the whole string again would repeat its first part. Reads of what the early commit itself changes are still forgotten: nothing can compute beforehand what a view will show after it.
- **Tests.** `test_only_a_flush_makes_a_string_forget_what_it_has_read`, and the two after it.
