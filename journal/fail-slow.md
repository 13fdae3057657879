# Workers that fail slowly

**Since replaced** by [one rule for slow workers](slow-workers.md).

**Problem.** [Weights](stragglers.md) judged a worker by its time for a commit. That had four faults with one cause, which is that a time is speed and amount of work together.

- It took two to six slow commits to rule out chance, so views were late long before. A worker that let no epoch end was never judged (seed 6410010).
- A worker with more requests to make of a store that was slow for all lost its share (seed 710057).
- A smaller share doesn't shrink an epoch's fixed cost. At a fifth of its speed a worker cost 23 s, and 33 s when measured again.
- A narrow link makes all workers wait alike, so it showed in nobody's time.

## Chosen: measure speed, and leave the worker out

A verdict within an epoch fails the statements in it. If a large write or a hot key could bring one about, the retry would do the same to the next worker.
So each of three *readings* compares equal work (`control/leader/fail_slow.rs`). Workers send them every 300 ms, and only if there is something to read.

| resource | reading | compared with |
| --- | --- | --- |
| processor | the share of the time by which sleeps on the network's thread end late | the median worker's |
| path to the bucket | the age of an overdue upload, and all bytes in flight | two witnesses' probes of as many bytes |
| links to peers | bytes and time from the first byte of a large frame to its last | the other links of both its ends |

[An earlier attempt](health.md) had the suspect make the probe, which shared its link with the real uploads and so blamed a sound worker. Here the suspect's real uploads are its measure,
and only the witnesses probe. A witness's busy link can then only acquit.

**Out, rather than a small share.** Among six workers that costs the others a fifth more, against a seventh more with a weight of 30%. It also moves the worker's producers elsewhere.
A worker that is under three times slower ends its epoch sooner than the others could redo it, so it goes at its next commit, and only if the gain outweighs its lost share.

**Coming back.** Pauses show in an idle process, so that worker stays out while it has them. A narrow path shows only under load, so that one returns with the least weight.

Weights remain for slowness that no reading explains: a slow clock rate, other programs on the same cores, a slow disk, or skew. A time now leaves out the waits that the others' latency would have caused too.

| not built | why |
| --- | --- |
| a probe that computes | on a busy worker it competes with the worker's own threads, and on an idle witness it doesn't |
| processor time over wall time | the worker's own storing threads lower it, and 16 threads at a fifth of their speed still get three cores |
| a verdict for many uploads of under a second each | the simulation rightly counts such latency as no cause for a recovery. In seed 6410010 a worker that had regained some weight still held one commit for 18 s so |

## Wrong guesses

The simulation's seeds from 6,500,000 found both.

- **The least weight leaves a trial some work.** It was due less than one partition, got none, and never earned more: 26 of 40 seeds failed.
- **A slow link always has another to compare with.** Between two workers it has only its other direction.

**A wait that is excused is time to spare.** Seeds 6000000, 6000002 and 6000014 showed otherwise. A worker on trial took 0.3 to 0.5 s for each upload, but its mean latency also counts its quick reads.
So the wait was excused, and it had its whole share back while it was still slow. Excuses now only keep weight from being lost; it is earned by the whole time.

Sleeps of 20 ms all the time made twelve seeds take 12.8 s of processor time instead of 9.1. They now last 157 ms until one has ended late.

## Measured

As for [the cost of a generation](generation-cost.md#measured-again), with one worker stopped for a part of every 200 ms, for 45 s. Each figure is one run's peak staleness, in seconds.

| | `dc78ed2b` | now | goal |
| --- | --- | --- | --- |
| a fifth of its speed | 33.1, and the new view is refused | 7.5, 7.8; under 5 again after 7 s | 8, and 5 after 15 s |
| half speed | 7.9, [earlier](stragglers.md#measured) | **5.3**; 4.4 on SeaweedFS | 5 |

At a fifth, the verdict came 1.1 s after the barrier. The narrow links were not run under the benchmark, only in their two tests, which now pass.
Half an hour on a crowded machine was not run. Nor was slowness of any kind that shows no pauses.

## Planted mistakes

They were tried in one build, each behind a switch. Seed 6500002 catches `pauses_judged_alone` and `paused_worker_taken_back`; 6500000 `uploads_judged_without_witnesses` and
`slow_worker_judged_only_at_commits`; and 6500001 `slow_link_blamed_on_its_sound_end`.

- `paused_worker_taken_back` escaped at first. The worker was left out again before it had committed, so its share never showed. The check now counts generations.
- **A mistake that excuses no waits for the store is not caught,** by those twenty seeds or by 710057, whose story has changed. A unit test has that seed's times instead.
