# The whole day on one machine

**The question.** [On 120 machines](day-on-120.md), workers were left out in turn, no join ended, and 37 of 40 new views got no verdict. Does each of those now end, on real processes?
`tools/bench/day.py` runs [the whole day](../docs/large-runs.md#the-whole-day) with a hot key and its five faults. It judges no staleness.

The first four runs had eight cores of a machine on which builds and tests were running too, at a load average of 90 to 320. So the cluster's share of those varied, and was often small.
The store was a folder in memory, slowed to 100 ms a request so that caches matter. Each was run once, as:

```sh
python tools/bench/day.py /dev/shm/day --binary BINARY FLAGS -- --memory 768MiB --cache 256MiB --slow-store --partitions 240
```

| run | build | flags | new views | joins | left out, beside the slowed worker | two minutes after the load |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `c3fd426b`, release | `--rows 1000000 --rate 500`, and 1,024 partitions | **5 of 40** ready; not checked | 66 and 440 s | none | **35 still backfilled** |
| 2 | the same | none: 24 workers, 900 views, 300,000 rows, 10 changes a second | 40 ready and exact; the slowest took 367 s | 12 to 35 s | one, for 23 s, while the standing views were built | all were ready, and all workers had partitions |
| 3 | with [the gate](gate.md), debug | `--rows 100000 --standing 100` | 40 ready and exact; the slowest took 19 s | 7 to 22 s | one, for 21 s, likewise | none trailed, and all workers had partitions |
| 4 | the same | `--workers 120 --rows 100000 --standing 14 --seconds 396`, with `--memory 256MiB --cache 48MiB` | **the day never began** | | about ten at a time, for failed dials | |
| 5 | `dfd7ec73`, release, on ten cores of its own until the last minute | none | 40 ready and exact; the slowest took 3.9 s | 11 s | none | none trailed, and all workers had partitions |

**Run 5 met every goal of the script, and no view was over 4.6 s stale. None on 120 workers has got as far as its day.** In runs 3 and 5 the slowed worker stayed in.
In the first two the script did not yet look for views that trail. In run 2 many did under load; during the checks at rest, staleness was at most 1.2 s.

**Run 1 did not fit.** Data epochs took 1.4 s at first, and 3 to 5 s once the machine was crowded, nearly all of it fixed cost. The cluster was full, so new views rightly waited. But it showed two stalls:

- A commit took the starved leader over 5 s, so the coordinators deposed each other four times. Each new leader began the handover anew, and the joiners got in only at rest.
  A leader whose requests succeed [now has 20 s](bugs/needless-takeovers.md). That covers only some of those takeovers, as a starved process finds its requests overdue too.
- No waiting view was refused, in up to 780 s. By the code, a view's clock stands while commits take over 4 s, and a new leader starts it again.

Started again on the same store, without load, that cluster had all 940 views ready when we looked, three minutes later.

**Run 4 did not fit either.** Dials timed out as its first generation opened, and [the cluster then waited for those that it had left out](bugs/new-cluster-waited-for-a-worker-left-out.md). That is fixed; the run was not repeated.

**In runs 2 and 3 a sound worker was left out for its pauses,** of 81% and 65% of the time. Both times it was the one that the benchmark had connected to, while the standing views were created.
So a worker's own work can probably delay the sleeps by which pauses are measured, at least on crowded cores. That was not traced.
