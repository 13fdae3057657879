# A followed table's copy could start over for ever, in silence

- **Showed as.** Among frequent recoveries or joins, the table stayed `copying`, with no reason.
- **Found by.** A model that read the project's own documents.
- **Cause.** A copy's snapshot ends with its connection.
- **Fix.** The link counts unfinished copies. From the fifth on, the table is `down` and says what it needs, as does a statement that waits. It keeps
  trying: to stop would turn each rolling restart during a copy into a step by hand.
- **Not built.** Going on in a later snapshot. Rows that changed in between would be missing from the copy, and the log has neither their large values
  nor, without a key, anything to tell them by. Keeping the snapshot alive needs a process that survives, and holds back upstream's vacuum if that is
  orphaned.
- **Cost.** One more change of the catalog for each copy.
- **Tests.** `test_a_copy_that_keeps_starting_over_says_so_and_ends_once_it_has_time`.
