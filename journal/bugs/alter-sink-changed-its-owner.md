# An altered sink lost its owner and its comment, and a copy's logged in to the receiver

- **Showed as.** After an admin's `ALTER SINK`, a sink that was down for its owner's lack of `SELECT` sent its rows. In a restored cluster, a new password was tried on the original's receiver.
- **Found by.** A tester of the connectors, a model.
- **Cause.** `ALTER SINK` drops the sink and creates another. The check of whose sink it is was only in the job that sends.
- **Fix.** The same command gives the new sink the owner and the comments of the old. A password is tried only after that check.
- **Cost.** None.
- **A second form.** A tester of the fix, a model, showed that it undid a change of owner or comment which came before its commit. That is now a conflict, `40001`: `test_an_altered_sink_undoes_no_change_of_its_owner_or_comment`.
- **Tests.** `test_an_altered_sink_keeps_its_owner_and_its_comment`, `test_a_copy_of_the_cluster_does_not_try_a_password_on_the_originals_receiver`.
