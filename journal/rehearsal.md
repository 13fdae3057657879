# The whole day on 24 machines

## The questions

Written before the runs. On one machine, workers share their cores and their page cache, no byte crosses a network, and 32 cores carry a quarter of this load at most.

1. **Four workers, two bucket hosts.** What do a worker's true share of rows and changes cost the bucket and the network, in cores, bytes and disk? Does `deploy/role` work as changed? This sizes the next.
2. **24 workers of 4 cores,** with 42M rows and 25,000 changes a second each. Do the 5 s hold when the slowest of 24 unequal machines paces each epoch, and the survivors of a loss gain no cores? What would 120 need?
3. **The same 24.** Is anything acknowledged lost when all nodes and etcd lose power at once? One machine can't drop unsynced writes.
4. **The same 24 again,** after the fixes below. Do handovers now end, and does a cluster with real links get over a lost worker?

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
- **SeaweedFS's gateways take a lock at another gateway for each `PUT`,** and the 6.8 s came with timeouts of those. Each is now in a group of its own. They also write to their own hosts' volumes,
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
