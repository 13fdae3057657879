# One gate for all suspicions

The rows on pauses, uploads and weights have since become [one rule](slow-workers.md).

**Problem.** Seven rules could take a worker out, and an eighth its weight. Each was right about one worker, and none looked at the cluster. On [120 machines](day-on-120.md) that left out
91 at once, and then 17 in turn, as each failover made the neighbours look slow. Each such failure had so far got a threshold in its own detector.

## Chosen: detectors propose, and one place decides

| rule | what the gate does |
| --- | --- |
| a lost or silent link; failed dials | Nothing can run with that worker, so there is no verdict. The failover closes the gate to slow workers, as any move without a handover does. |
| a failed probe | It goes if the suspects are at most a third, or one zone; or once it has blocked the cluster. |
| pauses, severe or mild; slow uploads; a narrow link | It goes within the third, once the last failover's backlog is gone, and if its second homes are warm. |
| a straggler's weight | The same. |

- **All or none.** If five of six fail a probe, leaving two out gains nothing, as commits still wait for the other three. So those that are still being looked into count too.
- **A charge counts only those that are as grave.** Otherwise the owner of a hot key, with its small share, would shield a worker whose disk hangs.
- **A worker counts until it has partitions again.** On 120 machines probations ended after 15 s, but no join did, so the old cap never bound.
- **Warmth is reported.** A worker knows how many bytes of its second home it lacks.

| option | why not |
| --- | --- |
| a third, without exception | Two of three workers that lose the store would stop commits for ever, where they used to resume. So 20 s of blockage overrules the cap, and 5 s do if one member alone is the cause, or [at most half](bugs/half-of-the-workers-stopped-commits.md). |
| dead workers use up the third | With one of three dead for a week, a hung disk would never be left out. |
| tell a slow store from a lost one by a probe of 20 s | The 91 workers' pings were queued for far longer, while their real requests got through. Whether commits go on is the better test. |
| a fixed time for second homes to warm | Small clusters need none, and at 5 GB a worker it is minutes. |
| a restart keeps the quarantine | A restart is how an operator says that a worker is mended. It keeps only the count of relapses. |

**A wrong guess:** that a refused verdict could simply wait. When the service recovers, suspects pass one by one, and the last is then within the third, with its verdict ready.
So a suspect that passes gives the others time for one more probe.

## What checks it

The simulation asserts the third at each commit of every seed. Once faults end, every worker must have an even share within three minutes, and every view must be fresh or refused within one more.
The seeds from 6,300,000 ail all workers but one, and require the same while producers go on.

Of 400 fresh seeds with zones and slow or ailing workers, two failed. One was [a bug](bugs/link-narrow-by-an-older-measure.md); in the other a whole zone went, which the new story's check had not allowed.
Seed 6300000 catches a gate that lets any number go.

A seed is too short for a deadline of minutes. So planted mistakes in such rules name a test of the leader instead: six for the gate and the weights, two for the handover's deadline,
two for the clock of progress, and one for the deadline of a view that waits for a bulk shuffle.
