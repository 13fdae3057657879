# Slow workers

**Since replaced** by [one rule for slow workers](slow-workers.md).

**Problem.** Epochs run in lockstep, so staleness grew for as long as one worker was slow. [Health](health.md) leaves out only a worker that fails its probes.

**Chosen.** Each worker reports its time in an epoch, less its exchanges, and the leader adds its upload. A straggler gets a lower weight (`control/leader/placement/stragglers.rs`).

- **It sheds partitions as in a failover,** to second homes, from the commit that gave the verdict. A handover would take three more of its slow commits.
- **It gets them back by a handover,** and only as many as it could take if its time were all in proportion to its share. So a steady speed can't make shares go back and forth.
- **Nothing moves for a time under 1.75 s.** Each move ends all streams, and a crowded machine would otherwise always have a slowest worker.
- **Not chosen: processor time as the measure.** A worker that is stopped, or waits for its disk, uses no more of it.

## Wrong guesses

The simulation found the first three, and a unit test the last.

- **Two slow commits were evidence enough.** A store that was slow for all made one worker 1.6 times as slow twice in a row, by chance. Now slownesses must multiply to ten.
- **Any slow upload counts.** A flaky store cost an unlucky worker 87% of its share. Commits with failed requests are now left out.
- **A weight of 5% leaves some work.** Of five partitions it leaves none, so the worker seemed well, and got all back every 15 s. It now keeps one.
- **The failover's search would keep arcs whole.** It passed partitions back through the straggler, which cut its neighbours' arcs in two.

## Measured

As for [the cost of a generation](generation-cost.md#measured), with one worker stopped for a part of every 200 ms, for 45 s. These are single runs on a host whose load changed between them, and with the first rule of evidence.

| | `f5b0a632` | with relief |
| --- | --- | --- |
| half speed | 14.2 s, and 6.8 s still 25 s after its end; the new view is refused | 3.7 s for 30 s, then relieved; **7.9 s** at the peak; the view is ready |
| a fifth | not run | relieved within 15 s, and again by 40 s; **22.8 s** at the peak |

**Both goals, 5 s and 8 s, are missed.** A worker's fixed cost for an epoch doesn't shrink with its share: at a fifth of its speed, epochs took about 2 s while it had 18 of 1,024 partitions.
Such a worker should be left out altogether, which needs a probe that shows when it has recovered. At half speed, the quotas had already shrunk, and kept epochs small after the move.
A narrow link between peers makes all workers wait alike, so it isn't seen. Half an hour on a crowded machine was not run; in one overloaded rolling restart a worker that nobody had slowed lost a third of its share.

**A straggler is judged only at commits,** so one that lets no epoch end is never relieved. Seed 6410010 of the simulation has no commit for 60 s, and fails. Its slow worker was still uploading within one epoch.
Earlier epochs had spent their time on writes, so the likely cause is puts that spill (above 500 bytes, in that seed), one upload of 2.5 s after another. That is not confirmed.

**A store that is slow for all can still make a straggler.** In seed 710057, one of two workers takes 4.1 s against 1.3 s, and loses two thirds of its share, though no fault is its alone. The simulation rightly calls that a recovery without cause.
With two workers the median is the quicker one, and a time counts a worker's requests as well as their latency. [Readings of speed](fail-slow.md) came later, for all of these.
