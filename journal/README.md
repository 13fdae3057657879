# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses. Entries use
the words of [the architecture](../ARCHITECTURE.md#words) and of [the internals](../docs/internals/README.md). A figure is true of the commit at which it was taken;
[BENCHMARKS.md](../BENCHMARKS.md) has today's, and [before-the-release](before-the-release.md) what the release's fixes cost.

| new views | |
| --- | --- |
| [job-and-target](job-and-target.md) | what is measured, and the size that shaped the design. Start here |
| [where-the-time-goes](where-the-time-goes.md) | each phase of a new view on many machines, beside the hardware's limit |
| [backfill-rule](backfill-rule.md) | the one backfill, and the known bugs that it rules out |
| [backfill-speed](backfill-speed.md) | where a backfill's time went |
| [vectors](vectors.md) | scans in cache-sized vectors, hash aggregation by packed keys, and a first trial of shared scans |
| [shared-scans](shared-scans.md) | pages that span partitions, and are unpacked once for many views |
| [kernels](kernels.md) | filters, small numerics, and wide rows with random keys |
| [time-to-ready](time-to-ready.md) | where the suites' time went after that: page faults, strings, sums of floats, filters and planning |
| [random-keys](random-keys.md) | keys that change at random, beyond memory: small blocks, larger filters, and trials that failed |
| [pages](pages.md) | lookups read 4 KiB of a block, and scans the whole |
| [seeds](seeds.md) | starting a filter or a roll-up from another view's state |
| [fingerprints](fingerprints.md) | why a view that is lowered again has the same flows, and what happens if it hasn't |
| [hot-keys](hot-keys.md) | scanning one partition on many threads, and salting a hot key |
| [salted-indexes](salted-indexes.md) | spreading hot keys by the cluster's size, in shared indexes and joins, and again when a key turns hot |
| [everyday-views](everyday-views.md) | the ordinary views that were furthest from DuckDB: numerics, floats, overall rankings |
| [joins](joins.md) | join order from samples, and broadcast joins that store no intermediate result |
| [errors-of-or-joins](errors-of-or-joins.md) | how a view of a join on `OR` meets the rows whose keys fail |
| [rescans](rescans.md) | when a broadcast join gives way to a partitioned one, and its cached hash tables |
| [local-indexes](local-indexes.md) | a broadcast join finds its large side's rows through an index on each worker's disk |
| [busy-small-sides](busy-small-sides.md) | why a new view's broadcast join can't catch up once it has fallen behind; still open |
| [moving-bounds](moving-bounds.md) | comparing rows with an aggregate of their own group; small numerics |
| [bands-and-arrays](bands-and-arrays.md) | subqueries over a band of time, and joins on arrays |
| [recursive-views](recursive-views.md) | `WITH RECURSIVE`, unrolled level by level, and built again with more levels |
| [truncation](truncation.md) | `min`, `max` and top N from each group's best rows, and refilling a group that runs out |
| [rewritten-state](rewritten-state.md) | state that was rewritten without shrinking |
| [join-state](join-state.md) | group joins, broadcast range joins, and a cheaper guard against overflow |
| [join-rewrites](join-rewrites.md) | grouping before joins, runtime filters, shared rescans; TPC-DS and TPC-H beside DuckDB |
| [early-work](early-work.md) | doing work before a join, and only once |
| [idioms](idioms.md) | parts of lists, windows over whole partitions, `HOP` and filtered distinct counts, rewritten to cheaper plans |
| [stage-latency](stage-latency.md) | why a stage with no rows took 30 ms, and now takes 5 |
| [less-waiting](less-waiting.md) | one barrier for each stage, and admission without a trial |
| [waiting-for-a-view](waiting-for-a-view.md) | combined shipments, steps during epochs, and data epochs spaced by their work |
| [backfill-costs](backfill-costs.md) | the processor time of sorting, packing and merging in a backfill |
| [ready-beside-duckdb](ready-beside-duckdb.md) | each suite's time to ready; a pool of blocks for small workers; no large broadcasts by keys of text |
| [analysts-views](analysts-views.md) | two untuned schemas; kernels for JSON paths, quotients, days and keys of text |
| [explain](explain.md) | what a view will cost, before it is built |
| [sharing](sharing.md) | indexes that views share, and who pays for them |

| keeping the other views fresh | |
| --- | --- |
| [five-seconds](five-seconds.md) | epochs bounded in time, admission on measured load, and rebuilding what can't catch up |
| [who-goes-first](who-goes-first.md) | steady rates, trailing views before backfills, and views that waited for nothing |
| [shedding](shedding.md) | making the youngest views trail under overload, and when they return |
| [overload](overload.md) | holding back writers in place of shedding views, and limits for owners |
| [admission-at-the-edges](admission-at-the-edges.md) | small views in a full cluster, streams that never fitted, owners' limits, and cold epochs |
| [slow-workers](slow-workers.md) | each detector against its absence, the one rule, and how starvation is measured |
| [uneven-hosts](uneven-hosts.md) | epochs first on a worker that is short of processor time, and second homes that lateness kept cold |
| [stalled-disks](stalled-disks.md) | which calls waited for the cache's disk, and what they do now |
| [disturbances](disturbances.md) | disturbances and overload, traced |
| [standing-loads](standing-loads.md) | which loads shed views, and where the time goes near capacity |
| [progress](progress.md) | views that wait: lanes, a reservation, and one clock |
| [executor](executor.md) | one executor for each worker, in place of thread priorities |
| [trials](trials.md) | admitting and shedding views by running them |
| [margins](margins.md) | why shedding fed itself, and a deadline in reserve |
| [commit-clock](commit-clock.md) | when commits come, the one controller, and larger epochs for a cluster that is behind |
| [overlapping-commits](overlapping-commits.md) | two commits in flight, a short first epoch after a loss, and idle workers |
| [shipments](shipments.md) | backfills' output, apart from barriers and commits |
| [stored-shipments](stored-shipments.md) | senders store a backfill's output, and send pointers |
| [builders](builders.md) | workers that own nothing store and merge a backfill's output: built, timed and withdrawn |
| [governor](governor.md) | how backfills were first slowed, and views refused |
| [lane](lane.md) | why unfinished views trail the cluster, and when they may join it |
| [shadows](shadows.md) | building a view again, unseen, when that beats catching up or its plan is outgrown |
| [trailing](trailing.md) | how a ready view that becomes too costly falls behind alone, and why admission no longer predicts |
| [unbounded-epochs](unbounded-epochs.md) | which work escapes an epoch's budget, and why stopping large merges lost |
| [busy-cluster](busy-cluster.md) | backfills beside a high load; one time allowance for all costly views; how the control loop has shrunk |
| [near-capacity](near-capacity.md) | why a high load broke the five seconds |
| [intakes](intakes.md) | what upkeep cost with 900 views, and why most barriers carry no changes |

| state and failures | |
| --- | --- |
| [state-store](state-store.md) | weighted columnar runs |
| [compaction](compaction.md) | merges that writes pay for, in slices; why epochs grew dearer; objects for a commit |
| [write-amplification](write-amplification.md) | where written bytes come from; merging by depth and by what lookups spend, and why that was left out |
| [dead-rows](dead-rows.md) | `min` and top N under retention |
| [ledger](ledger.md) | one ledger of memory for each node, kept by the allocator, and who gives way when it is full |
| [one-budget](one-budget.md) | one budget of memory |
| [paged-storage](paged-storage.md) | small checksummed blocks and a cache of our own, instead of mapped files |
| [commit-log](commit-log.md) | where commits are decided |
| [commit-cost](commit-cost.md) | manifests as deltas, three uploads for a commit, hedges by priority, collecting without a listing |
| [identity](identity.md) | telling a cluster from its copies, and a process from its namesakes: every link and stored position |
| [undecidable](undecidable.md) | what can't be decided |
| [two-logs](two-logs.md) | two logs on one store |
| [bucket-faults](bucket-faults.md) | telling damage from an outage, and a dead connection from a narrow link; spares; the way out of a full disk |
| [commit-deadlines](commit-deadlines.md) | a deadline and a next step for all that a commit waits for |
| [delete-markers](delete-markers.md) | failover on a versioned bucket, without listing what was deleted |
| [recovery](recovery.md) | generations, and how long a failure takes |
| [health](health.md) | leaving out a worker that answers but can't work, and nobody who is merely slow |
| [gate](gate.md) | one gate for all suspicions |
| [failover](failover.md) | noticing a lost node sooner, and a warm second home for each partition |
| [clocks](clocks.md) | which clock may decide what |
| [placement](placement.md) | Placement on a ring |
| [generation-cost](generation-cost.md) | The cost of a generation |
| [stragglers](stragglers.md) | Slow workers |
| [fail-slow](fail-slow.md) | Workers that fail slowly |
| [stored-plans](stored-plans.md) | Stored physical plans |
| [stored-definitions](stored-definitions.md) | stored definitions: bound by reference, shown by probing |
| [tagged-records](tagged-records.md) | Tagged records |
| [rebalancing](rebalancing.md) | workers that join and leave |
| [orphans](orphans.md) | the loss of neighbours moves only their partitions |
| [partial-handovers](partial-handovers.md) | handovers in steps, and a rolling restart traced |
| [paced-prefetches](paced-prefetches.md) | why prefetches are cut into ranges, so that they clog no path to the bucket |
| [resumption](resumption.md) | streams and loads that outlast a generation |
| [files-as-they-are](files-as-they-are.md) | nested Parquet, JSON Lines, missing columns, partitions of CSV and `ON_ERROR`, timed beside DuckDB |
| [table-formats](table-formats.md) | Delta Lake and Iceberg: the crates and their build time, deletes, speed, and checks against other writers |

| size | |
| --- | --- |
| [bounds](bounds.md) | memory as a bound, the page cache, damage and a full store |
| [fuzzing-functions](fuzzing-functions.md) | every function, operator, cast and literal against PostgreSQL |
| [expressions](expressions.md) | what expressions cost in a backfill, beside DuckDB |
| [jsonb](jsonb.md) | `jsonb` in a binary form |
| [views-in-the-ledger](views-in-the-ledger.md) | how epochs and backfills share a node's memory: accounts, waves and headroom |
| [row-sizes](row-sizes.md) | rows that take more than they seem to: defaults, old rows under a write, one huge row of a view |
| [cancellation](cancellation.md) | stopping an expression in mid-row, and the memory of statements |
| [cache-costs](cache-costs.md) | why the paged layout halved capacity, and the cures; ten times the memory; empty caches |
| [cache-share](cache-share.md) | why the cache got so little of a worker's memory |
| [beyond-memory](beyond-memory.md) | tables and views larger than the machines, and what one epoch may yield |
| [threads](threads.md) | one table and one flow on all of a worker's threads |
| [many-views](many-views.md) | lookups that views share; an hour with 900 views; the cost of 30 to 3,000 |
| [fused-flows](fused-flows.md) | one operator for the views that read the same rows; small groups; cut-offs |
| [pending-totals](pending-totals.md) | views of sums whose rows are computed by reads |
| [fixed-costs](fixed-costs.md) | what a change costs outside the views' flows |
| [following-changes](following-changes.md) | second homes that follow only what a commit has changed |
| [cost-of-an-epoch](cost-of-an-epoch.md) | the profile under 900 views; memos of stored runs, an index of flows, and what a log of bundles would gain |
| [upkeep-kernels](upkeep-kernels.md) | a later profile under 900 views; casts of numerics, `IN` with texts, and strings with NULLs |
| [write-ahead-log](write-ahead-log.md) | many views' small changes are stored as one record for each epoch, and become runs every eighth commit |
| [lost-records](lost-records.md) | what a recovery does without a record of that log |
| [serving](serving.md) | an application's lookups and batches, beside PostgreSQL |
| [whole-day](whole-day.md) | 900 views, 40 new ones and faults, rehearsed on eight machines |
| [rehearsal](rehearsal.md) | the same on 24 machines: second homes that clogged links, relays, handovers that never ended, and a power cut |
| [day-on-120](day-on-120.md) | the same on 120: one key for all probes, deletions through one gateway, and hot keys whose owners seemed slow |
| [day-on-120-at-0.33](day-on-120-at-0.33.md) | a second run on 120, in which the leader and an upload hung |
| [leader-steps](leader-steps.md) | the leader's longest step, at 120 and at 1,000 workers |
| [day-on-24](day-on-24.md) | Four runs of the whole day on 24 machines, why its faults cost so much, and a cut of power |
| [day-on-one-machine](day-on-one-machine.md) | the whole day on one machine |
| [scale](scale.md) | 900 views, 120 workers and then 1,000: what grew, and what still limits |

| what users meet | |
| --- | --- |
| [sql](sql.md) | PostgreSQL's semantics, with a binder and an evaluator of our own |
| [ties](ties.md) | one choice among ties in every copy of a subquery; errors only for the rows that reach them |
| [order-within-a-key](order-within-a-key.md) | range and as-of joins without all pairs; windows that read only around a change |
| [selection-by-rank](selection-by-rank.md) | percentiles and modes that don't read their groups |
| [neighbours-of-a-change](neighbours-of-a-change.md) | windows that seek in all their changed partitions at once |
| [distant-rows](distant-rows.md) | a running maximum, and `IGNORE NULLS`, over one long series |
| [views](views.md) | subqueries, windows and `now()` in views; TPC-H; the fuzzer |
| [clients](clients.md) | what clients are told |
| [transactions](transactions.md) | Transactions of several writes |
| [no-commit-after-a-read](no-commit-after-a-read.md) | why a serializable query doesn't commit midway after a read |
| [ordered-transactions](ordered-transactions.md) | one order and one read set for a transaction |
| [one-commit](one-commit.md) | Definitions with writes, and transactions larger than memory |
| [starvation](starvation.md) | Reserved rows, corrected counts and large upserts in query strings |
| [ordinary-sql](ordinary-sql.md) | calendars, the date in a view, recursion, functions and lesser types |
| [everyday-sql](everyday-sql.md) | `QUALIFY`, `arg_max`, `try_cast` and more, without new operators |
| [zones](zones.md) | the time zone that JDBC asks for |
| [analysts](analysts.md) | sessions, schemas, `RETURNING`, `serial`, percentiles and approximate counts |
| [generated keys](generated-keys.md) | why a `serial` number never replaces a row |
| [bulk-loads](bulk-loads.md) | `COPY` from Parquet and CSV on all workers, and attaching a topic afterwards |
| [kafka-order](kafka-order.md) | The order between a topic's partitions |
| [kafka-gaps](kafka-gaps.md) | what a gap in a compacted topic may have held |
| [kafka-rejects](kafka-rejects.md) | What follows from a rejected Kafka message, and from a new option |
| [debezium](debezium.md) | Reading Debezium's messages without guessing |
| [debezium-declarations](debezium-declarations.md) | asking for a declaration, in place of guessing what Debezium omitted |
| [key-changes](key-changes.md) | a change of key whose halves come apart |
| [binary-formats](binary-formats.md) | Avro and Protobuf, by way of JSON |
| [source-columns](source-columns.md) | Adding and dropping the columns of a table with a source |
| [publications](publications.md) | Following a publication that others own, and a failover |
| [history-markers](history-markers.md) | what ties a copy to one history |
| [sources](sources.md) | Kafka and PostgreSQL: fencing, the handover from copy to log, and huge transactions |
| [kafka-sink](kafka-sink.md) | a sink that reads its topic back, in place of fencing |
| [iceberg-sink](iceberg-sink.md) | position deletes without an index, compaction within each commit, and garbage that is known by its name |
| [iceberg-sink-readers-and-owners](iceberg-sink-readers-and-owners.md) | snapshots that incremental readers can follow, expiry that races with a tag, and checksums in names |
| [sink-ownership](sink-ownership.md) | whose topic it is |
| [sinks](sinks.md) | holding a receiver to its rows: a checksum, audits, and when all is sent again |
| [partition-boundaries](partition-boundaries.md) | Partitions upstream that come and go between two checks, without statistics or locks |
| [upstream-schemas](upstream-schemas.md) | PostgreSQL's answer or an error: types that we lack, values that we can't hold, and DDL that isn't logged |
| [schema-evolution](schema-evolution.md) | `ALTER TABLE`, `TRUNCATE` and replacing a view under its readers, without rewriting rows |
| [bindings](bindings.md) | how a statement takes effect only on what it was bound to; every command and write, gone through; the size of the catalog |
| [subscriptions](subscriptions.md) | `SUBSCRIBE` from the backlog, under a lease; and `VERIFY` |
| [deployments](deployments.md) | views in a block, joined updates, temporary tables and dumps |
| [old-programs](old-programs.md) | what is kept for old programs, and why; what the first build no longer compiles |
| [newer-clients](newer-clients.md) | psql 18, PgBouncer and Node's ORMs; routing a cancel request; a `numeric` in Parquet |
| [rights](rights.md) | owners, roles and grants, and what older stores and scripts need |
| [revocation-counters](revocation-counters.md) | one counter for each role, in place of a history of rights |
| [security-barriers](security-barriers.md) | why no reader's expression can fail on a row that a plain view hides |
| [security](security.md) | who gets in, and where rights are checked |
| [console](console.md) | the console, and what a view costs |
| [unreadable-status](unreadable-status.md) | showing what can't be read, by the checks that reads make |

| testing | |
| --- | --- |
| [benchmark](benchmark.md) | how answers are checked and staleness is measured |
| [past-runs](past-runs.md) | the benchmarks of earlier commits |
| [cost-of-the-fixes](cost-of-the-fixes.md) | what the fixes since `586a21a3` cost |
| [cost-of-format-31](cost-of-format-31.md) | what its changes gain and cost together, against the last release |
| [cost-of-format-32](cost-of-format-32.md) | what the redesign gains and costs, on a quiet machine |
| [figures-of-0.33](figures-of-0.33.md) | every run behind the benchmarks of 0.33.0, beside 0.30.0, the baseline and DuckDB |
| [testing-the-seam](testing-the-seam.md) | tests of the place where a scan meets the live changes |
| [simulation](simulation.md) | whole clusters under faults, from a seed |
| [chaos](chaos.md) | the promises, checked from outside while real nodes fail |
| [check-of-format-33](check-of-format-33.md) | every promise at `96701e79`, under 616 faults and 5,000 seeds |
| [last-check](last-check.md) | every promise at `637005d0`, under 635 faults |
| [outside-check](outside-check.md) | a second such check, by another hand, and its verdict on each promise |
| [verdicts-before-the-release](verdicts-before-the-release.md) | Verdicts on each promise, before the first release |
| [changed-tests](changed-tests.md) | whether the tests that were changed since the first release are as strict |
| [testers](testers.md) | what independent testers found once those checks were quiet, and the leads that are left |
| [testers-of-format-31](testers-of-format-31.md) | independent tests of the fixes and the mechanisms that came with format 31 |
| [testers-of-format-30](testers-of-format-30.md) | independent tests of format 29's code, and of the fixes that came with format 30 |
| [testers-of-format-29](testers-of-format-29.md) | independent tests of format 28's code, and of the fixes that came with format 29 |
| [testers-of-format-28](testers-of-format-28.md) | independent tests of the fixes that came with format 28 |
| [testers-of-586a21a3](testers-of-586a21a3.md) | independent tests of `586a21a3` |
| [first-reading](first-reading.md) | a model that knew nothing of the project followed the manual, and explained the known issues back |
| [seeded-checks](seeded-checks.md) | two checks that a new statement or function must join |
| [real-machines](real-machines.md) | the same across machines |
| [fuzzing-decoders](fuzzing-decoders.md) | what hostile input does |
| [long-runs](long-runs.md) | the last long runs of the fuzzers and the simulation, with each failure and its cause |
| [bugs](bugs/README.md) | one file for each bug that has been fixed, with what its fix cost |
| [older bugs](bugs.md) | those that were found before, in one file |

## Older words

Older entries keep the words of their time. The code and the other documents now use the field's.

| then | now | then | now |
| --- | --- | --- | --- |
| intake | data epoch | want | index candidate |
| shipment | bulk shuffle | persevere | retry |
| turnstile | credit gate; in the gateway, read throttle | patience | timeout |
| inlet | source writer | seat | assignment (`WorkerAssignment`) |
| chapter | changelog segment | heir | new owner; of an arrangement, successor |
| news | change feed | doubt | suspicion |
| spare | metadata replica (still stored in `spares/`) | unfit | quarantined |
| witness, of a source's offset | history token | room | capacity |
| sweep, in a backfill | chunked catch-up | overwhelmed | backpressured |
| lens | filter and projection (`FilterProject`) | edit | DML statement (`Dml`) |
