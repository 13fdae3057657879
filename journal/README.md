# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses.

| | |
| --- | --- |
| [job-and-target](job-and-target.md) | what is measured, and the size that shaped the design |
| [backfill-rule](backfill-rule.md) | the one backfill, and the known bugs that it rules out |
| [backfill-speed](backfill-speed.md) | where a backfill's time went |
| [intakes](intakes.md) | what upkeep cost with 900 views, and why most barriers now carry no changes |
| [governor](governor.md) | keeping the five seconds: the governor and admission |
| [lane](lane.md) | why unfinished views trail the cluster, and when they may join it |
| [bounds](bounds.md) | memory as a bound, the page cache, damage and a full store |
| [beyond memory](beyond-memory.md) | tables and views larger than the machines, and what one epoch may yield |
| [sharing](sharing.md) | indexes that views share, and who pays for them |
| [scale](scale.md) | 900 views, 120 workers and then 1,000: what grew, and what still limits |
| [state-store](state-store.md) | weighted columnar runs |
| [commit-log](commit-log.md), [recovery](recovery.md), [rebalancing](rebalancing.md) | commits, generations and ownership |
| [sql](sql.md), [clients](clients.md) | PostgreSQL's semantics, and what clients are told |
| [views](views.md) | subqueries, windows and `now()` in views; TPC-H; the fuzzer |
| [sources](sources.md) | Kafka and PostgreSQL: fencing, the handover from copy to log, and huge transactions |
| [security](security.md), [fuzzing-decoders](fuzzing-decoders.md) | who gets in, and what hostile input does |
| [console](console.md) | the console, and what a view costs |
| [subscriptions](subscriptions.md) | `SUBSCRIBE` from the backlog, under a lease; and `VERIFY` |
| [benchmark](benchmark.md) | how answers are checked and staleness is measured |
| [testing-the-seam](testing-the-seam.md), [simulation](simulation.md), [chaos](chaos.md), [real-machines](real-machines.md) | how it is tested |
| [bugs](bugs.md) | every bug that those found |
