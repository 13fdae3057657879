# An upgrade opened a role's earlier changes to its members

- **Showed as.** On a store of format 29, a `NOINHERIT` member's `SET ROLE` and `SUBSCRIBE ... SINCE` gave rows that were deleted before the role's grant.
- **Found by.** A tester of rights, a model.
- **Cause.** Format 29 noted only the role's gain, and the new check asked only for the user's.
- **Fix.** A user who reads only through roles goes by their earliest note too, and gets that as its own when it comes to read in another way.
- **A fault of that fix,** from a tester of the fixes, a model: a member whose right moved to another role without a break got `72000`. It now gets its own note whenever the one that it goes by would change, and its own comes first. So an outdated own note of format 29, which was never released, wins over its role's.
- **Still open.** Formats before 29 have no notes. Refusing all epochs from before the upgrade would stop every subscriber that is no admin from resuming, to hide what the earlier release has shown anyway.
- **Cost.** None.
- **Tests.** `a_member_keeps_the_note_that_format_29_has_made_only_of_its_role`, `test_a_member_resumes_after_its_right_has_moved_to_another_role`.
