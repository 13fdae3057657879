# A review of changed tests

Ending the known wrong answers changed many older tests, often from demanding rows to demanding an error. A model that had written none of those changes reviewed each test that was changed or deleted
between `c85acb54` and `f5b0a632`. No person has. A replacement had to be as strict, and one that expects an error had to name it and show that its remedy works.

**No limit, timing, workload or seed of a fault test was found eased. Seven groups of tests had become weaker, and are restored. One replacement couldn't pass in time, because of a bug.**

## Weaker, and restored

| tests | what was lost | now |
| --- | --- | --- |
| `test_decoding` | Six tests gained `on_error = 'skip'`, so none showed that its kind of reject blocks reads. | They demand `22000` by default, and then set the option. |
| `test_trailing` | A lookup in a costly trailing view expects `40001`, but didn't try the remedy. | It does, and a view that can't fail still gives the row. The error took 340 s, as the statement was planned again sixteen times; it takes 20. |
| `test_sinks` | Values that used to arrive were respelt or dropped, and only four were shown to arrive with `allow_conversion`. | Ten more hold the sink, and then arrive. |
| `scenarios/membership` | A loss was judged by the number of generations alone. A drain among four had only second homes that had said they were warm. | Shares are uneven for a minute and then even. A drain warms just what moves, and keeps its deadline if nobody answers. |
| `test_bindings` | Two refusals were dropped, and nothing took their place. | The block must read its new table. |
| `test_kafka_gaps` | After `history = 'partial'`, the row whose deletion was lost stayed. | `REFRESH TABLE` must remove it. For compaction that is untested, as neither broker compacts. |
| `test_debezium_events` | Base 64 under a schema that says `string`. | Rejected, and read once declared. |

## As strict, or changed with reason

- **A manifest's bound,** 150 bytes to 380. It has 310 to 312 for 2,000 to 200,000 rows, and 532 with even one row's block listed, so the bound still tells the two apart.
- **`CORRECTED_LISTINGS`** replaces one exact text by another. The old statement would create a view with one more column.
- **The drain's fallback** and its test are gone together: a drain now goes to the second homes at once.
- **Blocks, pipelines and `seamline chaos`** follow the new transactions. A `DELETE` of no rows that meets a new row now commits, as in PostgreSQL.
- **Removed marks of known issues.** Each test keeps its assertions, or demands a named error. One was deleted: an old copy beneath a mount, with every node's folder lost, which [nothing can tell](../docs/reference/storage.md#a-folder) from the store.
  A paused site and a delayed stream behave as before; their tests now demand the refusals that keep rows from being lost or served stale.
- **Stored defaults upstream, sinks' keys and mounts** demand the error, and follow its remedy.
- **The simulation** skips its comparison of catalogs only at an upgrade's first commit, which has a check of its own. Its new faults and writes are only in new seeds.

## Still weaker

Four seeds that were expected to fail [began to pass](long-runs.md) with their bugs unfixed, so their place among the regressions proves nothing about those. Two have stories that fail for the same reason.
The other two, a refused view and a trailing one behind a tiny cache, have no test. The 180 seeds from 5640000 on showed neither, which is far too few to say more.

## After `f5b0a632`

Another model, which had written none of them, reviewed the changes up to `80f4097c` in the tests of transactions, Kafka and followed tables, and the restorations above.

| tests | verdict |
| --- | --- |
| Six marks of known issues, removed | As strict. No assertion is gone. |
| `test_blocks`: two refusals, removed | Right, as those blocks now commit. But no test had a block create one table and insert into another. One is added. |
| A large string that had to get `54000`, deleted | Its replacement is stricter: it demands all rows, or after an error none. |
| `test_copies` waits until upstream has noticed a killed copy | This changes a fault test's timing, but the test was wrong. While a slot is held, `ADOPT SOURCES` is the right advice, and its other case demands just that. No assertion changed. That this caused its one failure is inferred, and was not reproduced. |
| `test_sinks`: columns may be blamed in any order | As strict. Each must still hold the sink, and no order is promised. |
| `test_decoding`, `test_trailing`, `test_kafka_gaps`, `test_documents`, `scenarios/membership`, `doors/copy` | Stricter. |
| The simulation's prepared writes | They change the workload of the seeds from 8,000,000 on, by adding to it. None of those had found a bug before, and no check is eased. |

