# Rights were checked in an old catalog, or on too little

- **Showed as.** A dropped admin created another. A dropped user read on through a cursor, or in a `READ ONLY` transaction. A writer dropped a sink by `CASCADE`.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** A role was checked once, in whichever snapshot the statement was planned against, and only for the relation that it named.
- **Fix.** The role is a premise of every command, write and batch, and the leader checks it for all that a command drops. Reads of an old commit
  confirm their login in the latest. See [security](../security.md#rights-are-checked-where-a-change-takes-effect).
- **Also checked.** A `COPY` under way, a stream's next batch, a suspended portal and `pg_terminate_backend` in a block had the same flaw, and are fixed.
  `COMMIT` had a check of its own, which this replaces. Subscriptions already checked at each commit.
  A writer could also drop a sink by cancelling the `CREATE` of the view under it. That cancellation now carries the login too.
- **Cost.** Each `FETCH`, and each statement of a `READ ONLY` transaction, reads the commit log once, and gets `57P03` while that is down. Commands and
  writes between nodes carry the login. A cancelled view that its user may not drop stays, with `40003`.
- **Tests.** In `tests/security/test_security.py`, from `test_a_dropped_admin_cant_create_another` through `test_a_writer_cant_drop_a_sink_by_cancelling_its_view`.
