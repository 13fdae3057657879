# A serializable string forgot its reads of a table that it had written

- **Showed as.** `DELETE FROM q` of no rows, a copy of `q`, a read of a view, `TRUNCATE q`: a row that another client had added was gone, unread. And 8 of 132 half-committed strings got `40001`, which says to run them again.
- **Found by.** A tester of transactions, a model.
- **Cause.** An early commit dropped the reads of all that it touched, as their digests no longer held. A conflict became `40000` only if those reads explained it.
- **Fix.** Before the commit the session keeps its overlay, and after it compares that with the committed rows (`gateway/session/held/forecast.rs`). Equal rows renew the read. A changed view's reads become reads of its tables, which only a later change of those checks. Tables that the string has created or truncated are covered too. Any conflict after a committed statement is `40000`.
- **Rejected, by the code.** Taking digests only after the commit misses what others write at that commit. Checking for no change since the write's epoch fails as a commit has several epochs, and commands take effect in a later one, beside others' writes.
- **Cost.** Such a commit repeats the affected reads twice; for a view's reads, it scans the changed tables twice. That is skipped before a `FLUSH` and a last `SELECT`. The string's rows stay in memory until then. If the session can't compute its own rows, as after a bulk `UPDATE` of keys, a later change of that table gets `40000` without any other writer, and the error says to use `FLUSH`. That is a known issue.
- **Two faults of that fix,** from a tester of the fixes, a model.
  - *Write skew.* A commit to another table didn't check a changed view's reads. They are now repeated after the early commit, and every later one checks them. Still open: others' writes at that very commit, dropped, replaced and trailing views (renewing those gave a lone string `40000`), and tables that the string has made. Having every commit check all of their tables would close that, but leaves a string half committed whenever anybody writes to those.
  - *A needless `40000`.* After a lookup by a key's prefix, the overlay gave own rows outside it, and so the read was widened to the whole table. Both sides are now compared within the pins, for types whose equal values have equal bits. A new type of a column that the read doesn't test no longer widens it either.
- **Since replaced** by [a refusal](../no-commit-after-a-read.md), as three kinds of read stayed unchecked.
- **Tests.** `test_early_commits.py`.
