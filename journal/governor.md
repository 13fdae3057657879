# Keeping the five seconds

The rules for the cadence and the governor that are told of here have been [replaced](commit-clock.md).

## The problem

Scans ran at the lowest priority, but two things had no bound: what a backfill puts ahead of a commit, and what live
changes cost an unfinished view inside the barrier that everyone shares. With `--protection off`, a self-join in which
each new row meets thousands held all standing views up until the benchmark gave up, at 30 s.

Figures are from 2 workers of 2 threads, on a machine that was busy with other work: its load was 12 to 95, on 32 cores.

## Decisions

**First a budget inside the shared barrier, then a lane of its own.** [lane.md](lane.md) compares them. What is said here
of budgets and cutting views off is of the first.

**Cost is processor time, bytes and pairs, never the wall clock.** A pause or a busy machine then can't get a view
refused. A join counts its pairs before it forms them, so a hot key is found at once instead of after hours.

**All workers cut a view off in the same round, and the leader amends the commit in flight.** The news rides the
exchange's frames, so no flow sees half an epoch. Reports come before uploads, so the leader can still write `queued` in
that commit's catalog, and manifests need no mark. For the same reason a view is called ready only while no epoch runs.

**One cut-off is a restart, and two are a refusal.** An update of a whole dimension table may be bad luck.

**The governor steers a window, and only then processor time.** It is not timid. The eight views over 60M rows took
14.7 and 11.6 s governed, beside 15.3 and 11.4 s with no protection and no limit, each pair run at the same time.

## Wrong guesses

- *Feedback is enough.* The first slow commit did the harm before any symptom showed: 5.47 s on the slow store. So commits
  now come every 1.5 s while views are built, and the window is no more than a worker has lately flushed in 1.5 s. Side by
  side at 70% load, that window gave 3.03 s against 3.78 s. That is one run each, and a later one at nearly twice the rate reached 6.76 s.
- *A second and a half is a safe budget.* The hostile views reached 5.02 s on crowded cores. It is now a second.
- *Dropping a view may stop its work at once.* Reading the simulation's checks showed that a commit in flight would then
  lose its state, though the drop might never commit. So an epoch that commits is left to finish.
- *Any self-join on a coarse key is hostile.* Our first was ready in 0.7 s: its rows were equal, and weights add.
- *DataFusion's sort spills once it has a folder.* It ran out of memory merging its batches, until it sorted them in place.

## What it can't do

A view that fits beside today's load is admitted, and can't be throttled afterwards if the load grows.

One call of a slow expression can't be interrupted, so its cost shows only when it returns.
