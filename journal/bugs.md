# Bugs found by testing under faults

## A replaced home blames its producer for a gap

- **Symptom.** A producer that resumed from its last acknowledged offset got `22023 a gap`, which tells it not to retry.
- **Found by** the simulation, in seed 17, while an unrelated mistake was planted and had shifted its timing.
- **Cause.** A worker woke from a pause, cut off from the others. It opened the stream just before the log took the next
  generation, in which another stream of the same producer went on. The old home then judged offsets by what it last knew.
- **Fix.** A home checks the log before it refuses a gap, and answers `57P03` if it has been replaced. Gaps are rare, so
  this costs nothing. Test: `a_home_that_has_been_replaced_unawares_does_not_blame_its_producer_for_a_gap`.
