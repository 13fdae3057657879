# Bugs found by testing under faults

## A replaced home blames its producer for a gap

- **Symptom.** A producer that resumed from its last acknowledged offset got `22023 a gap`, which tells it not to retry.
- **Found by** the simulation, first while an unrelated mistake was planted and had shifted its timing, then in seed 2372.
- **Cause.** A worker woke from a pause, cut off from the others. It opened the stream just before the log took the next
  generation, in which another stream of the same producer went on. The old home then judged offsets by what it last knew.
- **Fix.** A home checks the log before it refuses a gap, and answers `57P03` if it has been replaced. Gaps are rare, so
  this costs nothing. Test: `a_home_that_has_been_replaced_unawares_does_not_blame_its_producer_for_a_gap`.

## A worker that its peers can't reach is tried again and again

- **Symptom.** With one direction between two of three workers cut for good, no commit came within 10 s.
- **Found by** the simulation, in seeds 6 and 79.
- **Cause.** A worker whose dial timed out told the leader whom it couldn't reach, and dropped its other links. The third
  worker reported that loss, and if its report came first, the generation was over and the useful one was ignored as
  stale. Each lost race cost another generation and another 3 s.
- **Fix.** A report of an unreachable worker counts even after its generation, unless that worker has reconnected since.
  Test: `it_is_left_out_although_another_report_has_already_ended_the_generation`.
