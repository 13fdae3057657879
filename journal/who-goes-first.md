# Who goes first: steady loads, trailing views, and views that fit

This follows [the five seconds](five-seconds.md). The aim was to replace its estimators with a rank by age and one deadline. **Only a part of that was built;**
[the last section](#what-was-not-built) says why. All runs had four cores of a 32-core VM whose other cores were full of compilers. Each figure is one run, unless several are given.

## A day at the target's density

`seamline bench --workers 1 --threads 4 --memory 16GiB --rows 140000000 --rate 6250 --standing 900 --scenario whole-day --seconds 150 --seed 2362761813`, with its data in memory,
each epoch and step logged, and `seamline.views` read once a second. The load and its readers shared the worker's cores.

At `0a942d44`, a view became **331 s** stale and a join of three tables was refused. The log shows this chain.

1. **One epoch stopped about twenty views.** It took 2.9 s, where the others took 1 s, with as many changes. The views that we looked at were broadcast joins with `carriers`, stopped for their processor time.
   We take it that a busy carrier had changed: their first catch-up took about twice as long as later ones.
2. **Alone, each repeats the rescan that they share in an epoch.** That took 0.75 to 1 s of a core for each view. Carriers change ten times a second, so every data epoch calls for it again.
3. **They took turns with twenty backfills,** a quarter of a rescan at a time, in the 0.7 of a core that epochs and reads left. A round of turns took far longer than an epoch, so few views ever
   had all four quarters current. In 200 s, trailing views spent 79 s of processor time, and all scans 43 s.
4. **The join of three tables starved in those same turns.** It fell 10 s behind, so it didn't scan, and 50 s without scanning is a refusal.
5. **One view could never have rejoined.** A catch-up had to take under 250 ms of one thread, divided by the number of unfinished views, or be current through all its stages at once. Its own took 0.95 s, through three
   bulk shuffles. It still trailed when the run ended.

The guess had been *one stuck view*. That is the fifth link, but the first four made twenty views minutes late without it.

| change | for |
| --- | --- |
| Trailing views go before the turns, oldest first, in up to three quarters of the slots. One that has had 5 s of each thread takes turns only | 3 |
| While another backfill scans, a view that is behind has ten minutes, not 50 s | 4 |
| A trailing view may try an epoch if its catch-up is half a second's work for all threads | 5 |

With the changes of this entry, and without [shedding](shedding.md), the same seed had all 40 views ready, the slowest in 15.5 s; its most staleness was not recorded. At the same point of the run an epoch took 1.6 s and stopped one view, which was back a second later.
**That doesn't show what the changes gain.** The machine was over twice as fast in the second run: ordinary epochs took about 0.3 s, against 0.75 s, and the standing views were built in 243 s, against 359 s.
None of the three was measured alone. Links 1 and 2 remain, and twenty unshared rescans in 0.7 of a core take half a minute in any order. Only maintenance without rescans cures that.

## Behind means larger epochs

A quota counts at least two thirds of an epoch's first second as the cost of its rows, and a full quota calls the next epoch at once. So where the cost is mostly fixed, a longer epoch led to
smaller ones. In the first run above, epochs of 1.2 to 1.5 s were followed by early ones with 11,000 to 13,000 changes, in place of 14,800.

Each worker now keeps the rate at which a table last kept up (`node/worker/inflow`), and always admits 2.25 s of it. A backlog may add a quota to that, up to one and a half quotas in all.
A flood waits at the gate, so it never becomes the steady rate. The gain was **not measured by itself:** two tries with views of high fixed cost made those views trail in both builds, and so showed nothing.

| option | why it lost, on paper |
| --- | --- |
| Fit the fixed cost better | It takes two epochs of which one has twice the rows, at one speed of the machine. A steady load has neither. |
| Size all epochs for 2 s | A flood then leaves other tables no slack. [1.5 s was already too much](five-seconds.md#a-machine-whose-speed-varies). |
| Never call an epoch early | A bulk load would idle for half of the time. |

**The price.** If the machine slows down until the steady loads don't fit, all tables' views are late together, where the quotas held back the largest tables only.
[Shedding](shedding.md) ends that. Where it can't, the tables that are behind lose their steady rates after eight long epochs.

## Views that waited for nothing

These are the tests of `tests/views/test_waits.py`.

| wait | what was tried | result |
| --- | --- | --- |
| a count beside the backfill of a cross join | A view with no step running gets a slot, if others have overstayed theirs | still over 5 s. *That slots were the whole cause* was a wrong guess |
| | Also, steps share a thread by time (`dataflow/backfill/fairness`). The count yields once for each of 512 partitions, and waited for a batch of 131,072 pairs each time | under 0.3 s, twice |
| a view just after a bulk load: 10.5 s in a debug build | A rate over the last 2.5 s, and a new sample once it has halved | 7.5 s in a debug build. The leader kept the old figure for 6 s, for the sake of recoveries |
| | It does so only across a recovery, and rates are taken between the latest data epochs | 0.44 to 0.72 s in five runs, and 0.37 to 0.85 s on a quiet table |

A full cluster also stops every backfill, and after one refusal it refuses every `CREATE`. Removing both rules **lost** (`d64b358b`, `control: a full cluster no longer stops or refuses every new view`):
a jump to 90% of capacity then made views 7.7 s stale, against 3.5 s. So a view on quiet tables still waits for another table's bulk load.

Of the seven views with large groups under a trickle, six passed in one run with three tests side by side, and none in another, beside compilers. Their groups are still computed whole, so the outcome depends on the machine's speed.

## What the alert shows

Staleness is now that of the stalest view, plus the time that writers have been held back. Changes carry no time of their own, so that is the sum of a table's waits at the gate since it last kept up.
Counting every wait would in the end raise the alert for a load that only calls each epoch a moment early. So a window in which a table waits for under a tenth of the time counts as keeping up.
A producer that limits its own unacknowledged batches, or a source that is slow by itself, never waits at the gate, and isn't seen.

## What was not built

**One executor for each worker.** Threads still rely on `SCHED_IDLE`, and the simulation still has no costs on its clock.

**Admission by running** needs a trial, as a ready view that is shed again counts as stale. Two trials were worked out on paper.

| trial | why it lost |
| --- | --- |
| The view must catch up on a data epoch before the deadline, by the wall clock | Steps run at the lowest priority, so a crowded machine would refuse cheap views. |
| Its first epoch has an allowance of processor time | An early epoch has too few changes to tell a fixed cost from one for each row. Waiting for a full one is the sampler again. |

So the load average, the maintenance sampler and the double counting of newcomers all remain, and load control has become larger, not smaller.

## A core too many

With 20 nested hashes for each row, a worker of one thread used 1.7 and 1.85 cores in 2 of about 17 runs. With 4, it stayed under 1.25 in
all of 48. The likely cause, which was not traced, is that one batch of such an expression lasts longer than `OVERSTAY` and has no checkpoint, so
another turn begins beside it. A longer `OVERSTAY` would only move the fault; expressions need checkpoints. Until then the costly case is a
known issue, whose test keeps its limit and its load.

**That was a wrong guess:** expressions have checkpoints. In ten runs of twenty on a crowded machine the view trailed, so nothing held the flood back. The worker then took 12.0 to 12.8 core-seconds in 8 s.
About 2 of those were outside the executor, where batches are decoded and files written. The executor's own came to 10, presumably as background turns run on beside urgent ones until their next checkpoint.
