# Work that escapes an epoch's budget

**The problem.** The [budget](trailing.md) stops a view's flows. Yet one statement or one refill still held all commits, and some stopped views never came back.

Figures are from single runs of release builds on four cores of their own. The machine's other cores were full of compilers, and its disk was shared.

## Where the time went

| work | why it escaped | now |
| --- | --- | --- |
| One `INSERT` of 40M integers | Writes can't be stopped, and were bounded only in bytes. | [It is a load](bugs/large-insert-in-one-epoch.md). Other views were 4.6 s stale, and are 1.1 to 1.2 s in four runs. A fifth reached 5.0 s with no epoch over 0.6 s, and is unexplained. The statement took 6.6 s, and takes 6.7 to 14.7. |
| A view that trails for its plan | It was stopped, but only finished rescans counted toward a rebuild. | [All rent counts](bugs/trailing-view-kept-its-outgrown-plan.md). |
| Twelve truncated `min`s over a queue: 6M rows, 30,000 updates a second, two threads | [Their shadows waited](bugs/shadow-waited-behind-its-own-view.md). | Views trailed from 7 to 26 s, and five were still truncated after 46 s. Now they trail from 7 to 20 s, and none is truncated after 23. An unrelated view reached 5.0 s both times. |
| A refill of 12M rows on one thread | Merging a flow's output is charged to nobody. | Open. The epoch takes 3.0 to 4.1 s, on a budget of 1.5. |

## What lost

**Charging merges to the budget.** We cut them into parts of half a million rows, and stopped the view between two. In that refill, an unrelated view was then 2.4 s stale, in place of 3.5 to 4.7.
But the view itself took **10.0 s,** in place of the same 3.5 to 4.7: its work was thrown away, and then done both by its catching up and by its shadow. So it broke the promise where that had held, and we took it out.
A refill that stops at a second fence would be bounded. But which rows a truncator drops can't be repeated, so they couldn't be retracted when the group recovers.

**Holding a trailing view for its outgrown shadow.** Not built. A view that trails for half a second after a bulk change would wait for a whole backfill. Equal time costs at most twice the better way.

**Never making an outgrown view's shadow wait for room.** Not built. Some joins are outgrown only by estimate, and their dearer plan would have views shed on a cluster that was keeping the promise.

## What is still open

- **Rows that a load or a string replaces** are removed within one epoch. Computing that beforehand needs a correction for all writes in between, and for the digests that detect conflicts. Not tried.
- **A costly `UPDATE`** is limited in units of work, about 2 s here, so a slow machine takes longer. A limit by the clock would refuse on one machine what another accepts. Its test passed here.
- **A comparison with a small group's average** keeps its plan. Always keeping the rows in order would mend new views only, and store the rows twice. Planning again needs the query bound again, which a shadow can't do. Not tried.
- **A window over one large key** took 26 s to catch up on 40% of its rows, and 10 s to build, in a debug build. One thread scans all of the key twice, and ships 700 MB that mostly cancels.
- **A flood takes cores beyond `--threads`:** 1.3 to 1.5 in a debug build. A profile has epochs' sorts and flushes' packing at the top. Neither has checkpoints, and the executor starts another turn beside one that has lasted 50 ms.
- **Fused flows** have a second for each task, and no limit for all together. That is from reading.
