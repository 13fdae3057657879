# A budget inside the barrier, or a lane of its own

## The problem

Admission as it is told here has since given way to [trailing](trailing.md).

Slowing a scan does nothing about *upkeep*, what the live changes cost an unfinished view. That ran inside the epochs,
under a budget that only stopped the outrageous. At a high load the governor held the scans back entirely, and staleness
still rose with the share of the view that was covered: to 6.6 s at 70% of the load, and to 24 s at 90%.

## The two designs

| | a budget inside the barrier (`216aac3`) | a lane of its own (`14122fa`, chosen) |
| --- | --- | --- |
| upkeep runs | in each epoch, at full priority | in the background, when there is time |
| too much of it | all workers cut the view off in one round, and it loses its progress | the view trails, and catches up later |
| extra state | none | the changes that it has yet to see, in each commit |
| eight views, 100M rows, `--workers 2`: seconds in all | 9.83, 9.32, 8.78 | 10.23, 8.50, 9.35 |
| two heavy views at 1.15M changes a second, near capacity: most staleness, s | 3.9; 30.1; 20.5 and refused | 3.5, 4.9, 4.8; each refused |
| `lane_market` at 70% of a ten-second burst: most staleness, s | 6.61, and rising once it was ready | 3.9; refused |

Each pair ran alternately on one machine, but for the last row. The lane costs nothing at an ordinary load, and at a high
one it refuses a view where the budget let it fill the cluster. With it, the budget, the cut-offs that rode the
exchange, the amending of a commit in flight and the patches to read-aheads all went.

## How the lane came to be small

**Each partition has its own epoch, and nothing aligns them.** The starting design gave a lane barriers of its own, and
a checkpoint that all workers had to agree on. But an unfinished view's arrangements are only appended to, and each is a
real table at any moment, whichever epochs its parts are of. So a step's output just rides the next ordinary epoch.

**A step catches up and scans in one go,** both as of the latest epoch. So nothing is ever patched.

**It works backwards.** An operator wants its inputs as they were at V. Keeping those traces would pin whatever compaction
has replaced since, in every commit. A step takes the present trace instead, and adds the backlog negated.

**The backlog is the appended blocks themselves.** We considered two other ways, and built neither. An arrangement for each
flow would have sorted every change again at each flush, for each flow, just when there is no time. Pinning the table's own
flushed runs would be free, but flushes would have to be cut at every partition's epoch, and lookups pay for each run.

## When a view may join

A lane only puts the question off: once ready, a view is in every epoch. So it joins when the share of the time spent
in epochs, plus its measured upkeep, is under 90%. That alone was too timid. Epochs that come back to back look 100% busy at
70% of the load, since larger ones would cost less for each change, and views that fitted were refused. Now a view also joins
once it has kept up for ten seconds with nothing held back.

## Wrong guesses

- *The 90% scenario failed because of upkeep.* It still failed with the lane, with the view taking 2% of a thread. With no
  new view at all, 68% of the measured "capacity" was 5.3 s stale within a minute. That capacity was of ten seconds.
- *Then the measure was the whole fault.* Measured for a minute, a saturated cluster fell from 478,000 changes a second to
  202,000, and the scenarios passed all too easily. Letting overdue merges out of the background didn't stop that. The
  cause was that flushes and small merges shared the epochs' threads, and got one page in for each hundred flows. With threads
  of their own the same cluster holds 437,000 to 521,000, and the scenarios are twice as hard again.
- *So the measure had to change.* The runs that condemned it had that fault in them. It went to the slowest ten seconds of a
  minute, then to the mean, and both lower the load wherever throughput fades. It is back to the first ten seconds.
- *A hostile view shows itself during its backfill.* One with no history was built between two intakes, and joined.
  A window, or a join of many rows with many, now stays in the lane for three seconds if its tables are large and busy.
- *A second barrier in flight is free.* Behind epochs of a second, it settled a whole epoch too soon whether to commit, and
  each commit came an epoch later for it. Now none queues behind a long intake. The spikes at 70% came later, and didn't go.

## What it left wrong

[near-capacity.md](near-capacity.md) tells how these were mended.

**At 90% the unfinished views are not free.** Shares of four cores, from `perf`, two runs each but for the last rows' three:

| | epochs | flushes | background | most staleness, s |
| --- | --- | --- | --- | --- |
| saturated, with no new view | 68, 67 | 11, 11 | 6, 8 | |
| at 90%, 24 views unfinished | 56, 61 | 15, 12 | 23, 18 | 13.0, 10.0 |
| with `SCHED_IDLE` in place of nice 19 | 62 to 65 | 15 to 17 | 12 to 15 | 8.6, 8.5, 4.3 |
| and with catching up held to the governor's share too | 63 to 65 | 15 to 16 | 14 to 15 | 6.8, 4.5, 5.0 |

The lowest priority is not low enough, and catching up isn't throttled at all. The second trial
would starve a view for good beside a bulk load. What is left after them is probably the unfinished views' own compactions, and
writing the backlog, whose large blocks are unpacked and packed again.

**Admission guesses, and errs both ways.** At 70% it refuses a view while staleness is 2.3 s, since any push-back ends the calm.
And it lets light views in one by one until nothing is left. A view that trails while the epochs have room, as when it waits for
the disk, is never refused.
