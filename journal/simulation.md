# The simulation

Faults on real processes find what they happen to hit, a few hundred an hour, and can't be replayed. So the real
coordinator, worker, store and backfill code also runs in one thread, on a virtual clock, with the network, the bucket
and the commit log simulated. A seed is about a minute of a cluster's life, and costs about 0.2 s of CPU.

## How it runs

**One tokio runtime for each node,** with a stopped clock. One runtime for all would have been simpler, but stable tokio
can't kill or pause a group of tasks, so a "crash" would have left them running. With its own runtime, a crash is a drop,
and a pause is not getting a turn. A worker's background work has a second runtime, so that it can be starved: work takes
no virtual time, and otherwise a step would hardly ever outlast an epoch. This is turmoil's scheme. We didn't try
turmoil itself, as nodes already take their network as a trait, and we wanted to give turns only to nodes that have news.

**One process for each seed.** We expected a single thread and biased `select!`s to be enough for a seed to repeat. They
aren't: tokio's `watch` wakes its waiters in a random order, and 12 of 20 seeds told two different stories. Seeding tokio
needs `--cfg tokio_unstable` for the whole build. Instead the simulation stands in for libc's `getrandom`, and a fresh
process fixes tokio's counters; then 0 of 20 differed. That also lets every check be a plain assertion. It relies on Linux.

That wasn't all. On a busy machine, 2 runs in 500 still told another story. A process's two runtimes were built again
until their clocks began within a millisecond of each other, and each extra try moved tokio's counters. Now the
simulation stands in for `clock_gettime` too, and nothing is tried twice.

**The audit sits inside the log and the bucket,** so an acknowledgement is compared with what is committed at that very
instant. Writers keep to rows of their own, so the expected tables follow from the committed offsets with no search.

**The invariant is checked by sums.** What a flow has emitted lies with other workers. At the end of each epoch, each
worker shows what its unfinished views hold, and their flows' output over the covered rows is computed afresh; over all
workers the two must agree. That uses the engine's own operators, so commits are compared with an independent model too.

## Mistakes, planted

`tools/simulation/mistakes/plant` applies each patch there to a copy of the source, so production code has no switches.
It takes about 25 s for each on 8 cores, nearly all of it compiling, and is not part of `./test`, which checks that the patches still apply.

| mistake | caught by |
| --- | --- |
| a step's rows are taken for a later epoch's, or an earlier one's (two mistakes) | the invariant |
| a replica lacks the writes still in memory | the invariant |
| a backlog is trimmed at a commit, or lost in a recovery (two) | the invariant |
| the position is off by one row | the invariant |
| a scan's end ignores uncommitted rows | the invariant |
| changes above a scan's end are left out | the invariant |
| positions are saved apart from the view | the invariant |
| a step catches up over the range that it has just scanned | the invariant |
| a view joins the epochs without its last step | a commit with wrong rows |
| a change to a join's right side is paired with left rows that the scan has yet to reach | the invariant |
| a change to a window's covered rows also updates neighbours that the scan has yet to reach | the invariant |
| a range join misses the ranges that began before a probe | a commit with wrong rows |
| a minimum is read from an index in another order | a commit with wrong rows |
| a view leaves its filters behind on a shared index | a commit with wrong rows |
| a batch is acknowledged before its commit | the acknowledgement isn't in the log |
| a leader that loses writes the next entry anyway | a commit by a deposed leader |
| the copy of the log's latest entry is deleted | the audit of the mirror's deletions |
| a leader doesn't look for the workers' new objects in its own store | a commit that names objects that went astray |
| a replacement that trails is swapped in | the check of each barrier's definitions |
| an index is failed for a stall | a view that fails without cause |
| garbage collection ignores readers | a pinned object is deleted |
| a leader deletes without asking the log | a deletion by a deposed leader |
| the leader heeds reports of an older generation | the leader's own assertion, that epochs finish in order |

A replica is sent whole with each step, so it can't be used too early, only sent incomplete.

The last two, and a home that doesn't check that it is still the home, were at first **not** caught in 500 seeds. Cut-off
nodes noticed as soon as their peers did, so there were hardly any zombies, and the check on deletions was too lenient.
Hence the faults `Coma` and `Straggler`, and faults in bursts. The bugs that it found ([bugs.md](bugs.md)) all turned
up only after that.
Five more were planted once and caught: a trusted cache, orphans kept, objects collected before their commit, a stream
that isn't fenced, and a write in doubt that is tried again.