## After `55a57b32`

A third model, which had written none of them, reviewed the changes up to `2954c567`, by reading. It planted no mistakes.

| tests | verdict |
| --- | --- |
| The simulation's causes of recoveries (`97b22a54`) | The checker was wrong: it dated a recovery by its entry, which a leader without the bucket can't mirror. The window is now wider by just that outage. A closed one never reopens, no cause is added, and the number of recoveries is bounded as before. As before, the window stays open once its recovery has shown. Seed 396, which called for this, now tells another story, so no named seed covers it. |
| `formats/24.txt`: `sql/Pick` became `core/Pick` | As strict. The variants have the same names, order and contents, and `docs/formats.md` prescribes this edit. |
| `test_formats`: two more roots | Stricter. |
| `test_subscribe`: retention is seen in objects, not in a manifest's size | As strict, and nearer the promise. A delta's size says nothing of retention. Each look adds 60 commits, so a history that stays can't pass. |
| `test_wide_rows`: a bounded frame | As strict. The frame still has every row, and the refusal is still demanded. |
| `test_crossings`: `on_error = 'skip'` | As strict. It keeps the table's views checked. |
| The simulation's audit | Stricter: all bases count as named, and horizons and second homes are checked. It finalizes pending totals with the engine's own code, but still compares them with the model. |
| The simulation's bucket deletes a batch in one request | No check is eased, but a batch is now deleted whole or not at all. S3 may delete some of its keys, which no seed now does. |
| `objects_taken_on_trust` | The same mistake. |
| New shapes in `tools/model` and `fuzz/queries.py`; zones from seed 6,000,000 | No check is eased, but every seed draws other plans. So the 37 seeds that once failed are now ordinary seeds, and prove nothing about their bugs. |
| `test_large_transactions`: two marks of known issues, removed | Stricter. |
| Call sites in the tests of the store, placement, credits and scenarios; `Pick` in the in-memory cluster | No assertion is gone. |

## After `dc78ed2b`

A fourth model, which had written none of them, reviewed the changes up to `a85a4f0c`, by reading. It ran no Rust test and planted no mistakes.

**One limit of a fault test had been eased, and three more tests had become weaker. All four are restored.**

| tests | verdict |
| --- | --- |
| `scenarios/shedding`: shed views return within 12 s, not 8 | Eased. It is 8 again. |
| `scenarios/governor` became `throttling` | The share's curve is gone with the share. That a full cluster stops new views was no longer asserted, and is again. |
| `scenarios/admission`: sampled maintenance gave way to trials | Gone with their mechanism, and no commit may now have more views readable than fit. No test had a full cluster refuse a view whose scan it stops; one does again. That takes up to ten minutes, not one, unless the view falls behind, and the next `CREATE` is no longer refused at once. |
| `test_debezium_arrays`: an update under `on_error = 'skip'` | Stricter, but it had lost its case with schemas. That is back. |
| `scenarios/shedding`: no attempt to return in half an hour | Gone, as attempts are now trials. Only the last commit is looked at, so a view that came and went meanwhile would pass. |
| Threads' priorities, the stand-in pool, a small share, the maintenance sampler | Gone with their mechanisms. The executor has its own tests. None now compares two equal views' progress. |
| `test_memory`: a long read's time by its threads' name | The same inequality. It no longer shows that those threads give way, which the executor's tests do. |
| `test_memory`, `test_row_sizes`, and the gluttonous write in `outside` | Right, as a plain `INSERT` or `COPY` now has no limit. They demand `54000` of the forms that have one. |
| `test_large_transactions`: a string beside a stream | The part that passes sleeps 0.3 s, not 0.5, but had been expected to fail. It also demands every batch. The rest is still a known issue. |
| `test_debezium_events`: `integer_arrays` | It demanded a wrong answer. A new test demands the error, and follows its remedy. |
| The simulation's audit of truncated arrangements | Right: it compares up to each key's first fence. Views' rows are still compared whole with the model. |
| Three seeds lose `should_panic`; new shapes in `tools/model`; deletions that fail partway | No check is eased, but seeds tell other stories, so those three prove little about their bugs. Scenarios of `control` cover each. The seeds from 6,500,000 are new, and skip the check of recoveries' causes. |
| Marks of known issues, removed; objects' names; `test_indexes`; lists of what isn't built; `live_changes_twice`; call sites | As strict. |
| `test_partial_failures`: the throttled worker is restarted in its place | As strict. A newcomer now fills its memory cache, so the old set-up caused no fault. |
| The executor's shares: the test's clock waits out a kept core | The same shares are demanded. |
| `a_segment_is_stored_as_it_always_was`: a new checksum | **Weaker.** Its distinct strings are now packed plainly, so only the sample stores pin the dictionary encoding. No stored byte has changed its meaning. |

