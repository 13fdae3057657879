# An older stream that arrived late fenced the newer one

- **Showed as.** A producer left a stream at a hung worker, or on a slow link, and went on elsewhere. When that stream came through, the live one got `ABORTED`, which tells a producer to stop. No acknowledged row was lost.
- **Found by.** A tester of the promises, and a tester of clients and connectors.
- **Cause.** The newer stream was the one that reached the producer's home later, however long it had lain in a socket or waited for a recovery.
- **Fix.** [Streams are ordered by when they reached the cluster](../clients.md#which-stream-is-the-newer), and a call that is read just after a hang counts from the hang's beginning. One that has been overtaken gets `UNAVAILABLE`.
- **Also checked.** A tester of this fix got past it with a recovery during the hang: the new home knew no newer stream, so the old one wrote, and the successor's batch at that offset was acknowledged as a repeat.
  An opening that had arrived over 0.4 s before a generation ended now gets `UNAVAILABLE`, from the worker that it came through or from its home. The next tester found that a home that had restarted had seen no such end; its start now counts as one.
  By the code, a gap remains if the hung worker had no partitions and the home has just been given its first.
- **Still open.** A delay that no worker can see: in the network, or in a hang of under half a second. Nor can two streams be ordered that wait at the same hung worker. No fix is possible without a number from the producer.
- **Cost.** An opening that waits for a silent worker to be left out must be made again. An opening carries its age between workers, which changes their protocol. A stream that really is the newer must connect again if it reaches a worker within 0.3 s of its waking, and its predecessor was opened during the hang.
- **Tests.** `test_a_stream_that_was_left_at_a_hung_scanner_writes_nothing_after_its_home_has_restarted`,
  `test_a_stream_that_was_left_at_a_hung_worker_writes_nothing_after_a_recovery`, `test_a_stream_that_was_left_at_a_hung_worker_does_not_fence_the_newer_one`, `a_stream_that_was_held_up_on_its_way_to_the_home_fences_only_those_that_arrived_before_it`;
  and, expected to fail, `test_a_stream_that_the_network_has_delayed_does_not_fence_the_newer_one`.
