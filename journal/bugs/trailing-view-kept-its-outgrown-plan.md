# A view that trailed for its plan was never built again with another

- **Showed as.** After 250,000 rows were loaded into the small side of a broadcast range join, a read of its view timed out after 30 s.
- **Found by.** Not recorded; it was a known issue.
- **Cause.** Only rescans that ended within an epoch counted toward a rebuild. One that was stopped counted for nothing, nor did a trailing view's steps, nor a rescan that has to run the transforms to find its keys, nor a range join's tests against all rows of a key.
- **Fix.** All these are rent (`dataflow/broadcast/rent`), counted as it is spent. A range join pays only for what it takes beyond 2 µs a row. The rule for buying is unchanged.
- **Cost.** Some views that would have caught up are built again, and then store their large side.
- **Test.** `test_a_range_join_stays_fresh_when_history_is_loaded_into_its_small_side`.
