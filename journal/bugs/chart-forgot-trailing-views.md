# The console's chart omitted views that had trailed before the page was opened

- **Showed as.** A view trailed for 35 s and caught up. A console that was opened afterwards showed a flat line at 1 s.
- **Found by.** A model that used the system as a data team would.
- **Cause.** The chart took past commits from the leader, but noted trailing views only as the page saw them.
- **Fix.** The commit record [lists the recent periods of trailing](../unreadable-status.md#the-history-of-staleness).
- **Tests.** `test_the_chart_shows_a_view_that_trailed_before_the_page_was_opened_and_before_a_restart`.
