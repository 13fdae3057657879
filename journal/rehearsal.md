# The whole day on 24 machines

## The questions

Written before the runs. On one machine, workers share their cores and their page cache, no byte crosses a network, and 32 cores carry a quarter of this load at most.

1. **Four workers, two bucket hosts.** What do a worker's true share of rows and changes cost the bucket and the network, in cores, bytes and disk? Does `deploy/role` work as changed? This sizes the next.
2. **24 workers of 4 cores,** with 42M rows and 25,000 changes a second each. Do the 5 s hold when the slowest of 24 unequal machines paces each epoch, and the survivors of a loss gain no cores? What would 120 need?
3. **The same 24.** Is anything acknowledged lost when all nodes and etcd lose power at once? One machine can't drop unsynced writes.
4. **The same 24 again,** after the fixes below. Do handovers now end, and does a cluster with real links get over a lost worker?
5. **120 bucket hosts alone,** under a made-up load. Do so many gateways start and keep up as one group, and are their hosts vacuumed at once? Otherwise their disks would fill.

All runs were on virtual machines whose traffic goes through tunnels. A link carried about 90 MB/s, and dropped packets beyond that; touching a fresh GiB of memory took 5 s.
Each figure is from a single run, and builds did not alternate. [large-runs.md](../docs/large-runs.md) has the commands.

## First, on one machine

`--workers 120 --threads 1 --memory 768MiB --rows 12000000 --rate 37500 --standing 900 --scenario steady --seconds 36` passed on 32 cores at `0f2846df`: exact, nothing refused, and 3.02 s stale at most.
A worker took 0.13 cores for its 312 changes a second, which is nearly all fixed cost. We had expected costs that grow with workers times views, but the profile of 32 workers was flat. All that follows is about the network instead.

## Four workers: second homes clogged the bucket's links

At `d826b8a6`, with no fault and half of the processors idle, staleness reached 8.6 s and a sound worker was left out. Epochs took 0.9 s, but uploads of 10 MB up to 4 s.
A worker wrote 22 MB/s, of which 18 were merges, and its neighbours fetched all of that in bursts of 32 requests. One bucket host had had 10,000 TCP timeouts. A plain client showed why:

| `GET`s of 2 MB in flight | 1 | 2 | 4 | 32 |
| --- | --: | --: | --: | --: |
| MB/s | 39 | 72 | 88 | 89 |
| the slowest, s | 0.13 | 0.29 | 0.51 | 3.11 |
| the slowest `PUT` of 8 MB beside them, s | 0.27 | 0.38 | 0.42 | 0.94 |

A fixed four would starve a worker whose bucket is distant, so prefetches got a window that follows their delay (`store/storage/window`). With that change alone, a commit's slowest upload took
0.44 s at the median and 1.0 s at worst, against 0.87 and 4.0. The runs differ, though: the second was shorter and had one new view, and a second run of the old build was calm for 96 s before one upload took 6.8 s.
The first target, 100 ms, was less than one request took through a second gateway, so the window never grew.

- **A restart lost the second home's copies.** Three commits swept them out before following began, and fetching 4 GB again took 136 s. They are now claimed at once.
- **SeaweedFS's gateways take a lock at another gateway for each `PUT`,** and the 6.8 s came with timeouts of those. `9debda61` put each in a group of its own, which [lost](#the-bucket-filled-up). They now write to their own hosts' volumes,
  which took a loop that adds volumes: the master adds none while any host has room. Neither gain was measured by itself.

## 24 workers, first try: no way back from a lost worker

With the changes above. Until the first fault, data epochs took 1.1 s and staleness peaked at 5.9 s. Then one worker was slowed, and another destroyed. Views were 47 s stale after the first, and never caught up after the second.
Two new views were refused, and the run was stopped unchecked.

| found | changed |
| --- | --- |
| For over half of each epoch, a worker was sending or receiving on less than one core. Relays sent most bytes twice. | Frames from 16 KiB go straight to their receivers (`node/worker/exchange`). Links are opened on demand, as a whole mesh's heartbeats would cost 120 processes on one machine several cores. |
| No handover ended. A new owner counted as warm after a fetch of under a second, and merges paused only once all were. But merges wrote 40 MB for each commit, and the fetch queued behind the second home's. | Merges pause once each new owner has had all of some commit. Each prefetcher has its own window. |
| Those workers took their bucket for slow, and copied from the owners for ever after: 11 of 24 after the bulk load, and nearly all in the end. That was no faster, used the links that epochs wait for, and held up the opening of a generation by 2 s. | A worker turns back unless the owners are twice as fast. |
| The first two data epochs after a failover took 5.8 and 3.6 s, for their backlog and cold caches. So up to 145 views were shed, whose catching up then made epochs half as long again. | Nothing is shed while a generation recovers. |
| After all workers were restarted at once, the leader went on with the 18 that were back within 0.5 s. That moved nearly every partition, and nothing committed for a minute. | A busy cluster that has lost most members waits 3 s for them, as a new leader does. |

