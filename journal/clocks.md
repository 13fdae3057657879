# Clocks

**The problem.** A table's retention deletes rows by the time, and a subscription's forgets changes by it. Neither can be undone, and any node's wall
clock may be wrong: by a year, for a few seconds.

**The choice** is three times, each for one purpose (`core/clock`).

| time | from | decides |
| --- | --- | --- |
| the barrier's | the leader's wall clock, unless [most nodes agree on another time](bugs/leaders-clock-changed-views.md) | `now()`. A view that reads it is right again once the clock is |
| uptime | the leaders' monotonic clocks, carried on in each commit; a gap between commits counts for 4 s more than their interval at most | how long subscribers' changes are kept |
| confirmed time | the second lowest of the leader's and the workers' clocks, or the lower of two, and [no later than the barrier's](bugs/fast-machine-during-a-drain.md); it goes back only [with the barrier's](bugs/lone-slow-clock-lost-rows.md) and [most clocks](bugs/slow-leader-dated-rows-early.md) | which rows have expired; and the least that `now()` gives in a write |

Nodes on one machine share a wall clock, so their agreement proves nothing. Each process therefore checks that clock against its monotonic one, and
believes a jump ahead only after an hour. The confirmed time is worked out afresh for each commit, so it comes back when the clocks do.

| option | why it lost |
| --- | --- |
| Never let the commit's time jump | After a week's outage it would be a week behind for good. |
| Never let it go back | One wrong reading would stay for a year. |
| The lowest of all clocks | One slow clock among 120 would stop every retention. |
| The median | Half the nodes may be on one machine. The second lowest needs only two that are right. |
| Ask the bucket or etcd | A folder has no clock of its own, and etcd tells none. |
| Notice jumps in each history, as before | It needed a threshold, and smaller jumps got through. |

## Across restarts

A process has to believe the clock that it starts with, so [a restart under a clock that was ahead deleted all rows](bugs/start-believed-the-clock.md). Each commit now
carries a *retention clock*, and rows expire by the earlier of that and the confirmed time. It runs by measured time: the leader's monotonic clock, and between two
leaders on one boot of one machine, that machine's uptime. Any lead of the wall clock over it counts once it has lasted an hour, under any number of leaders.

| option | why it lost |
| --- | --- |
| Seed each process's clock from the last commit | The probation would start again with each process. A cluster that restarts every half hour would never count an outage. |
| Put the confirmed time itself on probation | It is also the least that `now()` gives in a write. After a week's outage, a worker with a slow clock would date its rows a week early. |
| Feed the retention clock with the confirmed time | A jump would serve two probations in a row. With the barrier's time, both run at once. |
| Trust short gaps between leaders | A threshold, under which each restart could take that much from a short retention. |
| Measure no gap between leaders | Each failover or restart on one machine would delay a retention of seconds by its own length, and such delays add up for an hour. |

**What is left.** A new cluster has nothing to check its first clock against, and clocks that are ahead for over an hour are believed. After a suspension, a reboot, or a
clock that was rightly set ahead, rows expire up to an hour late; up to two, if a probation was under way.
