# A long read could keep backfills suspended for as long as it ran

- **Showed as.** With the worker's `priority` module alone, two busy urgent threads on one core and a long read on another, the background took 2 steps in 9 s, and 930 without the read.
- **Found by.** Not recorded.
- **Cause.** A suspension lasts 2 s at most, and the background then had a look's time only because it had not run in the last one. But long reads count as background, and are not suspended. So the next suspension began at once.
- **Fix.** A suspension that has run out ends before the next look's sleep, not after it. The same trial then gave 500 steps.
- **Also checked.** No epoch waits for a task of the background, and a suspension begins between polls, where no blocking lock is held. A pooled connection to a bucket is driven by the pool that dialled it, so a commit's upload can still wait for a suspension, until it is hedged or for 2 s.
- **Cost.** None.
- **Tests.** `a_suspension_stops_the_background_and_ends_when_no_urgent_one_is_busy`, in `crates/seamline/src/node/priority.rs`.
