# A backup never ended if objects were replaced faster than it copied them

- **Showed as.** Each attempt lost its commit after ten minutes, and began on another.
- **Found by.** A reading of the code, by a model.
- **Cause.** It pinned its commit by an ordinary transaction.
- **Fix.** It sets `for_backup`, with which a user with a built-in role keeps a commit for a week. So its work is fixed when it begins.
- **Cost.** The store keeps up to one more copy of the state meanwhile. A backup still starts on another commit if its worker dies.
- **Tests.** `test_a_backup_keeps_its_commit_for_longer_than_a_transaction_may`.
