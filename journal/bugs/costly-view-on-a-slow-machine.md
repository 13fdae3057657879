# A view that turned costly in a flood held a slow machine's epoch for 6 s

- **Showed as.** On the virtual clock, at half speed.
- **Found by.** A developer, a model, in the budget's tests.
- **Cause.** Ordinary views had 3 s of processor time, however long that took. A plain limit by the wall clock had stopped sound views too.
- **Fix.** After 3 s by the wall clock, a view is stopped if its changes have taken twice as long as in its last whole epoch. One without a past has an equal part of the 3 s, and 1 s at most.
- **Cost.** In an epoch of over 3 s, a view whose cost varies that much now trails.
- **Tests.** `a_view_that_turns_costly_in_a_flood_holds_a_crowded_machine_for_three_seconds_at_most`, and the one after it.
