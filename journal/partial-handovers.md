# Handovers in steps

## The problem

On [120 machines](day-on-120.md) no join ended in ten minutes, and on 24 they took up to seven. Three rules caused that.

1. Shares had to be even to within one partition, so two newcomers shifted some forty boundaries.
2. All those new owners had to be warm within one pause of merges, which lasted 8 s at most.
3. Each generation dropped the plan, ended the members' fetching, and began a wait of up to 15 s for the cluster to recover. A busy cluster with a fault every 15 s never reached the end of that wait.

## Chosen

| change | its own effect |
| --- | --- |
| A share may be an eighth off. Only the nine workers around one that is further off are evened out. | A join among 12 to 120 workers has 7 new owners at most, of which only the newcomer lacks anything. |
| A step moves the gains of whoever is warm. | A cold newcomer or member delays no other by over 15 s. Laggards, their counts of missed pauses, and the list of those passed over are gone. |
| That wait runs from when a step became possible, through any generations. A worker is told again only if its gain has changed. | Among 120 busy workers with a loss every 5 s, a warm newcomer joins within six losses. With the wait restarted by each generation, it has not joined after 36. |
| Merges never pause. | A step takes one commit once all are warm, where it took one to begin the pause, a fetch, and one to end the generation. Four timers are gone. |
| A worker whose lack has twice failed to fall in 10 s, and is under 128 MiB, counts as warm. | Without a pause, a fetch that always takes 1.5 s would never pass. This is the bound by which a second home is warm. |

The figures are counts from the leader's tests, on a virtual clock. Nothing here has run on many machines.

**Why not only the two neighbours.** A newcomer that takes from them alone leaves three workers with two thirds of a share each, and relieves nobody else. Where it replaces a lost worker, the eight who shared that loss would
keep their extra eighth, and go on pacing every epoch. So the newcomer takes from its two neighbours, and they take from theirs, which they have cached as second homes. A newcomer under a new name now goes where shares are largest.

**The price of the eighth.** Epochs go by the largest share. Two more workers among 24 leave eight shares as they were, so they add no capacity; four do. Up to nine workers are one neighbourhood, and stay even.

**The price of no pause.** A merge that lands between a worker's last report and its step is cold. Large merges land a slice at a time, and a busy cluster still holds them during a handover.

| not chosen | why |
| --- | --- |
| Let a failover's generation also carry a warm newcomer's step | The failover shifts the boundary that the newcomer straddles, which would cut a neighbour's arc in two. The step follows as soon as that generation has taken data. |
| Let members take their gains while the newcomer is cold | Its neighbours would hold a third more until it came. |
| Put a step off while the reported backlog shrinks | Tried, for a slow worker that was taken back with views still 3.8 s stale. The run was the same to the millisecond, so the reports had not shown that backlog shrinking. |
| Tolerate an eighth in small clusters too | A seventh worker would then add 4% of capacity in place of 17%, and evening out costs them no more. |

## A rolling restart at half of capacity

We traced the last release, with four workers of one thread and 1 GiB, 200 views and about 350,000 changes a second. Compilers shared the machine, so only processor time and bytes count. One run each.

| | before the first restart | during the second and third |
| --- | --: | --: |
| cores in use, by all processes | 1.6 | 2.3 |
| of those, searching runs for keys | 0.08 | 0.13 |
| a worker's reads of its disk cache, MB/s | 3 | 130 |
| the memory cache of a worker that has not yet restarted, MB | 365 | 130 to 225 |

An undisturbed run had read a sixth as much from its disk cache by the same number of changes, although its memory cache had shrunk to 270 MB too.
So a change costs about 1.45 times as much, and three workers do the work of four: the cluster is full at half of its capacity. **A wrong guess** was that shed views or stragglers' weights began it. Neither had been logged when views fell behind.

A returning worker is what such a cluster needs, and it came after 14 and 15 s, in which staleness rose to 12 s. The pause of merges was the last part of that wait, and is gone. The rest remains: a new owner's memory is cold, and its runs are those of two or three owners until they are merged.

## Second homes of a new view

They skip unfinished views, and fetch a view at full speed from its first commit as ready. With two workers and a folder for a bucket, a join's 308 MB were there 0.9 s after it was ready.
So the time without cover is the view's bytes on one worker over the path to the bucket: a minute for 6 GB at 100 MB/s. Nothing was changed. Following unfinished views would fetch every run that their merges replace,
while the analyst waits for the same bucket; and to withhold readiness would add that minute to every large view.
