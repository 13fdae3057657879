# Chaos blamed the subscriber of a view that trailed

- **Showed as.** In seed 5102, a subscriber's copy differed from eight reads, all at epochs for which it had no progress row.
- **Found by.** `seamline chaos --sources`. A tester, a model, then made a view trail: 121 reads between progress rows differed, and all 1,688 at progress rows agreed.
- **Cause.** The checker compared at every epoch. But the subscriber of a trailing view is told nothing, while a transaction computes that view's query.
- **Fix.** Clients record the notice that a view trails and is computed. A read is left out of the comparison only if it got that notice, and its epoch has no progress row. Its rows are still compared with their recomputation.
  A backup or a `CREATE TABLE AS` that differs from the subscriber at an epoch without a progress row must equal a recomputation from the tables' subscribers.
- **Measured.** Seed 5102 passed three more runs by the old check too. In a shorter one, two subscribed views were given a costly condition that is always true, so that they trailed.
  On that history the old check blamed 6 reads and 2 backups, and the new one nothing.
- **Rejected.** Comparing only at progress rows. A subscription that held changes back for no reason would then pass.
- **Tests.** `a_subscriber_may_be_behind_a_read_only_while_its_view_trails_and_it_gets_no_progress`, `a_copy_of_a_view_that_trails_must_equal_its_recomputation`.
