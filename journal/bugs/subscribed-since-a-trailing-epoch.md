# A subscription since an epoch at which its view trailed repeated changes

- **Showed as.** A `READ ONLY` block read a count of 4 from a trailing view. `SUBSCRIBE ... SINCE` that epoch then took away the row 2, and added 4 again.
- **Found by.** A tester of clients and connectors.
- **Cause.** The changes that are kept are those of the stored rows, which are older than the epoch while the view trails. A history marks such commits as doubtful,
  but so it does some that a subscriber is told of, and it keeps no mark of its first commit.
- **Fix.** A history lists the periods in which its view trailed, and `SINCE` an epoch in one gives `72000`. No progress row has such an epoch, so whoever resumes is not affected.
- **Cost.** The formats of manifests and of messages between nodes have changed. A history has two more epochs for each such period that it retains.
- **Tests.** `test_nobody_subscribes_since_an_epoch_at_which_the_view_trailed`, `trailing_is_known_to_a_new_owner_and_at_the_floor`.
