# The cost of a generation

**Problem.** On [the ring](placement.md), a rolling restart at half of capacity still cost 12 to 16 s of staleness, and a kill a gap of 3 to 5 s between commits.

## Where the time went

From the workers' logs of each epoch, and profiles of one survivor and one joiner.

| suspect | found |
| --- | --- |
| Generations in a row | **The main cause.** Each handover began as the last generation opened, and paused merges before any had been installed. An arrangement went from 10 layers to 46 in three generations. Its forced commits also took a second data epoch before the first was committed. |
| Quotas start anew | **Yes.** Each producer's limit fell to a second divided by the number of workers, just as it had a backlog. A restarted worker had no costs at all, and guessed them far too high. |
| The first data epoch isn't committed | **Yes.** Resends filled an inbox, which called for a data epoch, and the commit then waited its usual 2 s. After a kill, two data epochs ran before anything could be read. |
| Opening: manifests, and adopting runs | 0.05 to 0.2 s, and 0.6 s once layers had piled up. |
| Cold memory caches | Hardly for a survivor, whose processor time for a row stayed about the same. A joiner's first data epoch takes 2 to 3 s instead of 0.8. In its first second, over a third of its samples were in the kernel's clearing of new pages. |
| Producers reconnecting | Under 0.25 s. |

## Chosen

- **A handover waits until the cluster has had time to spare** (`control/leader/recovery.rs`), for 15 s at most. Caches begin to warm only after the first data epoch, as a joiner was seen fetching 100 MiB for the next drain during that one.
- **The first data epoch is committed at once.**
- **The leader hands the quotas' figures on** to the next generation.
- Only runs that a boundary has cut are compared on adoption, which was quadratic. A worker keeps its own copy of a replicated arrangement, where it took a neighbour's.

## Measured

Six workers of one thread, each on a core that it shared with the load's generator; a folder store with second homes, 6M rows, 300 standing views, 180,000 changes a second, and a join being built.
Other work filled the rest of the VM, and the capacity was measured at 201,000 and at 495,000 within half an hour. Without a disturbance, staleness peaked at 2.9 to 3.3 s.
The builds ran in turn, but only twice each, and these runs were ended before their views were checked. No change was measured by itself, and the later start of warming came after them.

| seconds | `f5b0a632` | now |
| --- | --- | --- |
| rolling restart: peak staleness | 11.8, 52.5 | 5.6, **15.4** |
| kill: peak staleness | 6.3, 5.5 | 4.8, **5.5** |
| kill: longest gap between commits | 2.9, 3.4 | 2.1, 2.3 |

**The 5 s are still missed.** In the second pair of rolling restarts the host was busier, five workers could barely keep up, and both builds refused the new view.
The price is a longer restart: 138 s instead of about 85 in the first pair.

Two more rolling restarts ran to their checks, with no old build beside them, and the standing views were exact in both. The build above reached 9.7 s, and refused the new view.
`4021abb7`, at 246,000 changes a second, which was half of the capacity measured just before, took 167 s and reached 8.9 s. Its new view equalled its query.

## Not built

- **Waiting for a draining worker to return,** so that nothing moves. SIGTERM doesn't say whether it will, and only a return within half a second fits the promise. Every real drain would pay that wait.
- **Loading a joiner's memory cache** while it warms. A joiner's first epoch is now the longest of a rolling restart.
- **Larger epochs while behind.** With a fixed cost of 0.8 s, quotas let an epoch grow by only a quarter each time, so a backlog of 3 s takes ten to clear.
- The simulation runs all of this, but judges no staleness, so no planted mistake covers it. The leader's stories do.

## A second look

The same logs, at `dc78ed2b` and about 300,000 changes a second. A kill at the worst moment cost 6.35 s:

| | s |
| --- | --: |
| the age of the last committed data epoch: a period of 2 s, and an epoch that was nearly done | 2.9 |
| waiting for the lost worker to return | 0.55 |
| opening the generation, while producers reconnect | 0.26 |
| the first data epoch, with the whole backlog | 2.3 |
| its upload, and the read | 0.3 |

| change | what it gains by itself, in the logs |
| --- | --- |
| A busy cluster fails over at once, if a majority survives and has all partitions cached. | The next generation starts 0.01 s after the verdict instead of 0.55 s. |
| A newcomer fills its memory cache while it warms. | Its first data epoch takes 1.0 to 1.3 s instead of 1.4 to 3.9. |
| A busy cluster's handover commits without data. | Each step had forced two data epochs of about a second. It now falls between two regular ones. |
| The first data epoch waits up to 0.75 s for as many producers as the last had. | **Not measured.** In two runs the first commit had lowered staleness not at all, which cost 1.6 and 1.8 s. We take that for a producer that came just too late. Seed 6500008 catches `producers_awaited_for_ever`. |

**A wrong guess:** that rolling restarts collapse because the tables grow tenfold meanwhile. Without a disturbance, epochs still took 1.0 s after 200 s. Profiles before and after were alike, and flat.
What the logs show is a cluster that, once behind, ran epochs of 400,000 rows back to back, where its steady ones had 650,000.

**A restart still moves partitions twice.** Waiting for the worker would cost, by these figures, 1.2 s of age, about a second to restart and open, and a cold epoch of over 3 s.

### Measured again

`seamline bench --scenario disturbed`, with six workers of one thread on six cores, 6M rows and 300 standing views, at half of the capacity that each run measured. Builds kept the rest of the host overloaded.
The versions did not alternate. "Now" has the first three changes, or where starred only the first; it lacks fused flows and the new load control. All its runs were exact, and repeated under 1.9 s of scanning.

| peak staleness, s | `dc78ed2b` | now |
| --- | --- | --- |
| none | 3.7 | 3.3 and 3.5, with 24 workers |
| rolling restart | 18.7, 8.1, 53.7, each ended by the refusal of its view | **5.8**, 4.97 |
| join; drain | | 3.5; 3.7 |
| a worker is killed | 6.35 | 3.6*; **5.8** on SeaweedFS with etcd |
| a worker is silent | | **8.3***, **5.9** |
| the leader is killed; is silent | | 3.65; 4.85 |
| a zone of three is lost | | 5.9, and under 5 after 3 s |

**A lost worker still misses the 5 s** unless it goes early in a period. The first row of the first table is the cause, and a silent worker adds 1.5 s to it. Next: data epochs about a second apart at such a load, and a first
data epoch that takes only the oldest part of the backlog. Neither has been tried. Two earlier runs on SeaweedFS are left out, as that server was starved of processor time, and views were late before the disturbance.
