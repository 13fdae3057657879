# A replica of the bucket still took the original's sinks

- **Showed as.** A `DELETE` on the replica reached the original's receiver, if `AWS_ENDPOINT_URL_S3` named the replica, or if an upgrade was rehearsed on it.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** The fingerprint read one variable, of several that the client goes by. And the first endpoint that a new release met inherited the old fingerprint.
- **Fix.** The fingerprint has the URL that the client itself makes of its settings. And no endpoint inherits if the first coordinator has neither a note of this cluster nor the last leader's log (`node/coordinator`).
- **What is left.** A rehearsal with the original's folders, or a log that has its address or that the old binary has rebuilt, [can't be told](../undecidable.md) from an upgrade in place.
- **Cost.** An upgrade that empties the coordinators' folders and also moves the log to wholly other members counts as a copy.
- **Tests.** `test_a_replica_is_told_whichever_variable_names_its_endpoint`, `test_only_an_upgrade_in_place_has_the_sinks`.
