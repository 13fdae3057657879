# Failover

**Problem.** Staleness should stay within 5 s when one node is killed, falls silent or is destroyed. A silent worker cost 7 s on one
machine, and 19 to 23 s with 900 views and a bucket. [Rolling back](recovery.md) was never the slow part.

## Where the time went

Eight workers of 2 cores, each on its own virtual machine; a ninth of 8 cores with SeaweedFS, etcd, two coordinators and the load. 30M rows,
25,000 changes a second, 900 standing views, and a join that is created and dropped without pause:

```text
seamline bench --connect URL --scenario steady --standing 900 --rows 30000000 --rate 25000 --views speeding \
    --check-one-copy --health-checks --trace trace.csv
```

Nodes were stopped with SIGSTOP or SIGKILL, and came back 12 s later with empty folders. One fault of each kind, before this work (`f66eb5b`),
when staleness without faults peaked at 2.7 s:

| fault | noticed after | next generation after | slowest barrier then | staleness |
| --- | --- | --- | --- | --- |
| worker silent | 3.0 s | 3.5 s | 2.9 s | 10.6 s |
| worker killed | at once | 0.6 s | 5.0 s | 10.6 s |
| leader silent | 3.1 s | 3.7 s | 0.8 s | 7.4 s |

The usual barrier took 0.5 s. So there are two costs: noticing, and the successors' cold caches. (In the second row a worker that had
come back, and was still warming its cache, got its partitions too.)

## Noticing

- **The leader gives a worker up after 1.5 s,** and doesn't then wait for it to restart. All other links wait 3 s, and nobody depends on
  them to notice: the leader tells all workers who is left, which ends their calls and forwarded streams at once. With a bucket and
  no second homes a wrong suspicion is dear, so the leader waits 3 s too.
- **A standby asks the workers.** Shortening its 3 s wait would have let a standby that is merely cut off depose a sound leader, as the log
  may stand still for longer. So when its own link breaks it asks three workers, and takes over as soon as two don't hear the leader either.
- **A client of the lost worker can't be told.** It needs a timeout of its own, or a load balancer's health check. `--health-checks` gives
  the benchmark's clients one of a second, and that second counts.

In the same drill, with the first version of this work, the next generation began 1.5 s after a worker fell silent, 2.4 s after the leader did, and 1.1 s after the leader was killed
(3.2 s before). Opening it took 0.14 to 0.75 s.

## Second homes

A partition's second home is the worker that `balance` would give it if its owner alone were lost. So there is no second placement to keep in step
with the first, and a worker's partitions are spread over all others. When shares are 8 or 9 partitions, the same nine workers were the second
home of everything, until ties were broken by a hash.

## Measured as it is now

Only on one machine that other work kept very busy, so this gives a direction and no more. Two clusters ran side by side, and a node of each was stopped
with SIGSTOP for 15 s, three times. There was no backfill, and without faults staleness peaked at about 3 s. Both runs were exact.

```text
seamline bench --scenario steady --seconds 150 --health-checks --workers 4 --threads 1 --memory 2GiB --standing 200 --rows 10000000 \
    --rate 5000 --views speeding --check-one-copy -- --slow-store --coordinators 2 --second-homes on
```

| | second homes on | off, and so given up after 3 s |
| --- | --- | --- |
| slowest barrier in each 15 s before any fault | 1.24, 0.75, 0.88 s | 1.32, 0.75, 0.96 s |
| staleness, a silent worker (twice) | **5.3, 6.1 s** | 8.4, 9.4 s |
| from its silence to the next commit | 3.3, 3.6 s | 5.3, 6.6 s |
| staleness, a silent leader | **5.2 s** | 5.2 s |

**The 5 s are not met,** and the drill on nine machines has not been repeated with second homes as they are now. A run of `--scenario silent-worker` with
900 views gave nothing: creating its 200 new views one by one, on a slow store, took all its time.

What is left to gain: a cluster that already peaks at 3 s has only 2 s for a failover. A fetch reads its owners' manifests one after another, which on a slow store
takes 2 to 3 s, so the pause grows to 20 or 30 s and a second home lags by up to a minute. And a failure gives partitions to a worker that is still warming
its cache to join, which once made a first commit take 14 s.

## Wrong guesses

- **Following every two seconds made everything worse.** That cluster, beside the one above, had barriers of 2.7 s and 6 to 9 s of staleness before any
  fault, and never caught up after them (52 s). We did not profile it. The likely cause is that small runs span all their owner's partitions, so each of seven
  followers fetched nearly all that was written, most of it to be merged away seconds later, through one SeaweedFS. Now a follower takes only objects that
  have outlived a pause of 5 s or more, and spends a tenth of its time on it at most.
- **Workers gave up a silent leader after 1.5 s too.** In that overload one did so wrongly, which cost a recovery. Now a worker only says that it
  doesn't hear the leader, and looks at the log for a successor.

## One silent link

Among a thousand workers there are 30,000 connections for frames, and any one that broke or fell silent rolled everybody back. Now the
dialer connects again after 1.5 s of silence, and both ends resend what the other lacks (`node/network/resumable.rs`).

- **Acknowledgements are sent on a timer,** 250 ms after a message. Lockstep alone would tell a sender that the frames of the exchange before
  last have arrived, but the last shipment's frames, tens of MiB, would then be kept until the next backfill.
- **A link gets one try.** If the new connection breaks before the resent frames are acknowledged, the generation fails as before, and
  the leader finds out whom to leave out. A path that drops only large packets would otherwise be retried for ever.

A silent connection to the leader still costs a recovery, as it can't be told from a silent worker any sooner.
