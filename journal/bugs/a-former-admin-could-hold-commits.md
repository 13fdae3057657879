# A client that had just ceased to be an admin could still hold commits

- **Showed as.** Found by reading the code.
- **Found by.** A reader of the code; who is not recorded.
- **Cause.** `hold_commits` changes no catalog, so it carried no binding, and its right was checked only as it was planned.
- **Fix.** The leader checks it, as for any command (`control/leader/generation.rs`).
- **Also checked.** The end of a hold is checked against the last commit's catalog. Otherwise a change of users that the hold keeps from being committed could leave nobody to end it. `FLUSH` needs only a reader.
- **Cost.** None.
- **Tests.** `commits_are_held_only_for_a_client_that_still_has_the_right_and_a_hold_can_always_be_ended`.
