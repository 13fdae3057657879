# The oldest new view waited for a step of its own that had no priority

- **Found by** a test of listings, once [stored shipments](../stored-shipments.md) had changed its timing.
- **Showed as.** Of twelve new views that each took 12% of the time, two became ready. The third was refused after 96 s for not keeping up, although epochs took only half of the time.
- **Cause.** It had begun a shared scan with the nine younger views, as an ordinary turn. Then time became scarce, and the views were served oldest first. That left the shared scan next to nothing,
  and the scan kept two of the view's four partitions from any other step.
- **Fix.** The views that come first give up their turns that have run for 5 s, and take those partitions in urgent steps (`dataflow/runtime/scheduler`). A step is a pure function, so that costs only its work. It also covers ready views that trail.
- **Tests.** `of_more_new_views_than_fit_the_oldest_are_not_held_up_by_scans_that_they_share_with_the_rest`.
