# A subscriber that resumed across a replacement got other columns, and one that stayed could be ended for none

- **Showed as.** After columns were moved or added, `SINCE` retracted rows that the client never had. When a column went that a connected
  subscriber never had, it got `72000`.
- **Cause.** The history was ended just when a column was dropped. But those who stay read that history too, and one that resumes says only
  its epoch.
- **Fix.** The history goes on. The lease has the last epoch that anybody may have been told with other columns, and nobody resumes from
  that or before: see [subscriptions](../subscriptions.md).
- **Also checked.** A subscriber that stayed across the swap and resumed later had the same fault, and is refused too. `ALTER TABLE` and
  renames end the history. Sinks name their own columns.
- **Cost.** While a subscriber with outdated columns stays connected, it takes one more commit in 32 epochs, and no subscriber of that view
  can resume from those epochs. That is a known issue:
  `test_a_subscriber_with_old_columns_keeps_no_later_one_from_resuming`. The catalog's format changes.
- **Why that stays.** Two clients that were told one epoch with different columns resume with the very same statement, and one of them must be refused. So the only cures are to end
  the subscriber with the old columns, or never to tell both kinds one epoch. As the old one may lag and be told any epoch later, that means giving up a share of the commits for every subscriber
  of the view. Either takes more from clients than a `72000` does.
- **Tests.** `test_a_subscriber_that_resumes_across_a_replacement_keeps_its_columns_or_is_told`;
  `test_a_subscriber_stays_when_a_column_goes_that_it_never_had`;
  `test_a_subscriber_with_old_columns_that_outlasts_a_leader_does_not_resume_with_others`.
