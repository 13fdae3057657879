# A recursive view that was refused more levels said for ever that it was getting them

- **Showed as.** Paths through a cycle that branches fitted in 16 levels, and not in 32. Reads gave `55S02`, "try again", with no end. Once the cycle was gone, the view could never get more levels, even by `REFRESH`.
- **Found by.** A model that tested the feature.
- **Cause.** A refused shadow stays in the catalog, so that it isn't tried again. Nothing showed its error, and nothing queued it again.
- **Fix.** Reads that need the levels give `53000` with the shadow's error. `REFRESH MATERIALIZED VIEW` queues the shadow again.
- **Left open.** The `error` in `seamline.views` is still that of `55S02`.
- **Tests.** `test_a_view_that_is_refused_more_levels_says_why_and_tries_again_when_refreshed`.