## Faults aimed at each step

Random faults seldom hit a step that lasts one epoch: in 200 seeds, partitions moved 170 times during a shipment, but 3 times as a view began
to trail, 4 times in a sweep and 4 times at a rejoin. So the audit now names the *phase* that each epoch ends in: committing, shipping, ingested,
overrun, sweeping or rejoining. For each it counts the generations that ended there, with and without a move of partitions, and the suite fails if one
of those twelve counts is zero. Half of the seeds from 3,000,000 also pick a phase, and crash a node, reset its connections, or have a worker
join or drain just as it is reached. Lower seeds keep their stories.

Seeds from 4,000,000 also deal [partial faults](health.md): a path that passes only small messages, a node that crawls, objects that one worker can't read or write. Each ends with
one that lasts, in spite of which commits must go on, with nobody else left out. A disk that hangs is not simulated, as the cache's calls block the only thread.

Another quarter of the seeds from 3,000,000 mostly join a relation with itself by two broadcasts. The suite's 900 seeds had not caught `broadcast_changes_meet_twice`, in which
changes to two broadcast inputs are each joined with the other; now one such seed in five does. `plant` first requires the seeds to pass with no mistake: a real
bug had once "caught" two.

Seeds from 3,900,000 to 4,000,000 have [pages](pages.md). A page has eight rows at least, so their tables are five times as large, and all their workers have a disk cache and 4 KiB of memory cache.
The mistake planted for them is `key_ends_with_its_first_page`.

## Relations that change under their readers

Seeds from 5,000,000 send what the gateway and the connectors would for the statements below, while views backfill, trail and start from
other views. Each acknowledged command must be among the definitions that barriers have carried into a commit.

| statement | what the model requires | planted |
| --- | --- | --- |
| `TRUNCATE` | the table has just the last batches of that commit, and as many truncations are committed as the answers allow | `truncation_unseen_by_readers` |
| a bulk load | all its rows or none, as for an insert | `load_unseen_by_readers` |
| `CREATE TABLE AS` | the table exists with all its rows, or not at all | `copy_without_its_rows` |
| `ALTER TABLE`: add, widen, rename and drop a column | older rows have the added column's missing value, in views too | `backlog_lost_in_an_alter` |
| renaming tables, views and indexes | nothing else changes, and no scan goes back | `backlog_lost_in_a_rename` |
| `REFRESH` of a view that a stall has failed | it is built again, and is right | `refresh_on_old_state` |
| retention | a row goes only if it is expired then, under a retention that is in force; one that was read as expired and not written since, does go | `renewed_row_expires` |
| replacing any view in place | its readers are right in each commit; no replacement waits for ever | `readers_beyond_a_swap`, `seed_outlives_a_replacement` |

They also have **long keys**, which the store and the backfill [cut short](bugs/places-as-large-as-rows.md). The model knows only integers, so a text stands for one: a prefix that all
have in common, digits, and mostly a long tail. One table is keyed by such texts, and a quarter of the views join, rank or group by them. Scan positions are cut
at 11 bytes or more instead of 64 KiB, which also puts every operator's positions inside integers. `highest_key_cut_down` and `position_cut_behind_its_rows` are planted, and
`dataflow/tests/engine/long_keys.rs` tests the same directly, once at the real length. No wrong row has come of it.

Two older mistakes were caught only by luck, and now have a client each. One truncates a table just as the commit is stored that has a replacement on it
whole (`trailing_replacement_swapped_in`). The other makes a table whose 60 rows have one key, so that some share a salt (`hot_key_shortlist_out_of_order`).

**A sweep's step is bounded by processor time, and not by its waits.** With rows of 1.5 KB, a run for each, and a cache of 4 KiB, each page of a sweep read some hundred blocks
again, at 25 ms each. Steps then took over 40 s, and 4 of some 450 seeds ended with a new view refused for making no progress. Those seeds' caches and puts now grow with their rows.
The engine is unchanged: a real worker that can't cache one block from each run of a backlog could refuse a view in the same way.

**In the last whole run, `./test` caught 94 of 95 mistakes, and the other proved harmless,** with the engine of `dfd7ec73`. They were built together, each behind a switch
in a copy of the function that its patch changes, and run one by one. Each seed or test that failed passed without its mistake.

