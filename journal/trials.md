# Trials: admission and shedding by running

## The problem

A governor, a load average, a sampler of each new view's maintenance and a double count of newcomers decided which views might enter. They made cheap views wait, and a full cluster refused all.
[Shedding](shedding.md) came an epoch too late for the oldest views. [Two trials](who-goes-first.md#what-was-not-built) had lost on paper.

## The design

A view on trial runs last in a data epoch, and is stopped at a deadline (`control/load`). A trial for admission doesn't commit. The barrier after it does, and sheds the view first unless
it left the reserve. So the leader decides on what has happened, and workers need nothing new: a view that was never whole is unreadable already.

The objection on paper was that an early epoch can't tell a fixed cost from one for each row. It needn't. Counting all as the second kind is safe, and nearly all views pass so.
Only one that fails waits for an epoch with two seconds of changes.

After one long epoch, the youngest views are on trial in the next. That gives what shedding after one miss would, and costs nothing if the miss was an accident.

## What the virtual clock found

`crates/node/tests/cluster/load.rs` runs a real leader and two workers with their executors, and has work take virtual time. Its first runs showed three faults that were older than trials.

- **The budget ignored rank.** It stopped any view that took over 10 µs for a change, once an epoch had run for a second. At half speed nine views of ten trailed, and the youngest stayed.
  A view now also earns twice its usual time, and one on trial has only the deadline.
- **Of sixteen views of 12% each, none became ready.** They shared the spare time equally, so all fell behind. *Put the oldest view that is behind first* failed: it lost its place whenever it had
  caught up. *Put the oldest first while any is behind* failed too, as younger views' long steps held the slots. With the rank as a handicap in the executor, five were ready, at a load of 65%; and six once that order was strict.
- **A cheap view waited for a costly one,** since turns were by steps and its own were short. The view with the fewest running steps now goes next.

At half speed under a load of 70%, the oldest view's most staleness varied from run to run, since generated keys did. Each row adds to those above it.

| build | most staleness, s |
| --- | --- |
| as many views on trial as would be shed | 4.8 to 5.1 |
| data epochs up to 0.15 s closer at that load, so that one may double | 4.65 to 6.3. That the first slow epoch was to blame was a wrong guess. |
| more views on trial, oldest first, as a slowdown that begins within an epoch looks milder than it is; and no trial of return without room | 4.6 to 5.1; two of thirty were late |
| the next deadline also counts the time of the views that were stopped | 4.35 to 4.9, in eighty |

The table now has a key, so that runs repeat. On a real worker, two runs of the first of those builds failed `tests/capacity/test_overload.py`'s drill, and it has not been run since.

With twenty rows a second, each of them dear, the first version of that test said more about the quotas' cap on a row's cost than about anything else.

## Measured

All on a machine whose other cores were full of compilers. "Before" is `dc78ed2b`, so these include the [executor](executor.md).

| `seamline bench` | before | with trials |
| --- | --- | --- |
| `--workers 2 --threads 2 --rows 30000000`, seeds 6 and 7: all eight views | 9.00 and 7.11 s | 3.74 and 4.70 s |
| `heavy-load --views region_daily --copies 8 --private --capacity 500000`, side by side | all ready in 59 s; 3.67 s stale | all in 30 s; 3.65 s |
| `--copies 4 --private` | | all 32 ready; 4.59 s |
| `slow-store --copies 2 --private` | | all 16 ready; 4.36 s |
| `load-steps --copies 2 --together` | | all 16 ready, but most views trailed; **149 s** |

The last four had `--workers 2 --threads 1 --rows 20000000 --standing 60`, a fifth of the rows of [the earlier runs](five-seconds.md#runs-to-their-end). Each is one run, and all were exact.

**The last is a miss, and was not traced.** The machine's load rose by half during it, so 90% of the measured capacity may have been more than there was. But that build also trusted the executor's
weights alone, and stopped no backfill on a full cluster. Uploads, fetches and caches are outside the executor, so that stop is back, for views that have had over half a second of each thread.

**That stop did not cure it.** With the stop, and again on a crowded machine, `load-steps` reached **76 s,** and some fifty views trailed; `dc78ed2b` reached 23 s, with nine. Each is one run, and both were exact.
An earlier build also had a run of `heavy-load` that reached 425 s and refused five views. [Both were traced later](margins.md).

[The day at the target's density](who-goes-first.md#a-day-at-the-targets-density) ran once, with seed 983108296 and fused flows. All 40 views became ready and were exact, and staleness was at most 2.91 s in its 150 s.
**It reached 6.26 s afterwards,** while all views were read and checked; that was not traced. Views took 24 s at the median and 86 s at most, as their steps got about one core of the four.

## What remains

- Quotas still predict what a table's rows cost, as only they keep a flood off the other tables. A worker that has restarted has no steady rates, so its backlog counts as a flood.
- The load counts flushes and merges only as far as they lengthen epochs.
- A fused view can't be stopped within an epoch, so it is shed only after the second miss.
- A trial sees nothing of a producer that has sent nothing during it. Such a view is let in, and shed if it doesn't fit.

## A lone trial

Under wide rows at 100,000 changes a second, a view that was built waited up to 0.6 s for its trial, which then had that many more changes to take. The wait leaves other backfills their time, so a view that is alone no longer has it. That was not timed by itself.

Where full inboxes call for the data epochs, a trial was measured against its own short period. The load then seemed 0.8 to 1.0 when it was 0.35, and a view of 8 ms an epoch failed five trials. A trial now has at least the slot of the epoch before it.
