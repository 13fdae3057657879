# Clocks

**The problem.** A table's retention deletes rows by the time, and a subscription's forgets changes by it. Neither can be undone, and any node's wall
clock may be wrong: by a year, for a few seconds.

**The choice** is three times, each for one purpose (`core/clock`).

| time | from | decides |
| --- | --- | --- |
| the barrier's | the leader's wall clock, unless [most nodes agree on another time](bugs/leaders-clock-changed-views.md) | `now()`. A view that reads it is right again once the clock is |
| uptime | the leaders' monotonic clocks, carried on in each commit; a gap between commits counts for 4 s more than their interval at most | how long subscribers' changes are kept |
| confirmed time | the second lowest of the leader's and the workers' clocks, or the lower of two; it [goes back only with the barrier's](bugs/lone-slow-clock-lost-rows.md) | which rows have expired; and the least that `now()` gives in a write |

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

**What is left.** If all nodes *start* with clocks that are ahead, nothing tells that from a long outage, and rows expire by those clocks. After a
machine has been suspended, or its clock has rightly been set ahead, rows may expire up to an hour late.
