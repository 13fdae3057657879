# Admission at the edges

**Problem.** [One rule for overload](overload.md) and [admission without a trial](less-waiting.md) each passed their own tests. Together they failed three timed tests of the release before, and a fourth now and then.
A run on 24 machines then showed that one slow epoch could starve all streams. Figures are of release builds, on four cores of a busy host.

## A small view beside a hot key

A join's hot key filled the epochs with one task, on one of four threads. A view of another table that needed 0.7 ms of each 2 s was never let in, as its room was 2% of the idle time, and none was idle.

| option | |
| --- | --- |
| 2% of the idle *cores* | Not built. Where epochs wait for the store, any number of such views would get in. |
| **An overdraft:** views past the reserve share 2% of the time, and each may take a quarter of what is left | Built. It is renewed once there is a reserve again. |

Two more things held such a view up.

- **A full cluster stopped all backfills,** although three cores were idle. Backfills now go on if the epoch's longest task was over half of it, and the cores and the memory aren't spent.
  The epoch's processor time alone can't show that: sixteen threads that wait for a disk also use about one core.
- **Each of its barriers waited for a data epoch.** It took 6.3 s to reach its first trial. After a view has moved on, the next data epoch now leaves a pause of a sixteenth of the last one's length.
  The same view was then ready 12 ms after the epoch that it had to wait for.

## A stream that has never fitted

Until a load ends, nothing that the leader sees tells it from an endless one. A view that is created 32 s into a bulk load of 52 s must wait, and one beside a stream of 150% should be refused within 30 s.

| option | |
| --- | --- |
| Wait 25 s, and not 50 | Not built. It refuses more views during every bulk load. |
| Estimate the stream's rate from its first batches, as the release before did | Not brought back. Only a yes or a no is needed. |
| **A producer that sent for half a second before it was first held back is a stream** | Built. A bulk load fills two quotas at once. Beside such a stream a view has 15 s, once the overload has lasted for 25. |

A bulk load whose client offers under four times the cluster's capacity looks like a stream. That is why the view has 15 s, where it has 5 beside a steady rate that no longer fits.
A view that was created 30 s into a load at twice the capacity was refused at 46 s, and the load ended at 59 s.

The simulation then had a view refused for an outage of the store, which had held the streams back for 30 s. The leader knew of an outage only from the second commit after it.
So no view is refused for overload while a commit is stuck, nor between an unusually late commit and the next.
One gap is left, which a scenario showed: a full epoch that ends after the stuck commits are published, and before the first commit after them, can still have a view refused.

## An owner's limit

Views with a limit of 0.14 cores had taken 0.20 over 30 s. The code had three ways to exceed it, which were mended together and not measured apart.

- Each time that views were taken out, those that stayed had a whole burst again. They now have none until they have saved for it.
- Catching up had a burst of its own. It now has one period's worth.
- A step was counted only at its end, so the next steps began before the leader had heard of it. It is now paid in advance.

## Views whose builds show too little

Forty views with `WHERE n >` the table's present maximum were created at once, each with a true cost of about 14%. No stored row passed, so each build showed 9%, and eight entered without a trial.
The next data epoch was an early trial, with 0.4 s of changes, but its load was reckoned over its slot of 1.9 s. So six more passed, and epochs ran back to back. Views were 4.5 and 5.0 s stale in two runs.

- A build whose filter has passed no row on any worker shows nothing, and the view has a trial.
- Until it is measured, a view keeps from later ones up to ten times what its build shows: as much as its budget would let it take.
- In a trial, such views are measured over the trial's period, and the load doesn't fall for the trial's haste.

Staleness was then 3.0 and 3.3 s in the first twelve seconds, and 4.1 s in a run of a minute. In that run a later trial let in one view too many, for a load of 0.87.

## A margin for costly views

That test still failed in one of seven runs. We blamed flushes and merges, but these views have next to no state. Traces of four runs showed two other causes. A view took about 0.1, and eight or nine entered, for loads up to 0.95.

- **The shortest trials are too rough.** One of 0.2 s has two or three batches. Nine views entered in three such trials within two seconds, before any regular epoch had run.
- **A view that doesn't fit is tried for 50 s, and enters at the quickest moment.** The same eight views took from 1.32 to 1.80 s of each 2 s. In two runs the ninth entered after 36 s.

