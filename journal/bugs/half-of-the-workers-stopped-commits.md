# Two of four workers that lost the store stopped commits for 21 s

- **Showed as.** Commits resumed after 21 s. Before [the gate](../gate.md), it took 6 s.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Beyond a third, suspects went only after 20 s of blockage, unless they were one zone.
- **Fix.** As many as a zone may have, which is half, go once they have blocked the cluster for 5 s. If more fail, the service is the likelier cause, and the 20 s stay.
- **Cost.** A store that fails half of the workers for just over 5 s now costs a failover.
- **Tests.** `test_commits_go_on_when_two_of_four_workers_lose_the_store`, `half_of_the_workers_go_once_they_have_stopped_commits_or_streams_for_five_seconds`.
