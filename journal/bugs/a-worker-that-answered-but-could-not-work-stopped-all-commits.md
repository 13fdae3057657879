# A worker that answered but couldn't work stopped all commits

- **Showed as.** Nothing committed, with every node `active`, when one worker's disk hung, its path to its peers or the bucket dropped large packets, it might not read
  the bucket, or its objects went to a copy. One that had lost etcd stopped its producers, and a scanner without the store failed a view.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Health was judged by heartbeats, small dials and a `HEAD`, none of which is what a commit needs.
- **Fix.** [Real requests raise a doubt, and a real probe beside witnesses decides](../health.md). Checks of paths carry large messages. A leader that has missed an object admits only nodes that can store one.
- **Also checked.** A proxy that refuses only objects, or only large ones, a process that runs just enough for its heartbeats, and a path to the leader that drops large packets: all had the bug. A store that is slow for all
  leaves nobody out. A worker that is slower than the others, but passes its probes, stays.
- **Cost.** New messages between nodes. A newcomer stores and reads 16 KiB before it gets partitions, and each link to a leader begins with 32 KiB each way. A worker whose
  requests take over a second makes such a probe each second. A disk that answers nothing for 5 s, on one worker alone, now costs a recovery.
- **Tests.** `control/scenarios/health.rs`; "Who is left out" in `tests/faults/test_partial_failures.py`; `test_a_worker_whose_objects_alone_go_to_a_copy_is_left_out`; the simulation's seeds from 4,000,000.
