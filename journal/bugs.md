# Bugs found by testing under faults

These are the older ones; [bugs/](bugs/README.md) has the later. Some of the tests named here have gone, with the mechanisms that they tested.

## A replaced home blames its producer for a gap

- **Symptom.** A producer that resumed from its last acknowledged offset got `22023 a gap`, which tells it not to retry.
- **Found by** the simulation, first while an unrelated mistake was planted and had shifted its timing, then in seed 2372.
- **Cause.** A worker woke from a pause, cut off from the others. It opened the stream just before the log took the next
  generation, in which another stream of the same producer went on. The old home then judged offsets by what it last knew.
- **Fix.** A home checks the log before it refuses a gap, and answers `57P03` if it has been replaced. Gaps are rare, so
  this costs nothing. Test: `a_home_that_has_been_replaced_unawares_does_not_blame_its_producer_for_a_gap`.

## A worker that its peers can't reach is tried again and again

- **Symptom.** With one direction between two of three workers cut for good, no commit came within 10 s.
- **Found by** the simulation, in seeds 6 and 79.
- **Cause.** A worker whose dial timed out told the leader whom it couldn't reach, and dropped its other links. The third
  worker reported that loss, and if its report came first, the generation was over and the useful one was ignored as
  stale. Each lost race cost another generation and another 3 s.
- **Fix.** A report of an unreachable worker counts even after its generation, unless that worker has reconnected since.
  Test: `it_is_left_out_although_another_report_has_already_ended_the_generation`.

## `seamline.views` lists definitions that are not committed

- **Symptom.** A ready view was missing for 6 s because of a `DROP` that then failed with `57P03`, "nothing happened".
  Likewise a view was listed for 12 s whose `CREATE` never committed.
- **Found by** `seamline chaos`, in seeds 1, 3 and 6, when a cut kept a commit from completing.
- **Cause.** The leader answered from the catalog of its next barrier.
- **Fix.** The worker lists the views of the commit in the log, and takes only their progress from the leader. Having the
  leader use its committed catalog would have left two gaps: a commit that the log has taken unknown to the leader, and a
  leader that has been replaced. While commits are held for a drill, uncommitted views are listed too.
  Test: `test_a_definition_shows_only_once_it_is_committed`.

## A new leader says that a backfill has scanned nothing

- **Symptom.** `rows_scanned` went from 4,189 to 0 and then to 4,444, although no work was repeated.
- **Found by** `seamline chaos`, in seed 2, with the leader and a worker paused together.
- **Cause.** Progress came only from the workers' reports. A new leader kept its answer back for 2 s in the hope of one,
  but waits 3 s for a missing worker before it runs an epoch.
- **Fix.** The commit record has each backfill's rows scanned, and nothing lower is shown; the wait is gone.
  `backfill_partitions` is answered only if the log still names the generation that its rows came from.
  Test: `test_a_new_leader_shows_the_committed_progress_before_any_worker_has_reported`.

## One open transaction keeps all garbage

- **Symptom.** After `BEGIN READ ONLY`, nothing was collected until it ended, up to ten minutes later. Under a backfill or a
  bulk load that can fill a disk.
- **Found by** the test of the store's size, which at first was [weakened instead](testing-the-seam.md).
- **Cause.** Each worker reported only the oldest epoch that it reads, and all that was condemned after it had to wait.
- **Fix.** A worker reports each pinned commit with the sequence numbers of its manifests. An object with a higher number was
  written later, so that commit can't name it. A new leader needs no history for this, and deletes nothing until it has
  heard from the last commit's members. It does spare the garbage that was already waiting when the transaction began.
  Test: `test_an_open_transaction_keeps_its_own_epoch_and_no_garbage_made_since`.

## A healthy worker is thrown out, long after a partition has healed

- **Symptom.** Seconds after all faults had stopped, a worker lost all its partitions, and streams through it failed.
- **Found by** the simulation, in seed 1714.
- **Cause.** Each of two workers had been reported unreachable. With nobody else left, both were tried again, and that
  worked. But their 15 s of exclusion ran on, and when the first one's ended, it alone was fit to be a member.
  One of the two reports was a late one, so the fix for those, above, had opened this path.
- **Fix.** A worker's exclusion ends when it is made a member.
  Test: `when_all_were_left_out_and_all_are_tried_again_none_is_left_out_later`.

## A damaged object stops the whole cluster, and a lost one is taken for an outage

- **Symptom.** A compaction that met a damaged run ended the generation, and so did the next one, for ever. A missing or
  truncated object gave `57P03`, "retry", and an `UPDATE` that needed it stalled every commit. Only the logs told of either,
  or of a full disk.
- **Found by** reading the code, and then shown by `tests/storage/test_damage.py`, which harms the objects of real clusters.
- **Cause.** Every failure of the store but a wrong checksum counted as an outage, and every other error ended the generation.
- **Fix.** A read that fails is followed by a look at the object's size, which tells an outage from a loss. A compaction sets
  damaged runs aside. Workers tell the leader of their last failure in the store, for `seamline.nodes` and for the message of a
  write that gives up. A missing object is blamed on the store only if the epoch being read is still the latest, as a worker
  that was cut off may find that its epoch has been collected.
