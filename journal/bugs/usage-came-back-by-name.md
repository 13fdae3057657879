# An open block got back a revoked `USAGE`, or lost a right that it had

- **Showed as.** A block read on once another schema had taken the name. Another got `42501` on a dropped table, after an unrelated revocation.
- **Found by.** A tester of rights, a model.
- **Cause.** Schemas had no ids, and replacements no record. So renames were guessed, and any newer object's revocations counted.
- **Fix.** Each object has an identity that outlasts renames and replacements (`core/catalog/access_history.rs`). Only the revocations of dropped objects are ever forgotten.
- **A slip.** At first only the present namesake's revocations counted, so dropping that gave the right back. A tester found it. Each revocation now keeps its object's name; and for a dropped schema, any newer one's still count.
- **Cost.** Format 30, and one more definition. After 4,096 of those within one block, its read of a dropped object gets `72000`.
- **Since replaced** by [a counter for each role](../revocation-counters.md).
- **Tests.** `test_revoked_usage.py`, and the tests of dropped tables in `test_revocation.py`.
