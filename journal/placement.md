# Placement on a ring

**Problem.** At half of capacity on six workers, a lost worker cost 6 to 7 s of staleness, and a rolling restart 17 to 20 s. Three causes were known from the code.
A lost worker's two neighbours carried 1.5 times their share for a minute, and then everything moved again. A drain warmed all other workers, and turned to the warm
[second homes](failover.md) only when late. And inherited runs made a merge due in every arrangement, on the workers that were catching up.

## Chosen

**Each worker owns one arc of a ring** (`control/leader/placement/ring.rs`). On a loss the neighbours take the lost arc, and pass their own far ends to their
other neighbours, who have those cached. That is a search for augmenting paths, so it also works on the scattered shares of an older cluster.

| workers, of 1,024 partitions | largest share after a loss, before | now |
| --- | --: | --: |
| 6 | 1.5 | 1.2, which is even |
| 24 | 1.5 | 1.125 |

- **The spread stops at about eight workers.** Going round the whole ring would give 1.04 among 24, but would move a quarter of all partitions.
- **A drain goes where a failure would.** That deleted the even plan for drains, the fallback, and workers' estimates of when they would be warm.
- **A join shifts all boundaries,** by up to half a share. The members have that cached, and the joiner follows two owners. A worker that returns gets its old place.
- **Without second homes the old rule stays,** which moves the fewest partitions. On a ring a loss would move a quarter of them, all cold.
- **Not chosen: a ring in the order of names.** It needs no memory of places, but workers that are added together have adjacent names, and would push everyone out of their caches.

**Compaction counts a tier's layers where they overlap.** Runs that came with other partitions lie beside a worker's own, and cost a lookup nothing.
Overlap alone would let runs of one row each pile up, one for each partition, so a tier is still merged at three times its fan-in.

## Measured

Six workers of one thread, each on its own core, a folder store with `--second-homes on`, 6M rows, 300 standing views, and 147,511 changes a second, which was half
of the measured capacity. A join of the two large tables was being built. The join is of two workers to four, at two thirds of that rate. Four such clusters shared a 32-core VM,
and the builds ran in turn, on fresh seeds. Each figure is a run's peak staleness in the 80 s after the disturbance began; without one it was 2.9 s. None of these builds had the later changes to load control.

| seconds | `0a942d44` | the ring alone | with overlapping layers |
| --- | --- | --- | --- |
| a worker is killed | 7.0, 7.3, 6.3 | 6.2, **7.9**, 5.5 | 5.7, 5.8, 6.8 |
| two workers join | 7.0, 6.8, 5.4 | not run | **7.9**, 5.0, 5.0 |
| rolling restart | 17.3, 19.9, 18.7 | **20.7**, 12.5, 17.7 | 16.4, 12.5, 13.4 |

**The goal of 5 s is missed.** Only the rolling restart's gain is outside the old range, and only with both changes. The ring alone shows none among six workers.
The new view was refused in two of the three rolling restarts of each build.

## Wrong guesses, and what is left

- We expected even shares to bring a loss within the five seconds. But the peak is the 2.9 s of steady staleness plus a gap between commits of 3 to 5 s, and that gap hardly changed.
  It needs cheaper and shorter epochs.
- A rolling restart is twelve generations, each of which began before the cluster had caught up with the last: see [the cost of a generation](generation-cost.md).

## Zones

A second home is the nearest worker on that side that is in another zone, so the rule holds in any order of the ring. Alternating zones only makes that worker a neighbour.

- **Only workers that own nothing are moved** to alternate them, as moving a member would be all cold. That still suffices: in all 729 ways for six workers of three zones to join, in turn or together,
  no neighbours share a zone unless one zone has over half.
- **Zones aren't in the commit.** A leader that takes over as a zone is lost doesn't know the lost workers' zones, and sends their partitions to their neighbours. Where zones alternate, those are the second homes.
- The simulation now sees which second homes workers are told. Its seeds from 6,000,000 end with the loss of a zone, after which no partition may be cold. The loss of a zone under load was not timed.