| caught by | mistakes |
| --- | --- |
| one of the suite's seeds | 80. Three took over 300 seeds: `refresh_on_old_state` (8000027), `exhausted_group_not_refilled` (192) and `neighbours_without_their_frames` (2000068). The last two now name a test. That of the last failed in this build, but passed in a later run of `plant`, which is untraced; so `plant` reports it as missed. |
| the test that the patch named | 12 |
| a test that the patch names now | 2: `ingested_into_an_earlier_commit` and `straggler_sheds_to_cold_caches` had passed some 800 seeds when their runs were stopped. |
| nothing | `stopped_view_settled`, which moved a stopped view's pending totals among its stored ones. That move enters the view's backlog, so it catches up on them, and is right. |

No test aimed at that moment, though. One does now, and catches `stopped_view_loses_its_totals`, which has taken that mistake's place.

## Ways that backfills have broken elsewhere

The test of 500 seeds fails if any counter named here stays at zero.

| what went wrong | how it is provoked | what would fail |
| --- | --- | --- |
| a worker inherits finished and unfinished partitions | drains, joins and losses mid-scan (`PartitionMovedMidBackfill`, `DoneAndUndoneOnOneWorker`) | any panic; the backfill must end |
| a finished partition is scanned again after a move | the same, while keys are added above the end | the invariant; a finished scan may not move |
| after a crash, deletes of rows already sent are dropped | a third of writes are deletes, also while scans are paused (`RecoveredMidBackfill`) | the invariant, from the first epoch |
| a scan is stuck, or unpaused, after a rescale | limits of 0, and queued views (`RecoveredWhileScanPaused`, `ViewQueued`) | a paused scan may not move; all must end |
| recovery hangs between the last row and readiness | crashes timed to the end of a stage (`CrashAtCue`, `RecoveredAfterScanEnded`) | the backfill must end |
| a new coordinator waits for reports that never come | its crashes during staged views and views of constants (`LeaderReplaced`, `ViewOfConstants`) | the backfill must end |
| a crash splits a definition, or loses one acknowledged | crashes as the log takes a definition (`CrashAtCue`, `DefinitionInDoubt`) | acknowledged views exist, refused ones never |
| stored progress is misread, or its count restarts | an unchanging table with a composite key (`StaticTableScannedOnce`) | the count never falls, and ends at the table's size |
| a drop mid-backfill disturbs other views | drops and cancels in seeds with only delays (`DroppedWithoutRecovery`) | any recovery |
| garbage collection takes what a backfill or a read needs | paused scans and pins of up to 25 s, with no retention (`ReadOfLongReplacedObjects`) | each deletion, and each commit's objects |
| reports from before a recovery arrive after it | `Straggler` and `Coma` (`DeposedWorkerStepped`) | the planted mistake above |
| catch-up deadlocks on a commit that it holds up | commits every 1 and 10 barriers; one-slot queues, 2 KiB windows, one write an epoch | all sessions and backfills must end |

## Checks that were wrong

- Seeds with only gentle faults had to stay in their first generation, and 8 of 2,500 didn't. In each, the leader couldn't
  store a catalog for 5 s and let a standby try, as it is meant to. Now a takeover is allowed only after such a failure,
  and any other recovery still fails the seed.
- Seed 10939 didn't finish a backfill in 60 s, as it had 2,450 rows to scan at 40 a second. A limit that would take
  too long is now lifted when faults stop; the 60 s stand. That seed did show that a limit holds only on average over a
  view with many equal rows: they are one stored row, so 1,067 went at once, and the scan then waited to pay for them.
- Gentle seeds forbade the recovery that [leaves out a worker without the store](bugs.md).
- Seeds in which views overrun their budgets must let those views start again, or fail.
- Gentle seeds forbade the recovery that gives up an epoch which has hung for 15 s ahead of a `DROP` (seed 600004). One is now allowed for each such
  hang, if the bucket really ails and a drop really waits.
- A whole replacement had to be swapped in unless its own readers were being built. But replacements with readers take turns, so it may wait for another's too.

**Reviewed** by someone who had written none of them. Each old check did ask for more than is promised. But each replacement
gave away more than it had to, and is now tighter:

| it allowed | now |
| --- | --- |
| any takeover in a seed whose leader had once logged a failed request | only of a leader whose bucket had really been failing for 3 s, within 6 s of that |
| any recovery in a seed that had once stranded a worker | two for each stranding, to leave it out and to take it back; the first within 6 s of it |
| lifting limits that needed 30 s of the 60 | only those that need over 50 s; the rest is for commits |
| after one view's overrun, any view to fail and any scan to go back | only that view, and failures of those that read it |

