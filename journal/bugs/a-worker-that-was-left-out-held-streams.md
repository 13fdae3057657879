# A worker that was left out held streams, and said that it was ready

- **Showed as.** After a cut between the only two workers, producers waited over 10 s: the one that was left out held each new stream for 6 s, and its `/ready` answered 200.
- **Found by.** Chaos, before `ea64f08`, and then the audit of that commit.
- **Cause.** Nobody told it, so it took its state for a recovery that was about to end.
- **Fix.** The leader tells it why it is left out. `/ready` then answers 503, and a stream that it can't pass on within half a second is refused with that reason. A silent link is checked at once, which finds the cut sooner.
- **Also checked.** A worker that can't reach the leader can't be told, and so concludes it from a commit that doesn't name it. A SQL write there was [another bug](a-left-out-worker-took-no-writes.md).
  One without the store held a stream for up to 12 s before that, while it tried to learn the catalog. So the half second holds for each step of the opening, and a snapshot's last attempt is cut short at 6 s.
- **Cost.** A load balancer no longer sends reads to such a worker, though it may be able to serve them.
- **Tests.** `test_streams_resume_within_ten_seconds_of_a_cut_between_the_only_two_workers`, `test_a_worker_that_was_left_out_holds_no_stream_for_longer_than_the_five_seconds`,
  `test_a_worker_that_is_left_out_for_its_store_refuses_a_stream_at_once_and_answers_a_read_in_time`.
