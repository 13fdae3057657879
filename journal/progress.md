# Views that wait: lanes, a reservation, and one clock

A tester showed three ways in which a view waited, or was refused, for what another had done. Each was traced on one worker before it was changed.

## Lanes

There was [one bulk shuffle](shipments.md) at a time. At 8 MB/s each took 9 s or more, and each stage of a small view's catching up
[waited for whole ones](bugs/backfill-held-up-small-views.md). Only the last option was built.

| option | why not |
| --- | --- |
| Stop new views' scans while a ready view trails | The shuffles that are queued still come first, and tiny new views gain nothing. |
| Size shuffles by the measured rate of uploads | A hot key or one slow worker makes a shuffle long too, and small shuffles make many runs. |
| A shuffle for each view | Messages and objects would grow with the number of views. |
| Two lanes, by size | A ready view with 10 MB to catch up on would still wait behind a backfill. |
| **Three lanes: small output, ready views' large output, and new views'** | chosen |

A view's lane follows from the output that it has at that moment, so a large view's last catch-ups take the small lane too. The workers add up the views that are large
on any of them, in the round that they already had.

Counting the waiting output by lane doesn't bound it well: a view is small until its first steps end, and each may bring a 64th of the memory. So while a queue is full, a view
with next to nothing in it takes small steps, one at a time.

## A reservation that lapses

A view that was shed [kept all new views out](bugs/shed-view-refused-new-ones.md). Some reservation is needed, or a new view would take the room in the time between the end of an
overload and the old view's return.

| option | why not |
| --- | --- |
| Reserve what the view cost when it was shed | That was measured during the slowdown, and cut off at a deadline. |
| Reserve while all threads are busy | A view that can never fit keeps them busy for ever. |
| Reserve nothing, and shed younger views when it returns | A view that had been admitted would trail for hours, where it could have been refused. |
| **Reserve while any of them gains on its backlog** | chosen |

## One clock

[Recoveries reset a new view's clock, and their backlogs ran it down](bugs/faults-and-a-views-clock.md). Now only progress resets it, and its speed says who is to blame: 50 s
for the view's own cost or a cluster that is simply full, ten minutes for anything else, and two hours for an outage's backlog. That backlog is in the producers, so the leader can't see it
shrink, nor tell it from a flood. It goes by the gap between two commits, which a new leader knows too.

We wanted the reservation's measure, a backlog lower than in the last 5 to 10 s, for the clock as well. These are twelve mixes of more new views than fit, on the virtual clock of
`node/tests/cluster/load.rs`:

| progress is | mixes that took over 300 s for all verdicts | lowest load at the end |
| --- | --: | --: |
| any such low | 5 | 55% |
| such a low, if it is below all earlier ones | 2 | 45%: a view that fitted was refused |
| **a backlog that has lost a quarter** | 2 | 55% |

A view that only hovers makes new lows all the time, so the quarter stayed.

## What remains

- A flood that fills the cluster for 50 s without an outage still has large new views refused, for lack of room.
- A view that was shed and can never keep up trails for two hours, and is then built again. It is not failed, as a slow machine looks the same.
