# An Iceberg sink's first expiry would stop it on older Java catalogs

- **Showed as.** Iceberg 1.5.2 for Java, given the sink's recorded requests, threw "Invalid set of snapshot ids to remove". A catalog built on it would refuse each commit from about the 125th on, two hours after `CREATE SINK` by default.
- **Found by.** A tester, before the sink's release.
- **Cause.** One `remove-snapshots` update had all expired ids. The protocol allows that, and SeaweedFS takes it, but that parser takes only one.
- **Fix.** One update for each id, in the same commit.
- **Test.** The tests' front of the catalog refuses several ids, so `test_files_and_snapshots_do_not_pile_up` fails without the fix.