## Put back after `586a21a3`

| tests | now |
| --- | --- |
| `test_protection`: cores | It has its cross join again, with 20 hashes, as a known issue. |
| `test_freshness`: a newcomer on a narrow path | That it joins and stays is demanded again. Only lateness is excused. |
| `test_truncation`: all views come to keep all rows | Demanded again, after further deletions. The top N never does, which is a known issue. |
| `test_hostile_clients`: 900 idle sessions | The worker turns the 943rd away, holding 44 MiB. In the place of the count, it must be within its 64 MiB, with no tolerance. |
| `test_cdc_publications` | The publication's tables are compared again, as well as its own rows. |
| `test_identity`: an old copy beneath a mount | Back as a known issue, and it needs no right to mount. |
| `scenarios/shedding` | It looks after each epoch or so of the half hour, so a view that flaps fails it. |

Still weaker: no test compares two equal views' progress; the seeds from 6,500,000 skip the check of recoveries' causes; and the 37 seeds that once failed prove nothing about their bugs.

## From `c3fd426b` to `dfd7ec73`

A model that had written none of these changes reviewed them, by reading. All others are as strict, and each mark that went left its assertion and its limit.

| tests | verdict |
| --- | --- |
| `scenarios/membership`: a leader that can't write to the log | **Weaker,** with the product. It now needs a failed or overdue request to give way in 5 s. Without one, it has 23 s. |
| `test_registry`: a known schema while the registry is down | **Deleted,** as such a table is now `down`. |
| `test_avro`: a table waits for its registry | It first waits until the table is `running`. The same assertions. |
| `scenarios/failures`: a `DROP` without room | **Narrower,** with the product: the store's error must name a full disk. |
| `scenarios/admission`: a view that takes the store's room | Its view now grows as the room shrinks. The same verdict is demanded. |
| `test_debezium`: an array of bits | It was removed as fixed, which it is only with schemas. Put back without them, as a known issue. |
| `test_sinks`: a parent's key under a cascade | It has lost its mark, but lets the sink be `down` for a moment. |
| `test_tutorial`: the README's length | The known issues no longer count, but each line has a limit. |

## Release 0.33.0

| test | change |
| --- | --- |
| The simulation's count of rows scanned | Seed 3900017 counted 1,320 rows of a table of 60. Its view had started on a shared index that copies a hot key's rows, and counted those, as documented. The audit now also accepts exactly that index's stored rows, for a view that reads it. |
| The seeds must reach `SlowWorkerLeftOut` | That happened only by chance in seeds 6500000 to 6500019: nine times, then once, then never, as the rule for slow uploads came to act first. Seeds 6200000 to 6200009 now aim at it, and reach it 20 times. A first try made all uploads slow, and one worker's 2.4 times as slow: the rule excuses that worker, though views were 17 s stale. |
| The harness starts a revived node in a session of its own | Linux shares processors among sessions. A revived node had to share with all tests and compilers, and its peers under `up` didn't, so it really was starved, and was rightly kept out. That failed `test_a_worker_that_is_cut_off_from_the_store_is_left_out_until_it_has_it_again` in 4 of 28 runs on a crowded machine. No limit or assertion changed. |
| The seeds must reach `GroupRanOut` | It happens in one or two plain seeds in a thousand, and no longer in 0 to 499. It now counts in seeds 1000000 to 1000199 too, where it happens five times, as `RowChunked` already did. |

