# Overlapping changes of a retention brought the old one back

- **Showed as.** One block added a zone to a retention. Meanwhile another session lifted the retention, and inserted old rows. The block's commit restored the retention, which deleted them.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The statement takes the parts that it doesn't name from the table as it was bound, and stores the whole. No premise covered those.
- **Fix.** It rests on the old retention, so the block gets `40001`, and a lone statement is bound again.
- **Also checked.** The retention of a table of rejects goes the same way. A source's options already rested on the old ones.
- **Cost.** None.
- **Tests.** `test_a_change_of_a_retention_does_not_undo_one_that_it_overlaps`.