- **Not fixed then** ([it is now](../docs/reference/operations.md#damage)). A plain `INSERT` or a stream's batch is applied by all its keys' owners without a vote, so it can't fail
  alone. If it needs damaged rows the generation ends, each time that it is sent. A vote would cost every epoch one more exchange.

## One worker without the store stalls all commits

- **Symptom.** Nothing committed for as long as the bucket refused one worker's requests.
- **Found by** faults on ten real machines: a clock set an hour off made that worker's signatures invalid.
- **Cause.** A worker tries the store until it answers, which is right in an outage. Its heartbeats went on, so it stayed a member.
- **Fix.** Each worker probes the store every second. One that has lacked it for 3 s, while another has had it, is left out until
  it has it again. Judging by a late upload would not do: a worker that can't read its state keeps all the others from uploading.
  A first version sent one request for each probe, and the simulation showed it leaving out workers whose store was only flaky.
  The simulation also demanded that no outage of the bucket cause a recovery, which is this very bug when only one worker has it.
  It now allows one ([as reviewed](simulation.md#checks-that-were-wrong)) after a worker has been without the bucket for 3 s while another had it, and in exchange demands that
  commits resume when a worker loses the bucket for good. The probe is a read, so a worker that is refused only writes still stalls commits.
  Test: `test_a_worker_that_is_cut_off_from_the_store_is_left_out_until_it_has_it_again`.

## A backfill over a damaged object stops the whole cluster

- **Symptom.** One generation after another failed, until the view was dropped.
- **Found by** reading the code. Test: `test_a_backfill_that_reads_damaged_rows_fails_alone`.
- **Cause.** Any error of a read-ahead ended the generation, and the next one resumed at the same position.
- **Fix.** The view fails, with the reason. As that is final, a wrong checksum counts as damage only if three reads give the
  same one; bytes that were garbled on their way are fetched again.

## A backfill runs far ahead of a commit that is stuck

- **Symptom.** After a loss of power, a backfill went back from 24,090 rows to 7,816: 14.6 s of its work, where 10 are promised.
- **Found by** `seamline chaos` on [real machines](real-machines.md), when all lost power while the bucket was out.
- **Cause.** Epochs go on while a commit waits for the store, and so did scans. Only memory bounded them, which a small or
  rate-limited view never reaches. The governor's least share wouldn't have stopped such a view either.
- **Fix.** Once the commit in flight is 4 s old, barriers forbid new scans. Counting from the last commit that succeeded would
  have starved backfills on a store whose commits always take that long.
  Tests: `scans_wait_while_a_commit_is_stuck` and `no_scan_starts_while_the_leader_forbids_it`.

## A node can't come back, as its port is taken

- **Symptom.** A killed coordinator of `up --port 0` was started again, and ended with `Address already in use`.
- **Found by** `seamline bench --scenario kill-leader`, on a machine that gives outgoing connections ports from 16,384 up.
- **Cause.** Free ports were chosen below 32,768, which is only the default start of that range. The coordinator's were inside it.
- **Fix.** The range is read from the kernel.

## Late reports that blame every member leave one out 15 s later

- **Symptom.** On a cluster that had been healthy for 14 s, a worker lost its partitions, and its streams ended.
- **Found by** the simulation, seed 106, after a change to the store had shifted its timing.
- **Cause.** Two workers had blamed each other, and both reports came after the next generation had begun with both. With
  nobody fit, both stayed. Their exclusions then ended a moment apart. The earlier fix ended exclusions only at a generation's start.
- **Fix.** A member's exclusion also ends whenever the leader decides to keep it.
  Test: `late_reports_that_blame_all_members_leave_none_out_later`.

## A write that has timed out lands after a later `FLUSH`

- **Symptom.** An `INSERT` timed out during a recovery, with `40003`. The client ran `FLUSH`, found no row, and a second later
  the row was there. One that follows our own advice would have written it twice.
- **Found by** an independent check by hand, in 7 tries of 12. `seamline chaos` lets an unanswered write land at any time.
- **Cause.** The session ran each write as a task of its own, which went on retrying after the client had been answered.
- **Fix.** An interrupt drops the attempt. What is already in a worker's inbox is in an epoch no later than the `FLUSH`'s.
  A member's command that is still on the wire arrives before its upload does, so a `FLUSH` that finds one uncommitted waits for
  one more commit.
  Test: `test_a_flush_settles_a_write_that_timed_out_during_a_recovery`.

## A scan over a view with equal rows outruns its rate limit

- **Symptom.** A view limited to 100 rows a second had scanned 1,654 after 13.6 s, in jumps of nearly 300.
- **Found by** `seamline chaos` on [real machines](real-machines.md), in a view over a `UNION ALL`.
- **Cause.** Equal rows are stored once, with a weight. A page was sized in stored rows but counted by weight. The excess was a
  debt to be waited out afterwards, and a new generation forgot it.
- **Fix.** A page counts for no more rows than it has stored, which is also what it costs. Nothing changes for a table. Holding the
  result back until it was paid for would have kept the count of copies, but also every change meanwhile, in memory.
  Test: `copies_of_one_row_do_not_carry_a_scan_past_its_rate_limit`.

## A join in the middle of heavy backfills breaks the five seconds

- **Symptom.** Staleness reached 5.3 s and 6.5 s when a worker joined, in 2 of 32 joins at 200M rows on four cores.
- **Found by** `seamline bench --scenario join-drain` and `kill-worker`; see [real machines](real-machines.md#recovery-in-a-long-run).
- **Cause.** Each generation has a new governor, which began with the full share and no memory of slow commits, just when one
  cache is empty and the producers are behind. This was reasoned from the code and borne out by the fix, not profiled.
- **Fix.** A generation that starts amid backfills gives them a sixteenth at first, and commits as if the last commit had taken 2 s.
  Both wear off by the usual rules. Test: `after_a_join_backfills_start_small`.

## Workers are left out, and taken back, on stale news of the store

- **Symptom.** Needless recoveries, in 14 of 20,000 new seeds. A worker that lacked the store was taken back while it still
  lacked it; or was left out in the midst of an outage for all.
- **Cause.** Being left out lasted only while another worker had the store. And "has it" meant "has not yet said otherwise",
  which is up to 3 s old.
- **Fix.** Only its own good probe brings a worker back, and leaving it out takes a recent good probe of another.
  Tests: `a_worker_that_lacks_the_store_is_left_out...` and `a_worker_is_not_left_out_for_an_outage_that_the_others_have_yet_to_notice`.

## A bulk load ran the slower of two workers out of memory

- **Symptom.** With `--memory 1GiB`, one worker grew by 10 MB a second until the kernel killed it at 3.6 GiB. The other stayed at 0.4.
- **Found by** loading 800M rows into two real machines; see [beyond memory](beyond-memory.md).
- **Cause.** A worker with too much unflushed pushed back only on the producers whose home it was. Half of what the others' sent came to it too.
- **Fix.** Each barrier says whether any worker is congested. Test: `test_a_producer_is_pushed_back_whichever_worker_its_rows_go_to`.

## A cluster with a plain view never recovers

- **Symptom.** After `CREATE VIEW`, any restart, failover or join made every worker panic, again and again.
- **Found by** a review of the code. No fault test had a plain view in its catalog.
- **Cause.** A worker skipped plain views as they were defined, but not as it resumed from a commit, and they have no graph.
- **Fix.** Both ways now share the one place that skips them. Test: `test_a_cluster_with_a_plain_view_recovers`.

## A cut that no epoch notices fails `backfill_partitions` for good

- **Symptom.** With relays, two workers may have no link. Cut them apart, and commits went on, but a read of it always failed on one.
- **Found by** the simulation, in seed 195, once its last fault's check had been [tightened](simulation.md).
- **Fix.** A worker that can't reach such a member for its scans tells the leader, as one with a producer does. Test: that check.

## A rebuilt index kept its ready readers

- **Symptom.** None seen. Had an index yielded too much in one epoch, its readers would have gone on over a half-built one.
- **Found by** a review of the code. Readers went back to the queue only if their index had met damage.
- **Fix.** They do whatever it met. Test: `an_index_that_is_built_anew_takes_its_readers_with_it_whatever_it_met`.
## A column renamed while a view was on its way to the catalog

- **Symptom.** A plain view that could never be read (`42703`), or that read another column if two had swapped names. A materialized
  one had the right rows, but `VERIFY` and `SHOW CREATE` went by the wrong text.
- **Found by** `tests/transactions/test_crossings.py`, which throws every kind of statement at every kind of relation: in 2 of its first 30 runs.
- **Cause.** A column can't be renamed once a view reads it. But a view is bound before it joins the catalog, in a block long before.
- **Fix.** A query's references carry a digest of the columns' names, and the leader refuses a stale one with `40001`.
  Test: `test_a_view_is_refused_if_its_columns_are_renamed_on_its_way`.

## A new table could hide the catalog from a plain view

- **Symptom.** A plain view over `pg_tables` read a user's relation of that name, once there was one; even one that read the view.
- **Found by** reading how names are resolved, and trying it.
- **Cause.** A bare name was looked up in `public` before `pg_catalog`. PostgreSQL has it the other way round.
- **Fix.** A query now does too. Test: `test_a_new_table_does_not_hide_the_catalog_from_a_view`.

## A Kafka table skipped the start of a topic that was made anew

- **Symptom.** If a topic was deleted, made anew and filled past the committed offsets, the table went on from those, and said nothing.
  With Tansu, the deletion also crashed the workers that saw it.
- **Found by** asking what should follow once that crash was mended.
- **Cause.** An offset was taken to belong to a topic's name. The crash was librdkafka's.
- **Fix.** A table is bound to its topic's id ([sources](sources.md#a-deleted-topic)). Test: `test_a_topic_that_is_deleted_and_made_anew_stops_its_table`.

## Streams waited for ever beside a view of `now()`

- **Found by** 10 of 21,000 new seeds, such as 204757, in which producers never finished.
- **Cause.** With very little memory, what the clock wrote in one epoch was enough to hold streams back, in every epoch.
- **Fix.** A worker that is short of memory flushes at once, and holds nobody back for an epoch that began with nothing unflushed.

## Two views that were never ready, and never refused

- **Found by** seeds 212948 and 1020916.
- **Cause.** In the first, each step took longer than the epochs that it caught up on; we believe because it fetched their runs
  one by one. In the second, the view's strain kept it out, but never lasted long enough to refuse it.
- **Fix.** A step fetches its backlog many runs at a time. Time spent in doubt adds up to a refusal.

## A worker is left out for being the last to hear that an outage has ended

- **Found by** seed 210579. It cost a recovery, and no answer.
- **Cause.** One worker loses the bucket, and then all do, too briefly for the others to notice. They are the first to probe it
  again, and that one was left out just before its own probe would have answered.
- **Fix.** After the answer that shows another to be spared, it has a second more for its own.
  Test: `a_worker_is_not_left_out_for_being_the_last_to_hear_that_an_outage_has_ended`.

## A new leader takes back a worker that has no store

- **Found by** seed 209344. Commits stalled for 4 s, until it was left out a second time.
- **Cause.** Only the old leader knew that it was stranded. A new worker with bad credentials would have done the same.
- **Fix.** A worker that holds no partitions joins only once its probe has been answered, and it probes as soon as it has a leader.
  That extra probe changes every seed's story, so both seeds were first seen to pass without it.
  Test: `a_worker_that_comes_without_the_store_joins_only_once_it_has_it`.

## A pause's own epoch brings rows

- **Found by** the engine's test of rate limits, which had been loosened to allow it.
- **Cause.** A pause forgot the steps that were running, but not those that had finished since the last epoch.
- **Fix.** Those are undone. The test is as it first was.

## A `FLUSH` overtakes what a worker without partitions has on the wire

- **Symptom.** DDL or a write through a scanner timed out. After a `FLUSH` on another worker it was absent, and then it landed.
- **Cause.** A flush waits for every member's upload, which follows that member's commands. It waits for no other worker.
- **Fix.** Making it wait would let a paused scanner hold up every flush. So what was overtaken is refused, and sent again only if its
  client still waits. A command names the last commit that its worker has heard of. A write is confirmed once there is room
  for it, and admitted only if no barrier has committed during that round trip.
  Test: `a_flush_settles_what_a_scanner_had_on_the_wire_when_its_client_gave_up`.

## Garbled reads are taken for damage

- **Symptom.** A ready view was built anew, though the store held nothing wrong.
- **Found by** seed 301608, while the bucket garbled three reads in ten.
- **Cause.** Three reads with the same wrong checksum counted as damage, and a block of a few rows has few ways to be garbled.
- **Fix.** It takes six. Test: `three_reads_that_are_wrong_in_the_same_way_are_not_yet_damage`.

## A read fails on a row that its filter leaves out

- **Symptom.** `SELECT m, 12 / m FROM (... GROUP BY a, b) WHERE m <> 0` raised a division by zero. The same query as a view was right.
- **Found by** the SQL fuzzer, with `FUZZ_SEEDS=6..7`.
- **Cause.** DataFusion moves a projection below a filter if that makes the rows narrower, whatever it computes.
- **Fix.** Reads run without that rule. Our planner has already dropped the columns that nothing needs. The query is in `cases/queries.txt`.

## An epoch waits for the fetches of a backfill

- **Symptom.** With a cold cache, an epoch's lookup took as long as a scan's reads of the bucket, however slow those were.
- **Found by** a review of the fetcher.
- **Cause.** All readers queued for the same 32 turns. One step's prefetch can take them all, and on threads that get only idle time.
- **Fix.** Work in the background has a fetcher of its own. Test: `the_lookups_of_an_epoch_do_not_queue_behind_the_fetches_of_scans`.

## Without protection, a resumed backfill never ends

- **Symptom.** With `--protection off`, a view stayed unfinished after a recovery whose first barrier came late.
- **Found by** a review of the gate.
- **Cause.** Steps started before any barrier had said what they may send, and so waited to be cleared. Without protection nobody clears any.
- **Fix.** No step starts before the first barrier. Test: `a_backfill_resumes_without_protection_however_late_the_first_barrier_is`.

## `div` and `power` of numerics that are not finite

- **Symptom.** `div('Infinity', 2)` was NaN, and `power(1.00000000000000000001, 'NaN')` was 1.
- **Found by** comparing random numerics with PostgreSQL.
- **Cause.** `div` took the remainder off first. `power` went through a float, to which that base is 1.
- **Fix.** An infinite dividend is divided as it is, and a base keeps its side of 1. The queries are in `cases/numbers.txt`.

## Two coordinators took turns

- **Found by** `seamline chaos`, as 15 s without a commit, until its faults healed. No answer was wrong.
- **Cause.** A new leader waits 3 s for a missing worker, and writes nothing meanwhile. The old one, whom nobody could reach but who
  still had the log, waited just as long before it took the lead back.
- **Fix.** A deposed leader gives its successor 5 s for a first entry. Test: `a_leader_that_is_cut_off_lets_its_successor_wait_for_a_missing_worker`.

## Long pieces of upkeep went uncounted

- **Found by** the simulation's count of rare branches: no view was refused any more.
- **Cause.** To forgive one heavy epoch, admission counted no more upkeep in an epoch than its threads could have done. But a slow
  expression reports seconds at a time, so a view that took a whole thread looked light.
- **Fix.** Two seconds are forgiven in all, and the rest is spread over the next epochs; counted in one lump, it strained
  the cluster for only half the time, which never adds up. Test: `but_one_heavy_epoch_after_another_does`.

## A clock that jumped ended all subscriptions

- **Found by** `seamline chaos` on real machines, when the leader's clock was set an hour ahead for 10 s. Every subscriber got `72000`.
- **Cause.** Retained changes were aged by the barriers' clock, and so were all forgotten at once.
- **Fix.** After a jump, nothing is forgotten until the clock has run for a whole retention.
  Test: `a_clock_that_jumps_is_believed_again_after_a_whole_span`.

## A recovery long after its cause

- **Found by** seed 504930.
- **Cause.** A worker lacked the store for 5 s, while a commit was stuck with the leader. The generation was given up then, but could
  only end 8 s later, when all was well again.
- **Fix.** Nobody is left out while the log has a commit to decide.
  Test: `a_worker_is_not_left_out_for_an_outage_that_ends_while_a_commit_is_with_the_log`.

## An old commit log was believed

- **Found by** a restore drill: etcd was put back from a snapshot. Acknowledged rows vanished, and their objects were deleted.
- **Cause.** Nothing in the bucket said how far the log had come.
- **Why the checks missed it.** The simulation and chaos took the log's durability as given, and the documents listed this as a way to lose data.
- **Fix.** [A copy of each entry in the bucket.](commit-log.md#when-the-log-loses-entries) Tests: `tests/faults/test_lost_log.py`.

## Literals and functions that differed from PostgreSQL

- **Found by** other engines' test suites: `interval '2-6 3 4:05:06'`, `'1:02.5'` and `'1:2:3.4.5'`, `interval(0) '1.6 s'`, `date '01/02/03 BC'`,
  `ntile(NULL)`, `'abc'::"char"`, a `name` of 64 bytes, `right(s, -2147483648)`, and `pow(2::numeric, -2000000)`.
- **Cause.** Dates and intervals were read by a grammar of the common forms, which also accepted rarer forms with another meaning. `name` and
  `"char"` were aliases of `text`. The parser drops an interval's precision. Whole exponents above 32,767 took the path of fractional ones.
- **Fix.** Input is read token by token, by PostgreSQL's rules (`value/datetime`). The two types are real ones. Tests: the ends of `cases/*.txt`.
- **Missed because** the recorded cases were written by the author of the code, and the fuzzers were thrown away and drew only well-formed literals.

## Objects that were missing for a while failed views for good

- **Found by** moving the bucket's objects away for 5 s. No answer was wrong, but the views stayed `failed`, and only dropping them, with all
  the views on them, helped.
- **Cause.** A failure kept only its text, so nothing could tell the view's fault from the store's.
- **Fix.** A failure keeps its SQLSTATE. After damage a view is built again in 5 s, then 10 s, and so on; one that failed with its upstream
  follows that; and `REFRESH` rebuilds any. Test: `test_views_recover_by_themselves_from_objects_that_were_missing_for_a_while`.
- **Missed because** every test of damage made it permanent.

## A panic in one view's flow ended every worker, again after each restart

- **Found by** a join whose output overflowed a column's offsets.
- **Cause.** Any panic on an epoch's or a backfill's thread ended the process, and the same rows met the same bug after the recovery.
- **Fix.** A flow's panic is caught, and fails its view (`dataflow/host/panics.rs`). Test: `a_panic_in_a_backfill_fails_its_view_alone`.
- **Missed because** no expression in the tests could panic. The model now has one that does.

## A copy of a cluster dropped the original's slot

- **Found by** a restore drill. The copy ended the original's replication connection, found the slot ahead of its own offsets, stopped
  its tables, and dropped the slot and the publication as unused. It also committed old offsets to the original's Kafka groups.
- **Cause.** A slot's name in the catalog was taken as proof of owning it. No test had ever run two clusters with a common past.
- **Fix.** Sources record the store's fingerprint (its location, and the creation time and ETag of a marker object), which no copy shares.
  A token kept upstream can't do that: while the original is down, a fresh copy knows every token that the original knows.
  Tests: `tests/connectors/test_copies.py`.

## A wide value, repeated, overflowed a batch

- **Found by** joining 200,000 rows to one with 30 KB of text: every worker panicked in Arrow's `take`, in each new generation.
- **Cause.** Batches were bounded by rows, or by a trace's average row. Joins, `row_number()` over copies of a row, reads of
  such copies, window functions and expressions such as `repeat` all make rows far wider than that.
- **Fix.** Whatever repeats or gathers rows measures them first (`core/batches.rs`). What can't be cut, such as a window's
  partition, is refused above 1 GiB. Tests: `tests/capacity/test_wide_rows.py`.
- **Why the checks missed it.** The model has only integers, the fuzzer's strings were short, and the memory tests' rows all had one width.

## Two copies of one subquery broke ties differently

- **Found by** hand, with `DISTINCT ON` below a correlated subquery: the view held a row that no order of the input gives.
- **Cause.** A subquery that is read twice is planned twice. Each copy kept only the columns that its reader needed, and broke ties
  by those; a read broke them by arrival.
- **Why the checks missed it.** The fuzzer ordered everything by all columns, so that each query had one right answer.
- **Fix.** All copies break ties by the same keys ([ties.md](ties.md)). Tests: `cases/ties.txt`, and the fuzzer's ties.

## A subquery failed for rows that never reach it

- **Found by** hand: `CASE WHEN b = 0 THEN 0 ELSE (SELECT a / b) END` raised `22012`.
- **Cause.** Subqueries are joined to all outer rows before the expression around them is evaluated.
- **Why the checks missed it.** The fuzzer divided only in the outermost list.
- **Fix.** A subquery that can fail is computed only for the rows that reach it ([ties.md](ties.md#errors)). Tests:
  `cases/guards.txt`, and the fuzzer's guarded divisions.

## `DISTINCT ON` dropped the rows of `unnest`

- **Found by** PostgreSQL's own tests. It calls a set-returning function after an `ORDER BY` that doesn't read it.
- **Why the checks missed it.** None had both in one query. Test: `cases/ties.txt`.

## A followed table differed from PostgreSQL's while it showed as running

- **Found by** hand, with everyday schemas: `char(5)` `'US'` didn't equal `'US'`, `max` of an enum went by its text, a widened `varchar` lost
  rows, `ALTER ... TYPE int USING n * 100` and a renamed label left old values, a parent lacked its children's rows, and a row with `infinity`
  was missing.
- **Causes.** Types that we lack were plain text. The catalog was compared by type alone, once a second, after the fact. A rejected row was
  left out, as a bad Kafka message is.
- **Why the checks missed it.** They used our own types, and asserted the missing row as the intended result. None applied DDL that keeps a type.
- **Fix.** [upstream-schemas.md](upstream-schemas.md). Tests: `test_cdc_schemas.py`, and the fuzzer `test_cdc_fuzz.py`.

## Following a table without a key made its owner's updates fail

- **Cause.** PostgreSQL refuses to update a published table that has no replica identity. We knew, and only gave a notice.
- **Why the checks missed it.** Their keyless tables were only inserted into.
- **Fix.** Such a table is refused, and one that loses its key leaves the publication. Test: `test_a_table_whose_updates_would_fail_is_never_published`.
## Weights wrap

- **Symptom.** `count(*)` of a four-way self-join of 65,536 rows on one key was 0, as the true count is 2^64.
- **Why the checks missed it.** They compare with PostgreSQL or with a model that forms every pair, so no test could have
  more rows than a machine can list. The engine can: it stores equal rows once, with a weight.
- **Cause.** Weights are 64-bit and wrap on purpose, so that only a result can overflow and not the way to it. Nothing
  checked the result.
- **Options.** A checked multiplication misses sums that grow a little in each epoch, and its error can't be retracted, as
  a join sees changes and not totals. A 128-bit running total of the weights that a join emits can be retracted, but it
  drifts for good once a wrapped weight has been joined again.
- **Fix.** Each many-to-many join has a second flow that multiplies the two inputs' row counts for each key. That is a
  function of the stored state, so it can't drift; the view fails with `22003` while the total is too large, and is right
  again afterwards (`dataflow/graph/overflow.rs`). A join on a unique key needs no check. Test:
  `test_a_join_with_more_rows_than_a_bigint_counts_fails_until_it_has_fewer`.

## A join with few rows was said to overflow

- **Symptom.** A range join of 17M rows with 17M on one key failed with `22003`, though each row had a match or two.
- **Cause.** The check above took the pairs with equal keys for the join's size, and so ignored its range or any other condition.
  All of a view's joins also shared one total, with the strictest of their limits.
- **Why the checks missed it.** The overflow test had only joins without a condition, and the range joins' tests had few rows.
- **Fix.** Each join also sums the weights that it emits. That sum is exact while the pairs with equal keys are below 2^63, and it
  alone is held to the join's own limit. Test: `test_only_the_pairs_that_match_count_toward_a_join_s_limit`.

## A short write displaced gigabytes

- **Found by** following a PostgreSQL table of 2,000 rows of 300 KB with `--memory 512MiB`: `TRUNCATE`, `DELETE` and an `UPDATE` of a narrow
  column each took the worker to 2.2 GiB.
- **Cause.** An epoch was bounded by the bytes of its writes, but it also holds the rows that they replace. And a block's bounds were cut
  to 64 bytes without freeing the rest, so each block kept two whole rows in memory.
- **Fix.** The inbox and the connectors count a row for no less than its table's average (`RowSizes`). Old rows are looked up in parts, and
  a row that is updated many times in one epoch gets its unchanged values once. Test: `test_a_few_bytes_of_an_upstream_log_displace_more_rows_than_memory_holds`.
- **Still open.** It is an average, so writes that pick out the few wide rows of a narrow table take more; and one Flight batch is never split.
- **Also.** A `TRUNCATE` of 4M narrow rows under a `min` view took a worker of 256 MiB to between 390 and 540, as its deletions came in parts of
  16 MiB whatever the memory. Parts now follow `--memory`, and one run took 276 MiB. That is too slow for a test.
- **Why the checks missed it.** They wrote wide rows, but never deleted many.

## A read of eleven rows ran out of memory

- **Found by** the SQL fuzzer, once it read a query with windows many times (`FUZZ_SEEDS=3..4`, at the time).
- **Cause.** Each sort set 1 MiB aside for each of four partitions, whatever its input, and copies of copies made hundreds of sorts.
- **Fix.** A read's sorts share one reserve.
## A damaged cache corrupted committed data

- **Found by** changing one byte in a running worker's cache file. Reads returned it, and a merge then stored it under a fresh checksum.
  Truncating a file killed the worker with `SIGBUS`.
- **Cause.** Cache files were memory-mapped, and a block was verified once, or never if this process had written it. Chaos and the
  simulation damaged a folder only while its worker was down; the simulation even replaced files rather than change mapped ones.
- **Fix.** Nothing is mapped. Every read from the disk is copied and verified, and a failure is a cache miss. The file in which a large
  upstream transaction waits has checksums too. Both chaos and the simulation now damage live caches.
  Test: `test_a_cache_that_is_harmed_under_a_running_worker_costs_only_fetches`.
## The healthy workers were blamed

- **Found by** a firewall rule that kept one of 8 workers from dialling the others, and by a worker with a mistyped `--store`.
- **Cause.** The leader left out whoever couldn't be dialled, so the faulty worker had its peers thrown out in turn. And a probe that
  found nothing in the store counted as an answer, whichever store that was.
- **Why the checks missed it.** Their cuts held up packets between two nodes, never all of one node's dials; they had four workers at
  most; and all nodes were configured alike.
- **Fix.** [Blame the common node, and have newcomers prove themselves.](recovery.md) Tests: `scenarios/membership.rs`, the simulation's
  seeds from 2000000 on, and three new faults in `seamline chaos`.
## A reader took a worker past its memory, and its work went on after it had left

- **Found by** hostile statements from outside: 260M elements in one array, a pattern of 62 MB, 500 cursors, 500 prepared statements of 4 MB,
  and a quadratic `regexp_count` under a timeout.
- **Cause.** Only a column's bytes were limited, to a constant, and not what a kernel made of them or what a session kept. A statement could
  stop only between batches, and nobody read the socket while it ran.
- **Fix.** [Checkpoints and one measured pool](cancellation.md). Tests: `tests/capacity/test_hostile_reads.py`.
- **Missed because** the memory tests had many small rows and no large value, and the cancellation tests looked at the answer, not at the processor.

## Some fifty ways in which functions differed from PostgreSQL

- **Found by** [the fuzzer of functions](fuzzing-functions.md), which lists them: 534 differences in its first 20,000 calls.
- **Cause.** Functions written as shorthands for others were not strict, or failed in another order; overloads were chosen by a simpler rule than
  PostgreSQL's; templates and a few inputs were read by rules of our own.
- **Fix.** Each is mended or refused by name. Test: `tests/language/test_functions.py`.
- **Missed because** the earlier fuzzers were thrown away, and had a hand-written list of functions with well-typed arguments.
## A guarded division was pushed past its guard

- **Found by** the SQL fuzzer, in 3 of its first 42 fresh seeds.
- **Cause.** A subquery's test of outer columns alone was pushed through the domain into the outer query, below the guard.
- **Fix.** The domain of a subquery that can fail has computed keys, which no test passes. Test: `cases/guards.txt`.

## A read with grouping sets failed inside DataFusion

- **Found by** the SQL fuzzer, in seed 400272753: `XX000`, from an assertion about `InterleaveExec`. The view was right.
- **Fix.** Unions are never interleaved. Test: the last of `cases/queries.txt`.

## A cancel that came too late, of a view that then failed

- **Found by** seed 1000059. The view had been readable for 17 s, so the cancel rightly did nothing; it failed before the commit that answered.
- **Cause.** The check took it that a ready view stays ready, which trailing has ended. So did `CREATE`, which could have left a failed view
  behind if it was cancelled in the moment of becoming ready.
- **Fix.** The check also accepts a view that was ready when the cancel was sent. `CREATE` cancels again until the view is gone or ready.

## A newcomer passed its check against nobody

- **Found by** seed 2001579, at `629a20e`.
- **Cause.** A worker that couldn't dial reached a new leader before the members did, so it had no peers to check, and got partitions.
- **Why the checks missed it.** It takes a takeover while a misconfigured worker waits, which none of 900 earlier seeds showed.
- **Fix.** Newcomers check again when a member arrives. Test: `a_newcomer_that_came_while_the_members_were_away_must_reach_them_too`.
## A swap for a replacement that was already trailing

- **Found by** review. `CREATE OR REPLACE` could drop a working view for a successor that had begun to trail.
- **Cause.** The swap looked only at the commit, which is some epochs old when it is published. So did the simulation's check.
- **Fix.** The swap also waits while the successor trails at present. Test: `a_replacement_that_starts_to_trail_…` in `scenarios/trailing.rs`.

## An index was failed for a query that it doesn't have

- **Found by** seed 1000259: a view's scan went back to its start, and a ready view became unreadable in the same commit.
- **Cause.** Both shared an index that was trailing. One of its catch-up steps met a stall of the processor, and the limit of 30 s for
  a single row failed it with "make the query cheaper". The readers of a failed index are rebuilt.
- **Fix.** A flow that only copies columns is not subject to that limit. The simulation now rejects any index that fails while its
  relation is sound, and any ready view that is rebuilt.
- **Missed because** the check of ready views had been given an excuse for exactly this, instead of asking why an index could fail.
## A call of `random()` had several values for one row

- **Symptom.** `CASE floor(random() * 3) WHEN 0 ... WHEN 1 ... WHEN 2 ... END` was NULL for 30% of the rows. `nullif`, `= ANY`, row comparisons,
  `avg`, `variance` and `GROUP BY floor(random() * 3)` were wrong in the same way, and `sum(random()) = sum(random())` was true.
- **Cause.** The binder copies operands, and merges equal ones. Both are sound only for deterministic expressions.
- **Why the checks missed it.** Both fuzzers compare answers with PostgreSQL's, so both leave volatile functions out.
- **Fix.** Each call has an id that its copies share, and is computed once as a column (`sql/scalar/volatile`, `sql/rel/volatile`). Patching each construct
  would have missed the next one. A volatile operand of `IN (subquery)` or below grouping sets is refused. Test: `cases/volatile.txt`, whose answers
  don't depend on the values drawn.
## A followed table ignored its collation's letter case, and its enums' labels

- **Found by** review. `upper('é')` of a column in `C.UTF-8` stayed `é`. `mood = 'typo'` matched nothing, where PostgreSQL raises `22P02`, and
  two different enums could be compared.
- **Cause.** Both were documented as limits, though a followed table must give PostgreSQL's answer or an error. The binder knew neither fact.
- **Why the checks missed it.** The fuzzer had no such collation, and ignored every query that PostgreSQL refused.
- **Fix.** The catalog has each followed table's labels and whether its collation is `C` ([upstream-schemas.md](upstream-schemas.md#letter-case-and-enum-labels)).
  Test: `test_case_in_c_utf8_…` in `test_cdc_schemas.py`.
## A one-off join of wide values passed `--memory`

- **Found by** review. Joining 2,000 rows to one of 300 KB took a worker of 512 MiB to 1,798 MiB.
- **Cause.** DataFusion bounds its batches in rows, and doesn't reserve memory for them.
- **Why the checks missed it.** The tests of wide rows joined only in views, and the hostile reads were large in one expression.
- **Fix.** [Gauges, and smaller batches](bounds.md#wide-values-in-one-off-reads). Tests: `test_a_read_…` in `test_wide_rows.py`.

## Nested `NOT IN` and `= ALL` copied their subqueries exponentially

- **Found by** the SQL fuzzer: seed 400272779 (`53200` in a read) and seed 540994522 (`54001` for a view).
- **Cause.** `x IN (subquery)` is two joins to the subquery (is there a match? is there a NULL?), and `= ALL` is three, combined by `OR`. If the subquery
  could fail, each join was guarded by the results of those before it, and a guard copies the plan beneath it. The read computed one window over 70,000 rows
  about 30 times, and the view had 6,493 operators.
- **A wrong guess.** We had blamed the read's 100M pairs. It has as many now, and takes 0.3 s.
- **Why the checks missed it.** Each level of nesting is right by itself, and no test bounded the size of a plan.
- **Fix.** Those joins are combined by an `OR` with no short circuit, so they share one guard: 6 windows. Test: `the_copies_of_a_subquery_that_can_fail_do_not_guard_each_other`.

## A guard was ignored for a subquery that reads only a query two levels out

- **Found by** the SQL fuzzer, in seed 349766291: `22012` for `o.d <> 0 AND (12 / o.d, ...) IN (subquery)` inside another subquery, in views and reads.
- **Cause.** A guard is applied through the domain of a correlated subquery, or as a gate on an uncorrelated one. This one was taken for correlated, but had no domain at that level.
- **Why the checks missed it.** It needs two levels of subqueries, and a guarded division of the outermost query's column.
- **Fix.** The gate applies to every part that reads no column of the guarding query. Test: the end of `cases/guards.txt`.
## Lookups that missed the disk cache could pass `--memory`

- **Found by** a run with a disk cache of half the state, which was killed for its memory. Forty joins that miss together took a worker of 256 MiB to 385.
- **Cause.** Each lookup bounded its own reads, and nothing bounded their sum. Also, a folder store reads each request on a thread of its own, and
  the allocator keeps what that thread allocated, once freed, for that thread: a hundred idle threads held 120 MiB.
- **Fix.** Reads and fetches reserve their bytes from one budget for each priority (`store/storage/budget.rs`), a fetch hands over only the blocks
  that were asked for, and the threads that wait for files are few. The budget alone gave 363 MiB; both give 256.
  Test: `test_many_lookups_may_miss_the_disk_cache_at_once`.
- **Missed because** the memory tests had one large reader at a time.

## `-(-2147483648)` overflowed

- **Found by** the function fuzzer, in seed 3023278892: one call in a million. PostgreSQL folds any number of signs into a literal, and so gets a `bigint`; we folded one.
- **Why the checks missed it.** It takes that one value, written bare, under a minus sign. Test: the end of `cases/numbers.txt`.
## A sweep that moved to another worker never ended

- **Found by** seeds 3001821, 3001844 and 3003841: a view was refused for not keeping up, though its input had long been idle.
- **Cause.** A step that takes too long starts a sweep of its partition, even if the changes were all in other partitions. After a move, the
  new owner had no backlog for that input, so it scheduled no catch-up, and a view with an open sweep can't join.
- **Fix.** An open sweep is due whether or not there are changes.
- **Missed because** it takes a move in the middle of a sweep, which random faults hit in one seed of fifty. Some are now aimed at that.

## A swap was decided while an epoch was running

- **Found by** review. The successor of `CREATE OR REPLACE` could begin to trail in that epoch, and still take the working view's place.
- **Fix.** The swap is decided between two epochs. The simulation checks each barrier for it, and `trailing_replacement_swapped_in` is planted.
- **Missed because** the check looked only at commits, and excused any trailing between two of them.

## A read of five rows got `53200`

- **Found by** the SQL fuzzer, on a query with `UNION ALL` and one 30 KB value.
- **Cause.** A read that meets wide values restarts with smaller batches, but only until it has returned a row. The union's other branch had returned one,
  so the join reserved room for 16 full batches of that value: 3.9 GB.
- **Why the checks missed it.** The test of that case accepts `53200`, as its result is large.
- **Fix.** A read holds back its first 64 KiB. Test: `test_a_small_result_is_not_refused_for_a_wide_value_that_comes_after_its_first_row`.

## Whether a query was too complex didn't follow from its size

- **Found by** the SQL fuzzer, in 3 of 20,000 views (seeds 349766392, 349766439, 349766461 at `961e5b8`): `54001` for a query that was accepted with larger inputs.
- **Cause.** A guard copied the outer query with *all* earlier subqueries, and gave up its precision once that had 500 operators. So a larger query could get a
  smaller plan, and with it errors for rows that no evaluation reaches. `VERIFY` also needs a few more operators than its query.
- **Why the checks missed it.** They allow a rare `54001`, and no test had a long chain of guards.
- **Fix.** A guard copies only the subqueries that it reads, to a depth of four whatever their sizes. A query leaves room for `VERIFY`.
  Test: `long_chains_of_guarded_subqueries_stay_within_the_limit_on_operators`.

## A view with `LIMIT 0` maintained its whole input

- **Found by** the SQL fuzzer, in seed 356216272: the view trailed for minutes behind a join of millions of rows, which PostgreSQL never ran.
- **Why the checks missed it.** The answer was right, and small inputs hide the cost.
- **Fix.** `LIMIT 0` drops an input that reads only plain tables. Test: the end of `cases/queries.txt`.

## A read got `22001` for a value that it never stored

- **Found by** the SQL fuzzer, in seed 356216386.
- **Cause.** `s IS NOT NULL` was carried across `s = u` with the type of `s`, `varchar(8)`. Pushed below a projection, that became a cast of `u`.
- **Why the checks missed it.** It needs a long text that is renamed in a subquery and joined to a `varchar(n)` with a test of its own.
- **Fix.** A carried test drops the length. Test: the end of `cases/guards.txt`.

## A view and its query ordered an `array_agg` differently

- **Found by** the SQL fuzzer, in seed 356216404: `VERIFY` reported a difference between two valid answers.
- **Cause.** An aggregate without `ORDER BY` keeps to the order of its subquery, across filters. In a view a comparison with `now()` is a join, which lost that order.
- **Why the checks missed it.** No generated subquery had an order of its own beneath `now()` until `HOP` came.
- **Fix.** The order passes through that join. Test: the end of `cases/ties.txt`.
## The readers of a truncated or replaced relation trailed without backlogs

- **Found by** `seamline chaos` (seed 2406649693), in the first run with a client that replaces a view under its reader. Every worker crashed, again at each recovery.
- **Cause.** Those readers trail from the epoch before, but only the relation that changed got a backlog at once. Their other inputs got one at the epoch's
  end. A shipment that began in that epoch found none, and changes to another input in that epoch were **lost to the view**.
- **Why the checks missed it.** No test had a shipment, or a write to a second input, in that very epoch: DDL usually has a barrier to itself.
- **Fix.** All backlogs begin with the trailing. Test: `test_a_join_misses_no_change_…` in `test_evolution.py`.

## Queries of a followed table that PostgreSQL refuses gave answers

- **Found by** the CDC fuzzer, once it compared errors too: 15 of 150 seeds. `json` could be grouped and sorted; a `point` could be, in an empty table;
  `varchar[]` could be compared with `text[]`; and two different types that we lack could be put in one `UNION`.
- **Why the checks missed it.** The fuzzer compared only queries that both sides answered.
- **Fix.** These are refused when the query is bound. Columns in `C`, `POSIX` and `C.UTF-8` can still be compared with each other, and the fuzzer excuses that.
## A cancel came too late for a view that nobody could read

- **Found by** seed 3023335: a cancel did nothing, and the commit that answered it had the view as failed, though no commit had ever had it ready.
- **Cause.** The leader judged the cancel by its own catalog, in which the view had become ready an epoch earlier.
- **Fix.** A view can be cancelled until the commit that makes it readable has begun. The first version of this dropped a ready index under its
  readers, which is what we take seed 3040155 to have met; now that only loses its name.
- **Missed because** it takes a cancel and then a stall, both between a view's last epoch and the next commit.

## `width_bucket` just below its range, and `nullif` of a `"char"`

- **Found by** the function fuzzer, in seeds 3701507000 and 1826432501.
- **Cause.** A numeric 1e-16383 below the lower bound gave a quotient that rounded to 0, and so the first bucket. `nullif("char", text)` compares texts, and so returns one.
- **Why the checks missed it.** Each needs a pair of rare arguments: about one call in a million. Test: the end of `cases/functions.txt`.
## A seed fed an index that had taken its arrangement's number

- **Found by** seed 216, as a panic. With as many columns on both sides, it would have been a wrong answer.
- **Cause.** A view's seeds are matched when it is created, but whether its filtered rows come from an index is decided when it starts. A filtered
  `DISTINCT` then built an index in the arrangement for which a donor's counts had been chosen.
- **Fix.** No seed is chosen for the arrangement of a filtered index candidate, nor for any later one.
- **Missed because** the two features were written side by side, and each passed the seeds alone.
## A window's catch-up took a worker 60% past `--memory`

- **Found by** `test_a_partition_of_a_window_that_outgrows_memory…`, in about one run of three: up to 408 MiB of 256.
- **Why the checks missed it.** The peak depends on how many inserts one step catches up, and was usually just under the test's bound.
- **Fix.** Work on a large change may hold four times that change, for its output, and a window spent that on copies of one partition. It now refuses a
  partition that a scan would refuse, and copies only the columns that its functions read. Six runs then peaked at 227 to 261 MiB.

## A view lost the test `x = x`

- **Found by** the SQL fuzzer, in seed 960049707: the view had groups whose `x` was NULL. The read was right.
- **Cause.** The join planner rebuilds equalities from their classes, and a class of one member gives none. Such a test had always been pushed to its table
  first, until grouping ahead of a join began to lift an input's filter back above its joins.
- **Why the checks missed it.** It needs a self-comparison in a join of three, beneath a group whose key determines one of them.
- **Fix.** `x = x` is an ordinary test, not a member of a class. Test: the end of `cases/guards.txt`.

## Two `array_agg`s without an order disagreed

- **Found by** the SQL fuzzer, in seed 10975942, over `HOP`. `unnest` does the same.
- **Cause.** Each aggregate got a column of its own for its subquery's order. So each had its own window, and broke ties in its own way.
- **Why the checks missed it.** Only the order of an `unnest` needs a new column, and none was generated beneath such aggregates.
- **Fix.** The aggregates of one `SELECT` share the order. Test: the end of `cases/ties.txt`.

## A `count(*)` without `GROUP BY` had no row

- **Found by** the SQL fuzzer, in seed 777067318: a view lacked the rows of its empty grouping sets.
- **Cause.** An input with at most one row is determined by any key, even by none. So the aggregate was moved below its join with such an input, and gained the
  join's column as a key. With no match there was then no group, where SQL has one.
- **Why the checks missed it.** It needs an equality join to a single row without a filter, and no match.
- **Fix.** An aggregate without keys stays above its joins. Test: the end of `cases/guards.txt`.

## A worker's first query of a table could get 53200

- **Found by** `test_what_sessions_keep_is_limited_and_given_back`, in one run of eight.
- **Why the checks missed it.** A plan's size is measured as what planning allocates and keeps, and the first plan also parsed `pg_catalog`: 0.8 MB. That matters only while cursors fill the pool.
- **Fix.** A worker parses it as it starts.

## A guarded division two subqueries deep raised 22012

- **Found by** the view fuzzer, in one seed of 200 (223861502).
- **Why the checks missed it.** It takes a join key in the inner subquery that reads only the outermost query, and can fail.
- **Fix.** A guard left all keys alone, so that they stay keys. It now covers the side of a key that reads only a query further out.

## Freed memory took a small worker a third past `--memory`

- **Found by** two tests of `test_memory.py`, in about one run of five on a crowded machine: up to 349 MiB of 256.
- **Why the checks missed it.** On a quiet machine the peaks are just under the tests' bound.
- **Fix.** The allocator keeps freed memory for a second, and collecting from another thread didn't get it back. Keeping it for 25 ms changed nothing; never keeping it
  gave 195 MiB, and made those tests a third slower. It is now not kept while the process is above its high-water mark. Sixteen runs side by side then peaked at 269 MiB.

## Open

- Simulation seed 2000045 saw a needless recovery at `00dbe26`. It passes at later commits, where it draws another history, and was never traced.

The other open bugs are in [the known issues](../docs/known-issues.md).
