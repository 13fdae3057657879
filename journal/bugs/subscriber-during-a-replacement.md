# A subscriber that came during a replacement was ended by it

- **Showed as.** `42P01` at the swap, though the view had the same name and columns.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A view that nothing reads is replaced by one with another id and key. That is decided when the statement is bound.
- **Fix.** The subscriber keeps the commit that it was last told while there is a successor. At the swap it gets those rows as going, and
  the successor's as coming.
- **Also checked.** A first subscriber between the binding and the leader's decision. That replacement is bound again, or in a block refused with `40001`.
- **Cost.** That subscriber is sent both results whole, and holds one commit meanwhile.
- **Open.** If it is away at the swap, `SINCE` gets `72000`, as the old view's history goes with its id:
  `test_a_subscriber_that_came_while_a_view_was_being_replaced_resumes_after_the_swap`.
  Making every replacement keep the view's id was tried, and passes that test. But the view then keeps its old key too, for good. After a view of one row was replaced
  with one of 2 million, that had no key to be spread or found by, and a lookup took 28 ms in place of 2. That is worse than one new snapshot, so it was undone.
- **Tests.** `test_a_subscriber_that_comes_while_a_view_is_being_replaced_stays`,
  `test_a_subscriber_moves_to_a_successor_though_a_node_has_gone_since_its_last_progress`,
  `test_a_replacement_that_a_first_subscriber_overtakes_keeps_that_subscriber`.
