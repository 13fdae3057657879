# Serializable transactions committed write skew through a view that had become unreadable

- **Showed as.** Two transactions each added an edge unless a recursive view showed that this closed a cycle. Both committed. Four clients that ran `INSERT INTO chain SELECT max(n) + 1 FROM linked` stored 17 four times.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The commit's check compared only a view's stored rows. Rows beyond a recursion's last level are an error and not rows, and so is a row on which a filter fails. A failed view has no rows and no last change, so it counted as unchanged.
- **Fix.** Before the rows are compared, each worker makes the checks that a read makes, on the relation and on all beneath it: its state, its errors, its rejects and its withheld columns. Errors are read, and not just counted by their runs, as an error and its retraction may lie in two.
- **Also checked.** A Kafka table that gains a reject had the same fault. So had a view that was built again and came out empty: it now counts as changed in the epoch that admits it. A first version also remembered whether the transaction's own read had failed. That can't matter, as no transaction that writes at this level outlives an error.
- **Cost.** A look at the catalog for each relation that a serializable transaction has read, and a page of errors if there are any.
- **Tests.** `tests/transactions/test_unreadable_reads.py`.
