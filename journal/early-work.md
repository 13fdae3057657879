# Doing work before a join, and only once

**The problem.** Views that nobody had tuned for stored far more than they needed. Most causes had one root: an expression that can fail must not meet a row that
a join would drop, so it was computed after the join, and the join stored every row. The list of what can't fail had a dozen entries, and lacked even `at::date`.

## What each rule gains

`peers/run planner --rows 8000000` has a view for each rule, on 2 workers of 2 threads without live load. "Before" is `7216076e`, and "after" `a606d98d`, as release builds, three times in turn on a 32-core EPYC.
All views were exact. Five other benchmarks shared the disk, which made the seconds until ready vary tenfold, so they are left out.

| rule | view | MiB of state, before | after | core-seconds of backfill, before | after |
| --- | --- | --: | --: | --: | --: |
| more expressions are known not to fail (`scalar/failure`) | `week_before_join` | 66 | 0.3 | 2.3, 1.2, 1.5 | 0.59, 0.66, 0.44 |
| a key that can fail is computed early (`rel/early_values`) | `month_before_join` | 66 | 0.1 | 2.0, 1.5, 1.7 | 0.74, 0.94, 0.68 |
| so is an operand | `product_before_join` | 31 | 0.03 | 1.3, 1.5, 1.0 | 0.26, 0.31, 0.32 |
| sinks share what can fail (`dataflow/output`) | `filter_once` | 0.15 | 0.15 | 10.3, 11.6, 8.4 | 3.5, 3.4, 2.8 |
| extremes are taken by join key (`rel/joins/partial_aggregates`) | `extremes_before_join` | 64 | 4.1 | 3.8, 7.6, 3.5 | 0.35, 0.46, 0.39 |
| members of a `jsonb` are taken early (`rel/extract_early`) | `members_before_join` | 778 | 51 | 5.0, 4.7, 3.4 | 2.0, 1.8, 1.5 |

## What they cost

Those views were written for the rules. A tester compared some 1,100 others with PostgreSQL, and found no wrong row in a view, but these losses (debug builds, one run each):

| case | before | with the rules | now |
| --- | --- | --- | --- |
| early sums where a join key has about one row | 9 MiB | 118, and three times the processor time | only where the sample has 8 rows for each partial group |
| early extremes with 20 rows for each join key, and few final groups | 0.85 MiB | 65 | only from 128 rows, unless the final groups are about as many |
| `lpad('x', n)` of 30 MB, in a row that the join drops | no effect | the view failed | a value that may grow is not computed early |
| `GROUP BY md5(t)` over a join, with groups of one row | 10 MiB | 49 | unchanged |
| members of a document that contain each other | 96 MiB | 180 | unchanged |
| deleting the top 3% of 8M rows under four views of extremes over a join | 0.5 s | 3.6 | unchanged |
| a million unmatched rows on which an early value fails | 0.42 s | 1.7 | unchanged |

## A month can fail

The plan was to call `date_trunc('month', at)` infallible. It isn't: time begins on 24 November 4714 BC, and PostgreSQL too fails on that month. That day is a Monday, so weeks are safe.
In a zone other than UTC, every function of an instant fails at one end or the other.

| option | |
| --- | --- |
| call it infallible all the same | Not built. A row without a match would fail the view, and a plain view's reader could probe hidden rows. |
| clamp the result | Not built. It differs from PostgreSQL, and every view with a `date_trunc` would be built again. |
| sum by day first | Not built. It keeps 30 times the groups, and serves one function in one zone. |
| **NULL in place of an error, and keep the operands of just the rows that failed** | Built. It serves any expression, in any zone. After the join, those rows are evaluated again. |

Finding the rows of a batch that fail takes about two calls for each, so the rule is skipped if a sampled row fails.

**Two mistakes, found by reading.** The first version ran before columns were pruned, and so checked sums that nothing read. And the rewritten key no longer matches a [donor's](seeds.md),
so a sum by month could not have started from one by day. It is now left as written if such a view is there.

## Infallible is not cheap

The evaluator ran a branch that can't fail on all rows, to save filtering them. With JSON access on the list, `kind = 'x' AND payload ->> 'a' = 'b'` would have looked into every document.
So each infallible call also has a cost, and only the cheap ones run on all rows. The rewrite of as-of joins took "a cast that can't fail" for "a cast that keeps values apart", which `at::date` does not; it now asks for that.

The limits on the size of a value (64 MiB) and of a batch are left aside, as they were for `lower` and `CASE`. `upper` of over 42 MiB of letters that grow can pass the first.

## Sharing what can fail

Each sink counts its own errors, so that their weights don't depend on which sinks share a flow. That was done by evaluating for each. Now the errors of one evaluation are multiplied by the number of sinks.
The stored weights are the same, so existing views gain too.

## Not done

- **Truncating the minimum of a time.** [Queues and retention](truncation.md) delete just those winners, and nothing tells the planner whether a client will. The view would then trail while it is built again.
- **Winners of small groups.** A group of five rows has no rows to spare for a reserve. It would have to read them again from a table that is partitioned by the group's key.
- **Fetching a dimension's text last where nothing is grouped.** That costs a further stage, and pays only if a later test drops most rows. The selectivity of a test between two tables is a fixed guess.
- The cost of a join order still counts the groups of `date_trunc('month', at)` by `at`, and doesn't expect operands that can fail to be summed early.