The reviewer's first version failed seeds 2511 and 3418, wrongly: a stranded worker is still out while all lack the bucket,
and is taken back when that ends.
It also set a time for the return, which an ailing bucket can put off at will (seeds 9220 and 1000025). Now a later recovery
is allowed while a worker is out, still within the two.
And it began a worker's 3 s anew after any respite, though the 91 ms of seed 119472 can lie between two probes. Only one of a
second, the probes' spacing, does so now.

A cancel may come too late for a view that is ready, which may then fail before the commit that answers it. The check allows that if some commit since the cancel was sent has had the view ready. In seed 5710853
an unfinished view's replacement was swapped in, the cancel was skipped, and a stall failed the view, all between two commits. So it had been committed as ready only under the replacement's id, which the check now looks for too.
The engine was right: a session that finds the view failed sends its cancel again. This change came after the review above.

## Tests that changed with the lane, the grid and shared indexes

These too were reviewed by someone who had written none of them.

| the change | was the old test wrong? | verdict |
| --- | --- | --- |
| the witness took what is covered, and the inputs at V, from the backfill's own code | obsolete | **Weaker:** a mistake there was on both sides of the invariant. It now works both out itself, and such a mistake is planted. |
| a view might fail after any three costly pieces of work in its seed | obsolete | **Weaker:** hardly a condition. Now its own upkeep must come to 6 s. |
| after a lasting cut between workers, further commits did for a failover | yes, with relays | **Weaker.** Now only between workers that share no row or column, and only if reads, inserts and streams then get through on every worker, or bring on a failover. DDL is not tried, nor is a session tried again after that failover. Seed 195 failed that: a [bug](bugs.md). |
| capacity became the least of six stretches of 10 s, and not the first | partly: 10 s can't show what lasts, but the fading was [a bug](lane.md#wrong-guesses) | **Weaker:** a stumble lowered the load. Now the mean of the minute. That was weaker too, and the original is back. |
| a rate limit's count left out the epoch that carries it | yes, those rows are the last limit's | **Weaker:** no count had them. Now the last limit's has. |
| heavy epochs stopped before their view was built | partly: it is now rightly kept waiting | **Weaker.** They go on as before, and it must not be refused. |
| tests of budgets and cut-offs became tests of steps; scans may no longer go back at all | obsolete | as strict, or stricter |
| a view that is driven by constants may scan nothing | yes | as strict: any other count must be exact |
| a write over damage must fail alone | yes, it asserted the fault | stricter |
| after a drop on a full store, a reserve that wasn't needed counts as room | yes | as strict: the table must give back as much |
| layers, listings and bases among a commit's objects; new plans, tasks and clients; chaos over TLS | | nothing loosened |

One planted mistake still applied, but no longer compiled, which `./test` can't tell. It was refreshed, and all 19 are caught.
With the tighter checks, at `02d94f1`, none of the seeds `30000..33000` and `1010000..1011000` fails.