**A wrong guess:** that the leader's lookups of new objects, which it repeats if an upload is a second late, would grow costly. 159 of them took under 0.1 s.

## The power cut

24 workers, both coordinators and all three members of etcd lost power at once, with their folders on disks that then drop unsynced writes. The bucket stayed up. The load was 600,000 changes a second under
900 views, on 48M rows, as those disks are small. All were started again within two seconds.

**Nothing that was acknowledged was lost.** The 24 producers each resumed after their last acknowledged offset, and no gap was refused. Three new views and a standing one of each family were then exact.
Staleness peaked at 12.5 s. The first data epoch took 3.1 s, and quotas then doubled six times before they were back at the load.

## 24 workers, second try: it gets over each fault, but misses the five seconds

The same seed and faults, with all of the above and that day's other work up to `c0bae920`. So no gain here is that of one change.

![Staleness and scan rate](../docs/rehearsal.png)

| seconds | first try | second |
| --- | --: | --: |
| loading 1,008M rows | 122 | 68 |
| building the 900 views | 287 | 180 |
| a data epoch, before any fault | 1.12 to 1.16 | 0.83 to 0.85 |
| staleness before any fault | **5.9** | **6.6** |
| a worker at half speed is left out | **47.7** | **8.7** |
| another is destroyed | never recovered | **16.2,** and under 5 after half a minute |
| the slow one returns | never did | **7.8,** 150 s after it was well |
| the burst of eight views | | **6.8;** they were ready after 36 to 99 |
| a third drains, which leaves 22 | | **7.7,** and 9.6 in the next minute |
| the leader is killed | | **12.9** |

37 views became ready, in 20 s at the median and 354 at worst. **Three were refused,** all after the drain. By then data epochs took 2 s.

- **The slowest machine sets the pace.** At the end the median worker was busy for 0.8 s of an epoch, and the slowest for 1.6; that one also served the benchmark's polls. Their machines used 2.4 and 3.0 of their 4 cores.
- **The two joiners took 20 minutes,** so they were no help. Each fetched 40 MB/s through a gateway that it shared, while merges replaced about 30. A newcomer is also passed over after 60 s, and each new generation changes its partitions.
- **A failover is as slow as the most lagging second home.** One had last needed 15 s for a fetch, and was busy for 5.3 s of the first epoch; its neighbours for 0.9 to 1.5.
- The slow worker went on following its old neighbours while it warmed, which took half of its link. It no longer does; that came after the run.

Before any fault the workers' processes took 39 µs for a change, new views included, and wrote 630 bytes. Over the first 700 s they took 1.4 cores and up to 7.3 GiB each. They wrote 513 MB/s to the bucket and read 706, in 93 `PUT`s and listings and 668 `GET`s and `HEAD`s a second.
At $5 and $0.40 for a million, those requests come to $1,900 a month, or five times that for 120 workers.

### The bucket filled up

Each group of gateways has its own collection of volumes, and SeaweedFS vacuums collections one after another. A sweep of 24 came to take five minutes, and disks were full soon after the day's end. Four workers were left out for that, and 143 views trailed.
We added disks, and dropped 131 standing views that weren't to be checked, so that the rest could catch up.

**So only a quarter of the checks has a verdict:** 19 views or slices of views, with 120M rows, all exact. The benchmark lost the others. One load host gave up when a view that it was checking trailed, and the first when its probe,
which was computing all trailing views in one transaction, ran out of memory. Both should try again instead; that is not yet done.

The gateways now share a group again. 120 hosts of 2 cores then started within 9 s, and took 2.3 GB/s of uploads for two minutes without an error. Up to 269 volumes were vacuumed in ten seconds, and no disk held over 3 GB.
The master's host used 4.3 cores. But an upload of 8 MB beside two of 16 MB took 0.9 s, with its client on the same two cores, so those hosts need three. No worker has yet run against a large bucket of one group.

### Two findings of the simulation

With these changes, seed 6500004 left a worker out although all links were narrow alike. One quick link at the other end had been evidence enough; the first try's bulk load had had a sound worker left out for a link too. Half of that end's links must now be quick.
Seeds 6500001 and 6500005 failed a check that took any new generation for the trial of a paused worker. Theirs had the same members, and began when an epoch had run for 15 s with a drop waiting. The check now looks at members and partitions.