| option | |
| --- | --- |
| A limit of 0.7 for all views | Not built. It would also refuse cheap views, which overshoot by little. |
| Judge by the highest load of the last minute | Not built. After any overload or failover, ordinary views would wait for that minute. |
| The next rule, with a margin of up to 0.1 or 0.08 | Dropped. On the virtual clock, a view of 0.2 beside a load of 0.5 was late or kept out. |
| **A view must leave as much room as it takes, up to 0.05.** A short trial's cost counts up to one and a half times | Built. Cheap views still enter up to 0.8, and a single view of over 0.75 is refused. |

With a margin of up to 0.1, the load late in the minute was 0.75 to 0.79 on average, where it had been 0.82 to 0.90 (four runs each, two at a time on four cores of a busy host). Seven or eight views entered.
The longest of those epochs took 1.9 s, and 2.2 before. The two rules were not measured apart. With the margin of 0.05, two runs of a debug build, whose views are twice as costly, had loads of 0.75 and 0.77.

## One cold epoch on 24 machines

After a worker was lost, its successor's first epoch took 4.4 s. At 3 s the epoch counted as late, and the last 37 of 900 views were stopped, as each took twice its usual time there.
That backpressured their tables to about 1,000 rows an epoch on each worker, where 26,000 arrived each second, for 8 s.

- In a generation's first data epochs, no view is stopped for taking twice its usual time. The limits on processor time still hold.
- Under a tenth of a table's readers don't backpressure it, unless a write was large. Catching up gets about that share of a full worker anyway.

Only unit tests show these two. The run has not been repeated.

## A queue that the cluster could not see

After each fault in that run, the backlog drained at 1.1 times the rate of arrival, and no worker reported one. We first blamed the credits. But once the load had ended, one worker was left with input, and it took
130,000 rows a second in regular epochs of 0.2 s, on 0.3 cores. A producer that waits for credit calls for an early epoch, and none did.

A gateway hands its home the batches that have arrived as one group, and waits for their admission. A batch counted as arrived only if it lay within one HTTP/2 frame, of 16 KiB. So each larger one made a round trip of its own.
With 15 ms on the answers between two workers, a stream of 48 kB batches got 50 a second, where the benchmark's need 40. The gateway now joins the frames that have arrived, for batches of up to 256 KiB. That stream then got 168 a second, and 174 when it entered at its home (one run each, on a busy host).

Groups cost memory. With 150 held-back streams of 100 kB batches, a worker of 256 MiB peaked at 158 MiB, and at 135 before. With 500 it peaked at 335 and 306, and many streams were cut off either way.

## Two checks

- **After a minute at 150%** of one thread's capacity, ten views were 19 and 20 s stale in two runs, and at 70% all were fresh again 81 and 100 s later. None trailed.
- **A coordinator's memory under 900 views** rose from 102 to 300 MB in ten minutes, and stayed at about that for the next eight. What it keeps for that time was not traced.

## What is still wrong

- **A load is reckoned over its slot.** A regular epoch that comes sooner than its length would have it come understates the load, by a tenth in the run above.
- **A view still waits for the epoch that is running.** One barrier is in flight at a time. On one thread, a view with 8 ms of work took 0.03 to 0.6 s at a load of 0.3 or 0.6.
  One with 0.4 s of work took 0.5 to 0.7 s at 0.3, and 1.5 to 2.2 s at 0.6, where the spare time alone would make it 1 s. Shorter epochs would cure the first, at the price of their fixed cost.
- **The load leaves out flushes and merges.** Under 900 views they took 26 to 38% as much processor time as the epochs. Only the guard on the wall clock sees them, once they delay epochs.
  Counting them would refuse views from about 60% of today's load on, and that has not been tried under a heavy load.
- **A filter that passes a few stored rows and all later ones** still hides one view's cost, and so does one that begins some seconds later. That view then trails.
- **A stream that has outgrown its steady rate** looks like a bulk load through the same producer, so a new view has its usual 50 s. It also had that beside a second stream that began on a
  table whose views took half of the time already, as that was held back within its first half second.
- **One worker's producers can lag alone.** On the 24 machines, views stayed 25 to 45 s stale for another 80 s. The likely cause is [mended](#a-queue-that-the-cluster-could-not-see), but the run has not been repeated.
  The leader's estimate of a backlog still starts afresh in each generation, and sees no queue that forms before a stream's home.
