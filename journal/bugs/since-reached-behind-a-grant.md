# `SUBSCRIBE ... SINCE` gave rows that were gone before the grant

- **Showed as.** An admin deleted a row or masked a column, and then granted `SELECT`. The user got the old values as retractions, if anyone had subscribed lately.
- **Found by.** A tester of the clients, a model.
- **Cause.** Rights were checked only in the latest catalog, and earlier ones aren't kept.
- **Fix.** When a user gains the right to read a relation that has had subscribers, by any route, the leader notes that epoch in the catalog. An earlier `SINCE` gets `72000`.
- **Also checked.** Other users resume as before. Admins are exempt.
- **Cost.** A new field in the catalog. An application that moves to a new user must create it before the old one's last progress row, or start from a snapshot.
- **A right that one string moves between two roles** gave their common member a needless `72000`, as a tester, a model, found. A commit's own notes now count when it is decided who needs one.
- **Tests.** `test_a_subscriber_gets_no_changes_from_before_its_right`.
