# The whole day on 24 machines, after the redesign

## The questions

Written before the runs. On one machine no byte crosses a network, and a worker's share is a hundredth of a real one, so a join or a failover there moves almost nothing.

1. Handovers now go step by step, and a loss moves only orphans. With 42M rows and 25,000 changes a second for each worker, over real links, how long do the two joins and the drain take, and how stale do views get in each of the five faults?
2. Are all forty new views ready and exact, and where does their time go?

24 workers are the fewest for which [earlier figures](day-on-120.md) exist. The day on 120 is run only if this one holds.
