# A block missed a revoked `USAGE`, and `SINCE` reached before an old grant

- **Showed as.** A block read on in a table that had moved to a schema whose `USAGE` was then revoked, once the table was dropped or moved again. After an upgrade, `SUBSCRIBE ... SINCE` gave a user changes from before its grant.
- **Found by.** A tester of rights, a model.
- **Cause.** The history of revocations was kept by object, and didn't know which schemas a table had passed through. Formats before 29 didn't date grants, and a missing date counted as "always".
- **Fix.** [A counter of revocations for each role](../revocation-counters.md). The upgrade counts as a grant.
- **Tests.** `test_revoked_usage.py`, and `test_a_grant_of_the_previous_release_opens_no_earlier_changes`.