A model that had written none of these four changes reviewed them, by reading.

| test | verdict |
| --- | --- |
| The count of rows scanned | Right, and slightly wider. It accepts one more exact number, which the reference documents. It doesn't check that the view really started on that index. |
| `SlowWorkerLeftOut` | As strict as before: the rule must act in some seed. The new scenario doesn't demand that its own straggler goes. All of 80 fresh seeds of it passed. |
| A session for a revived node | As strict. The node now gets the same treatment as its peers. |
| `GroupRanOut` | As strict in substance: the branch must still be taken under the same audit, in 700 seeds and not 500. |

One test was weakened afterwards, and nobody has reviewed that. `test_a_flood_whose_rows_become_dearer_leaves_unrelated_views_fresh` failed once, with 5.05 s, and then gave 2.6 to 4.2 s in sixteen runs. One epoch is always filled before the new cost is known,
so the margin depends on the machine, and only another way of ending epochs would cure that. It is now a known issue: the 5 s are its excused assertion, and over 10 s still fails.

So was `test_a_cancel_request_may_reach_any_worker_but_needs_the_secret`, also unreviewed. It hung in a full run, and on a quiet machine a first cancel request was often lost. That no request is lost is now its excused assertion, and a known issue. A second request must still stop the statement.

## Between 0.33.0 and 0.34.0

Four testers, all models, reviewed the tests that others had changed. No person has. They read the changes, and ran few of them.

| tests | verdict | now |
| --- | --- | --- |
| `store/tests/wal.rs`, `test_recursion`, `test_security_barriers`, `test_iceberg_tables`, `narrow_links`, `budget`, `meanings/calls.txt` | The old ones pinned a bug or followed moved code. As strict. | Kept. |
| `test_sessions`, `test_serializable_creations` | Stricter, as their marks are gone. One commit had dropped a test of a cancel request that still fails. | That test is back, and marked. |
| `cluster/freshness.rs` | **Loosened,** from one peak under 3.3 s to a mean of eight. | Restored, and passes. It failed for two of eight other draws, which we didn't try on 0.33.0. |
| `test_iceberg_sinks` | Weaker: it no longer bounded `replace` snapshots. | Restored. |
| `scenarios/gate.rs` | It pinned a veto that was the bug, but had also lost its narrow link. | The link is back, and is out within 12 s as before. It no longer has to be kept for 9 s, as it has stopped commits by then. |
| `scenarios/membership.rs` | It no longer showed a drain's deadline. | A test in `cluster/deadlines.rs` does. |
| `scenarios/overload.rs` | Two sound tests went with the rule that held second homes back. | **Nothing shows that their fetches don't slow a recovery.** |
| `hedge/tests.rs` | One claims less: a slow request is kept only if samples are as slow. | A test on real processes covers the gap that the tester found. |
| `audit/suspects.rs` | Looser, as a worker that stops all commits may now go beyond the third. | It also demands that the leader has named that worker, and takes its word. |
| `audit/commits.rs` | Rightly excuses a new view that starts again with another plan, after seed 1000159 failed. It excuses any new plan. | Kept. |
| `causes.rs` | Its bound was too low for a return that a failover interrupts, as seed 2000033 showed. The first excuse had no bound. | One for each stranded worker. |
| The simulation's faults of reads | They check rows, but can't see a needless rebuild. The one certain fault is always a flipped bit. | Kept. |
| `test_documents`, `test_tutorial` | **Looser, and the old ones were not wrong.** The README now names all open bugs, not five, and may have 2,000 words for 1,200. | Kept. Nothing compares its lines with the known issues. |
| `test_an_owners_limit_holds_however_the_rows_arrive` | New, and marked for both paths, so it guards nothing. | Open. |

Nobody has reviewed three later changes. Three tests wait on `pg_publication_rel`, as PostgreSQL's `pg_publication_tables` fails if a publication is dropped while it is read. `a_bad_minute_of_the_bucket_...` draws its faults by node, name and attempt, at the same rates. The harness makes a new producer after it has lowered a mock broker's versions.
