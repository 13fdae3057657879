# A table that was added during a transaction upstream got no changes, before PostgreSQL 15.13

- **Showed as.** On 15.12, a transaction had written to a table when `CREATE TABLE` began to follow it, beside another. The copy was right and the table `running`, but no later change arrived, and the slot moved past them.
  Likewise, after an enum's label was renamed during such a transaction, later arrays of it arrived with the old label.
- **Found by.** A tester of clients and connectors.
- **Cause.** The sender decodes that transaction with the catalog from before the DDL, and caches what it finds. The invalidation lies earlier in the log, so nothing corrects that. 14.11 and 16.2 have the defect too; 15.18 and 18 don't.
- **Fix.** On releases from before May 2025, the stream is started anew at each table's offset, so no table takes changes from a sender that has decoded what came before its copy. [The options](../sources.md#a-senders-caches).
- **Also checked.** A partitioned table, and a crash during the copy.
- **A regression,** found by a tester of this fix. A user with `ALTER ROLE ... SET role` couldn't end the sender, so its tables never became readable on those releases. Ending a hung worker's connections or a copy's reader, and seeing
  whether the sender is idle, had the same flaw on any release. All are now done as the role that has logged in.
- **Cost.** Only on those releases: a session connects once more for each distinct offset beyond the slot's start, which is usually one, and PostgreSQL reads its log from the slot's restart point each time. Its own log notes each sender that is ended.
- **Tests.** `test_a_table_that_is_added_during_a_transaction_gets_its_later_changes`. It has the server claim to be 15.12, and checks where the stream begins. The rows were checked by hand on the old releases.
  `test_the_user_may_be_set_to_act_as_another_role`.
