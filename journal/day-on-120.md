# The whole day on 120 workers

## The questions

Written before the runs. [The rehearsal](rehearsal.md) lost its verdicts, refused three views, and its joiners took twenty minutes.

1. **24 workers of 5 cores,** the smallest cluster in which those things happened. Do joiners now get their partitions within minutes, over real links and while merges replace what they fetch?
   Is every view admitted after the drain, and does each get a verdict in a few minutes? This run is also what the next is compared with: the same build, machines and share of the load.
2. **120 such workers.** 32 cores can carry neither 3M changes a second nor 5 billion rows. Are all views exact and admitted through the five faults, and how stale do they get
   when the slowest of 120 machines paces each epoch? What grows with the number of workers: the exchange, the leader, the bucket, or the worker with the hottest key?
   The first run added three: is the hottest key's worker still the slowest once top Ns spread that key, do deletions keep up, and does etcd?
3. **The 120 again,** with the same questions. The first try was given up before its day began, for two faults that only 120 show.
