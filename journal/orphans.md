# The loss of neighbours moves only orphans

**Problem.** A partition whose owner and second home are both lost is an *orphan*, and is cold wherever it goes. One orphan had the leader lay out the whole ring anew, at once, with no time to warm any cache.
That also gave partitions to joiners that had not fetched them. On [120 machines](day-on-120.md) the first epoch after such a loss took 35 s.

**Chosen.** The failover is the usual one, and the survivors on either side of the gap each take half of the orphans (`control/leader/placement/ring.rs`). They pass as much of their own outward as is warm there.
Shares are evened out later, by a handover.

| neighbours lost | shares to fetch | the largest share | workers that gain partitions, of 24 or 120 |
| --- | --: | --: | --: |
| 2 | 1 | 1.5 | at most 10 |
| 3 | 2 | 2 | at most 10 |

These are the bounds that the unit test asserts, at every place on the ring. Staleness after such a loss was not measured.

| not chosen | why |
| --- | --- |
| orphans go to all survivors | Small runs span their owner's arc, so each taker would fetch most of them. Arcs would also be scattered. |
| the same for any loss | After eight of 24, two workers would have three times their due until the next handover, and pace every epoch. Above twice, the ring is still laid out anew. |

**The price** is that two workers have half as much again to do for `--rebalance-after`. A drain of two neighbours still aims at even shares, as it has a handover to warm caches in.
