# Independent tests of format 31

Six testers, models that had written none of the code, tried each fix and each new mechanism on real processes, on a crowded machine. Three had the fixes of lost rows and leaks, for 10 to 25 minutes each. The others had a mechanism each, for about 30.
**No tester has seen the corrections that their finds led to.** Each correction has the tester's own test.

## Finds

Most were regressions that the fixes had brought.

| area | find | outcome |
| --- | --- | --- |
| [letters](bugs/letters-outside-ascii.md) | a join of own and followed text missed equal words; `COLLATE "C"` broke stored views and key lookups; long lists of words were too complex | fixed |
| | a column's own `COLLATE "C"` is ignored | fixed in format 32 |
| [barriers](security-barriers.md) | a reader's test no longer guarded a view's cast, and ran after its joins, 300 times slower; a view's own cast quoted hidden rows | fixed |
| | an equality that can fail is no key of a join within a plain view | stays, with an upgrade step |
| status | the search for a failing row ignored `statement_timeout` | fixed |
| retention | a session west of the named zone lost its new rows at once | refused |
| | after a start with all clocks a year behind, new rows expire early, as before | stays, under the requirement on clocks |
| Kafka | the upgrade withheld right arrays and intervals; other notations of paths gave NULL; `on_error = 'skip'` kept a reject for each message | fixed; since format 32 a stored alias such as `/a/b` gives an error where it was meant as a path |
| [sinks](sink-ownership.md) | any sink could empty the topic of a dropped one | fixed |
| files | plain files with UUIDs were taken for Iceberg's | fixed |
| [stored shipments](stored-shipments.md#what-a-tester-found) | a view never became ready behind a bucket with slow reads | fixed for that case |
| [compaction](rewritten-state.md) | wide rows that an update made narrow were kept: 38 MB for 2 | fixed: a retraction counts as at least an average row of the largest layer |
| [planner](early-work.md#what-they-cost) | early aggregates stored up to 75 times more; a dropped row could fail a view | fixed; four smaller costs stay |
| reads | [a limit came before a window](bugs/limit-taken-before-a-window.md), as in the last release | fixed |

No view lost or doubled a row: not in 13 runs with shipments under faults, nor in some 750 checks of truncated views through 330 faults, nor in 1,100 views of the new plans. No write skew was found in 38 statements in the middle of a serializable query.

## Changed tests

The testers read each test that a fix had replaced. Those that they judged weaker, and that still are:

- No test checks that a right Kafka column from before format 28 stays readable. All such columns now give `55000` until they are refreshed or accepted.
- An upgrade from the first release has a manual step if its table has rejects.
- Seed 5640141 of the simulation, which passed in the last release, is [expected to fail again](long-runs.md#seeds-that-stopped-failing), and one rare branch may now come from 700 seeds in place of 500.
- The bound on what a hot key's owner is sent in one round is [looser](stored-shipments.md#what-a-tester-found).

Others have been restored since: Debezium's common types under the default replica identity, a column's own `COLLATE "C"`, and three small checks of serializable queries.
One of those was a warning under `atomic_blocks = off`, which is gone; its successor checks what `ROLLBACK` says after a `FLUSH`.

Ten marked tests went with their known issues, as each breaks one of the [requirements](../docs/limits.md#requirements): two of restored topics, and one each of a damaged offset, slow clocks, a clone, an old copy beneath a mount,
a partition's row filter, another client's write to a sink's table, other rows under an old offset, and a resent time in another unit.

## A mistake in the builds

To save time, two checkouts got hard links to another's incremental caches. The compiler rewrites some of those files in place, so the checkouts overwrote each other's bitcode, and links failed. Third-party crates can be shared that way; incremental caches can't.
