# Recursive views

**Problem.** `WITH RECURSIVE` worked in reads and got `0A000` in a materialized view, which ruled out hierarchies and reachability. A view must stay exact when an edge
leaves a cycle, where counting derivations fails: the cycle's rows keep each other alive.

## Options

| design | exact under deletes | what it takes | |
| --- | --- | --- | --- |
| compute it again at each change | yes | nothing, but a change costs the whole view | no |
| delete and derive again (DRed) | yes | an operator that iterates, and reads its own output within an epoch. It overdeletes all that a cycle reaches | not built |
| one arrangement with the level as a column, and a loop in the flows (as in differential dataflow or DBSP) | yes | rounds that repeat, inputs that change within an epoch, and a backfill whose input is its own output. Each breaks an invariant of `runtime/round` or `backfill` | not built; the way to any depth |
| **unroll the levels onto the existing operators** | yes, as no flows form a cycle | enough levels | chosen |

Unrolling needs no new operator and no change to the backfill, so commits, recovery, budgets and shared indexes hold as they are. It is also just what PostgreSQL
computes, level by level, so a step may have `DISTINCT`, a window or a subquery.

## What it took

- **The plan has the step once** (`Plan::Recursion`, with its number of levels). Only the lowering repeats it. All levels share the other side of each join, and always scan their own rows and look that up.
- **`UNION`** needs "not in any earlier level". An arrangement of all rows so far for each level would store each row once for each later level. Instead a level's `Reduce` has the earlier levels' arrangements as further inputs.
  That stores nothing more, but a row costs a lookup in each earlier level.
- **Enough levels.** A fixed 128 would cost each view what the last rows below cost. So a view starts with 16, and is built again in a shadow with twice as many once three quarters are in use.
  Rows beyond the last level are an error, so the view is never silently short. `CREATE` and reads wait while that error is one that more levels will mend.
- **Weights wrap.** Under `UNION ALL`, a cycle that doubles its rows has weights of 0 from the 64th level on, and would seem to have converged. Each level's join keeps its check for overflow, which catches that.
  A step with a union or an unnest has [one of its own](bugs/recursion-weights-wrapped.md).
- **Wrong guess: the last level stops a view that doesn't converge.** With a path in its rows and a cycle that branches, two views of 60 edges had filled 4 GB after a minute, and were still growing. `runtime/runaway` now refuses it.
  A first rule looked at the size of one level, and hadn't fired at 2.2 GB with 256 MiB of memory: the levels of a trailing view seem to grow all at once. It goes by their sum.
- **Rounds.** An epoch ran all rounds of the deepest view as soon as any table that a view reads had changed. It now ends once no later round has work.
  A join or a `Reduce` whose first input is empty has none, and is skipped. Ending at the last level that has rows took a change to a chain of 50, with 128 levels and three workers,
  from 122–163 ms of processor time to 78–100 (`dev` build, six runs each in turn; 17 with no view).

## Figures

All are of the `dev` build (`opt-level = 1`), with two workers of two threads, on a machine with a load of 70 to 170, one run each. So processor times say more than wall times.
`tests/recursion_speed.py` gives them.

| 3M rows | levels | PostgreSQL 15, s | ready, s | its processor s | one changed row, ms | its processor ms |
| --- | --- | --- | --- | --- | --- | --- |
| tree, 7 deep | 16 | 5.5 | 0.7 | 2.0 | 17 | 24 |
| tree, 22 deep | 32 | 12.0 | 5.0 | 2.9 | 71 | 29 |
| forest, 60 deep | 128 | 20.6 | 19.4 | 10.2 | 170 | 111 |
| reachability among 1M nodes, with cycles | 32 | 51.5 | 5.6 | 5.0 | 39 | 46 |

A release build, before the rounds ended at the last level with rows, on a machine with a load of over 100, one run:

| 3M rows | PostgreSQL 15, s | ready, s | one changed row, ms | its processor ms |
| --- | --- | --- | --- | --- |
| tree, 7 deep | 3.9 | 1.5 | 17 | 13 |
| tree, 22 deep | 7.5 | 1.9 | 18 | 17 |
| forest, 60 deep | 16.1 | 5.0 | 58 | 75 |
| reachability | 32.4 | 3.1 | 41 | 46 |

The goals were three times PostgreSQL's time plus a second, which all meet, and 50 ms for a change. By processor time, that holds up to 32 levels, and **not for the forest**.

What levels cost by themselves shows on a chain of a few rows, in processor time. A statement takes 13 ms with no recursive view. Each pair is before and after the two changes to rounds;
the earlier end of rounds shows in the last column, and the skipping of empty levels in the one before.

| chain | levels | ready, s | a new edge, ms | a row of an unrelated table, ms |
| --- | --- | --- | --- | --- |
| 10, `UNION ALL` | 16 | 0.2 | 31, 34 | 19, 20 |
| 22, `UNION` | 32 | 1.2 | 75, 33 | 34, 13 |
| 45, `UNION ALL` | 64 | 1.7 | 85, 38 | 33, 11 |
| 45, `UNION` | 64 | 3.3 | 167, 70 | 51, 10 |
| 100, `UNION ALL` | 128 | 5.0 | 150, 92 | 56, 16 |
| 100, `UNION` | 128 | 13.9 | 377, 158 | 71, 20 |

## What stands in the way

- A level costs a round, a few flows and their small writes, however few its rows. That is what keeps deep views from 50 ms a change, and the limit at 128. Only a loop over one arrangement removes it.
- A view that is deep from the start is built at 16, 32, 64 and 128 levels in turn. Appending levels to a running backfill would save that.
- An epoch that changes the edges runs all of the view's rounds, and other views commit with it. That was not measured on real machines, where a round costs a round trip.
- **Catching up on a bulk change is slow.** Over 300,000 nodes, a view of reachability with 32 levels was built in 3 s. After two updates of a third of the nodes each, and a kill, a read waited 136 s for it, and was right
  (release build, three workers, a load of over 100). The likely cause is that each level looks up all changed edges, and then what the levels before it correct.
  Counting the waiting changes once for each level, so that the view starts again in a shadow, had not brought it back after 70 s, and was taken out.
- A view keeps its levels when its data becomes shallow again, also after a cycle that was a mistake, and when it is replaced.

## Not tested, and risks

- The simulation has no recursive view. `operators::recursions`, among the engine's tests, compares random ones with the model, and catches three planted mistakes. It builds no view again with more levels.
- Tried with no test: sinks and indexes while a view gets more levels, `TRUNCATE`, `now()` in a step, up to five workers, and kills, joins and restarts of all nodes in a rebuild.
- A read learns that a view lacks levels from `Snapshot::unreadable`, which waits a second for the store. If that is slower, the read gets `55S02` and doesn't wait.
- The levels' check for overflow lowers a join's limit from 2^48 rows by the number of levels, to 2^41 at the least.
- Under `UNION`, of equal values that look different (`1.0` and `1.00`) in one level, a view showed the least and a read the first, [until both took the least](bugs/recursive-union-showed-another-look.md).
- Hot keys are not salted in a step's joins.
