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

The drill was the same, but now scripted: a fault every 30 s, and the node back after 10 s, with an empty disk if it had been silent. A join of
the two largest tables was created and dropped without pause. Each figure is the peak staleness from the fault to the next one, in seconds.
The machines' traffic goes through tunnels that use their own cores, and their speeds differ by up to a factor of two.

| design | worker killed | worker silent | leader killed | leader silent |
| --- | --- | --- | --- | --- |
| 1. A worker's partitions are spread over all others, which follow every 5 to 60 s (`961e5b8`) | 6.8, 12.8 | 9.8, 11.7, 11.8 | 6.7 | 5.9 |
| 2. They go to two neighbours, which follow every second; the first intake waits for producers | 5.0 | 5.8, 4.6 | 2.8 | 4.3 |
| 3. A scan's first page doesn't queue; cheaper epochs | 3.9 | 3.7, 5.0, 4.4 | | 4.4 |
| 4. The first intake waits for resends, and the first merges for it | 4.9, 3.8, 4.6 | 4.2, 4.1, 4.5, 4.2, 4.2, 5.0, 4.3 | **5.2**, 2.5 | 4.0, 4.6, 4.3 |
| 5. Resends travel together; followers run in the background, with fewer requests | 4.0, 3.4, 3.9 | 4.2, 3.7, 4.7, 4.6, 3.3, 4.9, 4.2, **5.4** | 2.7, 2.6 | 3.2, 3.8, 4.1 |
| The same with `--second-homes off`, as a control | 8.2 | 10.1, 9.5 | | 6.0 |
| Design 5 with `--commit-every 3`, which has commits come 0.75 s apart at most | 3.9, 3.9, 3.8 | 4.0, 3.1, 3.9, 4.6, 3.9, 3.9, 3.7, 4.3 | 2.2, 1.9 | 3.4, 3.3, 4.3 |

**So the 5 s are met with `--commit-every 3`, and missed once in sixteen faults by default.** The last five runs were checked, and exact. Without faults, staleness peaks at 1.6 s
with that flag and at 2.9 s without; but intakes then take more of the time, and the drill got through 174 joins instead of 281. We left the default alone.
Design 5 also had one needless recovery, of 0.2 s: the link between the leader and a worker closed while that worker logged nothing for two seconds, and we don't
know why. The other long runs had none. We have not run an hour without faults.
Once, with design 5, a worker's virtual machine was destroyed instead of its process being stopped: that cost 4.8 s.

**The first design was the problem.** It gave each partition to the worker that `balance` would, so that a failure left even shares. But most runs
of 900 views are a block or two that span all their owner's partitions, so each of seven followers fetched most of what every owner wrote: 100 to 790 MiB a round,
for a share of 470 MiB. That filled the bucket, so they had been slowed down, and so they were cold after all. A worker that came back had still not caught
up after 20 s. The next failure gave it partitions anyway, and it fetched 750 MB inside one epoch of 3.7 s.

**Now a worker has two followers,** its neighbours in a ring. Each fetches about 10 MB a second, in 0.2 s, and is never more than a second behind; so by
the time a silent worker is given up, they have its last commit. A failure moves partitions only to them, and a worker that is still warming waits for its
handover. This is Kafka Streams' standby replica, with Elasticsearch's delayed reallocation.

The price is that two workers carry half as much again, until the lost one returns or `--rebalance-after` has passed. Above two thirds of its capacity a cluster
falls behind for that time. One follower would have meant twice the load; we didn't measure that, nor three.

## Where the seconds go now

A silent worker, at the worst moment of the commit cycle (design 4, the run of 5.0 s):

| | s |
| --- | --: |
| the age of the last committed intake when the worker fell silent | 2.2 |
| until the leader gives it up | 1.5 |
| opening the generation and its first commit (0.15 s), while producers reconnect and resend | 0.3 |
| the epoch that catches up, with nearly four seconds' changes | 0.7 |
| its commit, and the client's read | 0.3 |

The first row is the cadence's choice: it lets staleness peak at half the promise, to leave time for backfills. It shrinks with an intake's cost, 0.4 s here.
Four smaller causes each cost from half a second to a whole epoch:

- **The first intake raced the producers.** It went with the first barrier, so some had not yet reconnected, and views stayed as stale as before for another
  interval. Now the first barrier only commits the ownership. The intake comes 250 ms later, and waits up to 250 ms more while resent batches still arrive.
- **Resends took a round trip for each batch** to the producer's home, and a backlog is over a hundred. Batches that have already arrived now travel together.
- **Small reads queued behind the epoch's tasks,** for up to a second. A scan's first page is now 64 KiB, and is served in place.
- **Inherited runs made a merge due in every arrangement at once,** which took as much processor time as the epochs. The first merges now wait up to 2 s.

## Wrong guesses

- **Following every two seconds made everything worse.** With seven followers, on one machine, a cluster had barriers of 2.7 s and 6 to 9 s of staleness before any
  fault, and never caught up after them (52 s). Small runs span all their owner's partitions, so each of seven
  followers fetched nearly all that was written, most of it to be merged away seconds later, through one SeaweedFS. We then slowed the followers down, which
  made them useless. The cure was fewer followers.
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
