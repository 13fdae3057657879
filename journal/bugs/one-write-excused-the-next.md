# After one write by another client, a sink overlooked the next

- **Showed as.** A row that somebody deleted from a large receiving table stayed away for a minute, although the statistics showed the deletion. An earlier write had been undone, or rolled back.
- **Found by.** A tester of [another fix](others-writes-waited-for-an-audit.md).
- **Cause.** The audit after that earlier write found nothing wrong, so others' writes were taken for harmless ones, to columns of the receiver's own.
- **Fix.** Only a table that has such columns has that excuse. For one that has them, this remains a part of the known issue.
- **Cost.** Others' writes that leave nothing, as those that roll back, can have a table without such columns audited at every epoch.
- **Tests.** `test_a_write_that_has_left_nothing_does_not_excuse_the_next`.
