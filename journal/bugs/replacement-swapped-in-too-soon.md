# A replacement was swapped in behind a commit in which it trailed

- **Showed as.** "A swap is not whole", in two of 1,400 simulations with stalls. Had it then trailed again, reads of its last whole result
  would have gone back to before the last result of the view that it replaced.
- **Found by.** The simulation.
- **Cause.** The leader went by the last commit that was published. A replacement could trail in the commit in flight, and rejoin before that
  was published.
- **Fix.** A replacement stops counting as whole as soon as a worker reports that it trails in the commit in flight. The audit was right.
- **Also checked.** One that trails and rejoins between two commits is still swapped in at once. A new generation starts with none whole.
- **Cost.** Such a swap waits for one more commit.
- **Tests.** `a_replacement_that_trails_in_the_commit_in_flight_waits_for_the_next_though_it_has_rejoined`.
