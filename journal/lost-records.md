# What becomes of views whose stored state can't be read

A recovery that couldn't read a record of the [write-ahead log](write-ahead-log.md) went on with a stand-in for it, and a failed epoch named one view. The first gave [wrong rows](bugs/unread-record-passed-for-empty.md),
and the second [a recovery for each view](bugs/recovery-for-each-damaged-view.md). The options were weighed by reading. Only the chosen ones were built.

## A record that can't be read

| option | |
| --- | --- |
| Give the stand-in an unbounded highest key. | One line, and it ends the wrong answer that was seen. But the stand-in still has another run's size, sums and layout, `ALTER TABLE` still stores it, and each later user of a run's figures has to know of it. |
| Wait for the record. | All commits stop for data that can be computed again. |
| Make `State::trace` fallible. | It has some sixty callers, most of which only want a size. |
| **Run no epoch until the record's views have lost their state.** | Chosen. No run is false, so no user of runs has a special case. It deletes the stand-in, and the retries at each fold. |

The worker fails its first epoch, and names all those views. The leader queues them in the next generation's first barrier, and the worker checks that it has. That check stops at a swap or a published index, which could hand
a blank arrangement to a relation that isn't queued.

The price is a rebuild after a failure that would have passed. A verdict of damage takes six equal wrong checksums, a missing object in a store that has its label, or five seconds in which the store serves other objects. An outage is still waited out.

**A first version read the record again in the second generation.** With a dead worker's record hanging under both its names, commits stopped for 21.4 s: twice 5 s for the object and 5 s for its replica. The leader now tells the
workers which views it will drop, and they leave out their state. With the object alone hanging, commits stopped for 6.4 s. Both are single runs of a debug build with three workers, on a crowded machine.

## A run that can't be read

| option | recoveries |
| --- | --- |
| Name the object in the failed epoch, and queue its views. | One for each object. A damaged table costs one for each view that looks it up at another time. |
| The same, but finish the round first, to collect all failures. | One for each round, and for each epoch that meets another object. |
| **Stop the view as for any other error, so that it trails.** | None. Chosen: all workers already agree on stopped views within the epoch. |

That leaves the views whose upkeep reads nothing. The bucket remembers the objects in which reads have met damage, and a task reads each once and checks all views' segments in it. So one flipped bit rebuilds one view, and a lost object all of its own.
Reading each segment by itself would take six requests for each damaged one. The worker holds back a backfill's error until the task has ended, so that the leader sees both together: a new view that was scanning a damaged one then waits for it, and isn't refused.

A first version held back all errors, and never waited for the task. A write was then acknowledged while its damaged views were still shown as `ready`, which an existing test caught. The epoch now waits for up to a second.
That write's own commit still has those views trailing, so the status shows a trailing view as the leader has it, once that is building it again.

Damage that only a query or a compaction has met starts no rebuild. Nothing is held up by it, the object may be put back, and a rebuild costs subscribers their place. Those views are [listed](bugs/damaged-views-shown-healthy.md) instead.

## In the simulation

The seeds from 9,000,000 end with three recoveries. The first can't read the records that have all rows of a new, sparse view, which clients then copy. Each of the others can't read some records, runs of views or tables, backlogs, manifests, or catalogs and earlier commits: they are flipped, missing, refused or hanging, with or without their replicas.
Clients create, share, roll up and drop views meanwhile. Rows are checked at every commit as ever. What is excused, once a read has been failed, is an error of damage, a view that trails, and a view that loses its state.
After the fault, every view must come back, and every relation be read.

With the stand-in planted again, 16 of 30 seeds of a first version failed, but all because the check of a backfill's invariant couldn't read the stand-in. With that check told to skip what it can't read, no seed reported a failure:
the random views are dense, and always had an older run that led the scan to the damage. So the sparse view was added. With the same check skipped, 7 of 12 seeds then committed a view that lacked rows.
