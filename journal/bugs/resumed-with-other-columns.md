# A subscriber that resumed across a replacement got other columns, and one that stayed could be ended for none

- **Showed as.** After columns were moved or added, `SINCE` retracted rows that the client never had. When a column went that a connected
  subscriber never had, it got `72000`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The history was ended just when a column was dropped. But those who stay read that history too, and one that resumes says only
  its epoch.
- **Fix.** The history goes on. The lease has the last epoch that anybody may have been told with other columns, and nobody resumes from
  that or before: see [subscriptions](../subscriptions.md).
- **Also checked.** A subscriber that stayed across the swap and resumed later had the same fault, and is refused too. `ALTER TABLE` and
  renames end the history. Sinks name their own columns.
- **Cost.** While a subscriber with outdated columns stays connected, it takes one more commit in 32 epochs, and no subscriber of that view
  can resume from those epochs. That is a known issue:
  `test_a_subscriber_with_old_columns_keeps_no_later_one_from_resuming`. The catalog's format changes.
- **Why no fix is possible.** Suppose all three of these, [as documented](../../docs/reference/subscribing.md): (1) a connected subscriber stays across a replacement, with its own columns; (2) each is told every commit;
  (3) one resumes on a new connection, by an epoch alone. Let a replacement turn `(g, total)` into `(total, g)`. Client A subscribed before it, and B after. By 1 and 2 both are told some epoch E, at which A holds `(2, 5)`
  and B `(5, 2)`; in a trial they shared 27 of B's 28 epochs. Both lose their connections, and that row is deleted. By 3 each sends `SUBSCRIBE v SINCE E`, and if they are one user on one machine, the very same bytes. So whatever the cluster
  has stored, an answer that B can get, A can get too. B needs `(5, 2)` retracted and A `(2, 5)`, and either retraction corrupts the other's copy. Only an error is safe for both.
  A cure must therefore give up a premise: end A at the swap (1), tell the two kinds alternate commits (2), or have clients send their columns (3). The first two break what works now, and the third helps no existing client.
- **Tests.** `test_a_subscriber_that_resumes_across_a_replacement_keeps_its_columns_or_is_told`;
  `test_a_subscriber_stays_when_a_column_goes_that_it_never_had`;
  `test_a_subscriber_with_old_columns_that_outlasts_a_leader_does_not_resume_with_others`.