A later reader, who had written none of it, found the narrowed excuse for a lasting cut sound, and added DDL and the end of all
backfills to what must get through. The count of a rate limit is again as it first was, and [the engine](bugs.md#a-pauses-own-epoch-brings-rows) keeps to it.
Three of chaos's checks were tightened too: a paused scan could catch up on what its limit had allowed before, a replacement in the
background could be lost unseen, and kills that overlapped other faults weren't judged.

## What it can't see

Races between threads, as tasks interleave only where they wait. SQL, the gateways, and the real etcd, S3 and folder log.
Types other than integers, and texts that stand for them. Sources, sinks and subscribers. Memory, and a full disk.

## Results

`nice target/debug/simulate 0..20000 --jobs 12`, a dev build, on a busy machine:

| run | failures |
| --- | --- |
| first | 13: nine of a worker that can't be reached, three of a false gap, and the check that was wrong about seed 10939 |
| second | 1: the healthy worker that was thrown out |
| third, at `d7758e3` | **none**, in 7 min 36 s |
| fourth, at `be690ad`, with packed blocks and a new sort | **none**, in two parts of 3,000 and 17,000 seeds |
| new seeds, `100000..120000`, at `92b260e`, by the reviewer, with the tighter checks | **18**, see below; and none in `1000000..1002000` |
| the same, at `afab167` | **1**, the check that was wrong about seed 119472; and none in `1000000..1002000` |
| `100000..120000` at `e20ad4f`, which changes only that check | **none** |
| `300000..313000` and `1300000..1304000`, in parts as the code changed, the last at `4d38e92` | **1**, [garbled reads](bugs.md#garbled-reads-are-taken-for-damage) |
| `500000..507300`, at `d2961d1` | **1**, a recovery long after its cause ([bugs](bugs.md#a-recovery-long-after-its-cause)) |
| `507000..526000` and `1500000..1501000`, at `ebd734c` | **none** |

The third checked 1.68 million epochs of unfinished views, 1.39 million commits and 607,000 reads, through 86,000 crashes,
32,000 takeovers and 61,000 recoveries mid-backfill. All 13 mistakes were caught, the most elusive by seed 259.
No seed has yet shown a wrong row or a lost write. A seed's story changes with the code, so a bug also needs a direct test: see [below](#direct-tests-of-what-seeds-once-found).

Of the 18, four were the reviewer's wrong time for a return, and pass without it. One was seed 119472. The other 13 were
needless recoveries, when a worker's own lack of the bucket overlapped an outage for all, and are [fixed](bugs.md).

**Since views trail and commits clock themselves:**

| run | failures |
| --- | --- |
| seed 1000259 | [an index failed for a stall](bugs.md#an-index-was-failed-for-a-query-that-it-doesnt-have) |
| `3000000..3006000`, but for the last hundred of one machine | **7**: three of [a sweep that never ended](bugs.md#a-sweep-that-moved-to-another-worker-never-ended), and four of two wrong checks |
| `3010000..3012880`, with second homes in a ring and resumed links | none |
| `3023200..3024800` | **1**, [a cancel that came too late](bugs.md#a-cancel-came-too-late-for-a-view-that-nobody-could-read) |
| the suite's own seeds, once views could start from other views | **1**, [a seed that fed an index](bugs.md#a-seed-fed-an-index-that-had-taken-its-arrangements-number) |
| `3040000..3040250` | **1**, in the first fix of that cancel |
| `3050000..3051200`, at `32a1d16` | none |

- One check compared a status with the latest commit at the time of the answer, though a view can fail while that travels (seed 3003933). Now some
  commit during the call must have the view ready.
- The scenario's operator didn't rebuild a log that had lost one entry, as that mends itself. But a leader that outlives the restore mirrors one
  more, and the coordinators then rightly ask for a rebuild (seed 3005032). Now the operator runs it whenever they would, within the same 15 s.

Seeds 2001075 and 2001583 failed on a wrong check, which expected a trailing view to keep a result from before it was rebuilt. A second reader agreed with its replacement.

**Since the ledger, quotas, shadows and the judging of health,** on a crowded machine. That is far short of 20,000 seeds.

| run | failures |
| --- | --- |
| `600000..600200`, `1100000..1100400` and `3100000..3100279`, at `b9a03e0` | **1**, the check that was wrong about seed 600004 |
| some 450 evolving seeds, as their clients were written | **8**: four views refused [after long sweeps](#relations-that-change-under-their-readers), and two for each of the last two [wrong checks](#checks-that-were-wrong) |
| `5100000..5101109`, and the suite's own 990, at `10106d2` | none |
| `700000..701058`, at `10106d2` | **1**, which is open |

### A needless takeover

Seed 700916 had one at `10106d2`, and no wrong answer; it now draws another history. A leader tells a standby nothing until that has stored its proof. The deposed
leader was still without the bucket, so it had only the log to go by. A slow bucket then kept the log still for 3 s, just as its own came back, and its claim was quicker than its admission.
`test_a_standby_that_gets_the_store_back_leaves_the_leader_alone` shows the same on a real cluster, as a known issue. A standby could leave uncounted the time in which its own store fails it; that has not been tried.

## Direct tests of what seeds once found

The suite replays the seeds that once failed, but they need not meet their bugs any more. [bugs.md](bugs.md) names a direct test for most.
The index that was failed for a stall (1000259) has `a_stall_fails_a_view_but_not_an_index`, and the late cancel (3023335) has
`a_view_can_be_cancelled_until_the_commit_that_makes_it_readable_has_begun`. These have none: streams held back by the clock (204757), views that were never
ready (212948, 1020916), the sweep that moved (3001821), and the seed that fed an index (216).
The exclusions that ended apart (106, 1714) are now tested by `blame_for_a_cut_that_has_healed_leaves_nobody_out_later`.
