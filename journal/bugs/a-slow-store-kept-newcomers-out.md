# A store that was slow for all kept newcomers out

- **Showed as.** While each upload took over 2 s, the members went on committing, but a new or restarted worker stayed `joining`, and one that had been left out never came back.
- **Found by.** Not recorded.
- **Cause.** A probe gets more than 2 s only once another worker has passed it, and none had. What the witnesses had needed was also forgotten 10 s after the last doubt.
- **Fix.** A worker that owes a probe gets 20 s for it while all fit workers fail it too, and never less than it had when it was found unfit.
- **Also checked.** A newcomer that has lost the store still stays out. Such a slow pass is no measure for the others. Narrow links that are alike, with all rows on one worker, leave nobody out.
- **Cost.** After an outage for all, a newcomer may join 2 s later.
- **Tests.** `test_a_store_that_is_slow_for_all_keeps_no_newcomer_out`; in `control/scenarios/health.rs`, `a_store_that_is_slow_for_all_keeps_out_only_a_newcomer_that_has_lost_it` and
  `a_worker_that_was_left_out_is_back_once_it_is_as_slow_as_its_witnesses_were`.
