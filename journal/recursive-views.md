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
- **Wrong guess: the last level stops a view that doesn't converge.** With a path in its rows and a cycle that branches, 60 edges had filled 4 GB after a minute, and were nowhere near the 16th level's end. `runtime/runaway` now refuses it.
  A first rule looked at the size of one level, and hadn't fired at 2.2 GB with 256 MiB of memory: the levels of a trailing view seem to grow all at once. It goes by their sum.
- **Rounds.** An epoch ran all rounds of the deepest view as soon as any table that a view reads had changed. It now ends once no later round reads anything that has changed.
  A join or a `Reduce` whose first input is empty is skipped.

## Figures

FIGURES

## What stands in the way

- A level costs a round, a few flows and their small writes, however few its rows. That is what keeps deep views from 50 ms a change, and the limit at 128. Only a loop over one arrangement removes it.
- A view that is deep from the start is built at 16, 32, 64 and 128 levels in turn. Appending levels to a running backfill would save that.
- An epoch that changes the edges runs all of the view's rounds, and other views commit with it. That was not measured on real machines, where a round costs a round trip.
- A view keeps its levels when its data becomes shallow again, also after a cycle that was a mistake.

## Not tested, and risks

- The simulation has no recursive view and no planted mistake for one, as its model has no recursion. The two changes to `runtime/round` affect all views.
- Subscribers and sinks of a view while it gets more levels; `now()` in a step; more than three workers.
- A step that multiplies its rows by `unnest` alone, without a join, stores no level. `runaway` doesn't see it, and it trails for as long as the budgets let it.
- Under `UNION`, of equal values that look different (`1.0` and `1.00`) in one level, a view shows the least and a read the first. `VERIFY` can report that.
- Hot keys are not salted in a step's joins.
