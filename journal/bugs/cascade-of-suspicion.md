# Sound workers were left out in a cascade

- **Showed as.** On 120 machines, 91 workers were left out at once for failed pings, and later 17 in turn as narrow. Two of those were neighbours, so an epoch took 35 s from cold caches.
- **Found by.** [The day on 120 workers](../day-on-120.md); the causes by a model that read the leader.
- **Cause.** Each of three detectors acted on its own verdict, and only one had a cap. None asked whether the last failover was over, or whether second homes were warm. Probations were kept by link, so a worker that reconnected lost its history.
- **Fix.** Detectors propose, and [one gate](../gate.md) decides (`control/leader/gate`). Workers say when their second homes are cold.
- **Also checked.** Workers that fail in turn; a whole zone; most workers that really lose the store, the log or their disks; a lone fault while a third are out; the last suspect to pass when a service recovers.
- **Cost.** If over a third really fail at once, commits stop for 21 s in place of 7. A slow worker stays for up to 15 s after a failover, or a minute while its second homes are cold. Nodes have one more message.
- **Tests.** `test_most_workers_keep_their_partitions_until_they_stop_commits`, the scenarios in `crates/control/src/scenarios/gate.rs`, and the simulation's seeds from 6,300,000.
