# Backfills on a busy cluster

## The problem

After [trailing](trailing.md), [shipments](shipments.md) and the [commit clock](commit-clock.md), a load of 70% of capacity still broke the five
seconds in seven runs of eight, and new views were refused or never became ready. An outside check had seen 8.2 s beside two trailing views. And
nobody had compared an ETA with a real backfill.

We logged each epoch's writes, flows and flush (`SEAMLINE_LOG=seamline_dataflow::runtime=debug,seamline_store::state::flush=debug`), sampled each thread pool's
processor time, and read `cpu_seconds` in `seamline.views`. Unless stated, a run is `seamline bench --workers 2 --threads 1 --rows 100000000 --check-one-copy --standing 60`,
alone on a 4-core EPYC VM. *Heavy load* adds `--scenario heavy-load --views region_daily --copies 8`, and *load steps* `--scenario load-steps --copies 2 --together`.

## Where the time went

With no new view, at 70%, an intake took 1.0 s of every 1.5 s. Epochs used half of the two cores, flushes and merges a fifth, and sessions 4%. Staleness was 2.8 s,
and 3.5 to 4.6 s during large merges. So **a quarter of the processor time was left, not 30%,** and it shrank as the tables outgrew the memory cache.
Anything that adds a fifth to the epochs makes them run back to back. Five things then went wrong.

| | found | what was done |
| --- | --- | --- |
| A large fixed cost in every epoch | One top-N view was 30% of the flows' time. `region_daily` is a broadcast join whose small side changes ten times a second, so every intake scanned the large side: 230 ms, at 8 ns a row where the planner assumed 1.5 | Top-N lookups and rescans were made cheaper: see [joins](joins.md) and [scale](scale.md) |
| Catching up starved the scan | A catch-up came first every 2 s, and for such a join each is a rescan: 62% of the background's time, against 21% for scanning. The governor throttled only scans, which made that worse | While a view can scan, catching up gets a quarter of its time |
| A scanned view could not become ready | It had to have all its flows within two epochs of the present at one moment. But steps start only between epochs, two at a time, so three flows took turns at being current. One waited 12 s, with 20 ms of work to do | It may also join once one whole catch-up to a fixed epoch has been cheap: under 250 ms, shared by all unfinished views. The rest is done in the epoch that it joins |
| A view was refused for waiting its turn | Among sixteen backfills, one with only a catch-up left waited behind fifteen scans, and so was never current. Load steps ended that way in two runs of three | One step at a time is kept for views with nothing to scan (`86c42b3`). None was refused in the next seven runs |
| A slow backfill made the cluster slower | The tables grow by half in two minutes, so a run that is slow meets dearer lookups, which leave it less time | Nothing but the above |

We also tried planning `region_daily` as a partitioned join, by halving the planner's limit on rescans. Its maintenance is next to free, but its backfill takes 5 s of
processor time instead of about 1. Heavy load then held in two runs (3.96 and 3.77 s) and fell behind in one. We kept the limit: it would have been a threshold chosen for this benchmark.

## One allowance for all costly views

A view was stopped once it had taken half a second, plus 10 µs for each change. That left four ways to hold an epoch for seconds.

- **A stopped view tried again at once.** The epoch that had stopped it was too recent to count as lag, so the view seemed to have caught up, and held up the next
  two epochs with the same changes. Its steps must now have done that epoch first (`9e42db7`). The new scenario below found this: 7.6 to 7.7 s before, and 2.9 to 3.2 s after.
- **A joining view got 10 µs for each row of its backlog too,** so one that had trailed for long could take any time. It now gets time only for the epoch's own changes.
- **Each costly view got its own half second.** Now each gets half a second less a quarter of what the others have taken, so the sum converges to two seconds.
  When one row made twenty views run away, on workers of one thread, its `INSERT` took **12.8 s** before and **3.4 s** after (one run each, on a machine with a load of 100).
  `--scenario many-runaways` now does this under the standard load.
- **An epoch could wait for a hash table that a step was building,** on a thread of the lowest priority. Steps now have their own.

We can't say which of these, if any, caused the 8.2 s, as we never reproduced it. A deadline by the wall clock for a joining view was rejected on paper: with a small cache and a slow store, no attempt would succeed.

## Statements in a flood

A `DROP` or a pause waits for the running epoch and then for a commit. Under a flood the inbox grows to four times its size, and so does the epoch.

| `--scenario jam --views lane_market`, with 30 standing views | the slowest answer, s | |
| --- | --: | --- |
| as it was | 2.68 | |
| beside a backfill, after 5 s of backpressure, shrink the inbox until an intake takes 1 s (`4653fa4`) | 1.72 | **A cluster that falls behind stays behind,** as its fixed costs are then most of an epoch: heavy load reached 33 and 42 s, and load steps 10.8 |
| beside a backfill, grow to twice the size at most (`64eaea2`, chosen) | 1.75, and later 1.58, **2.10, 2.23** | |

This is a bound in bytes, not in time, and doesn't cover a `DROP` while nothing is being built. The cure by design is a commit of the catalog alone, which reuses the last commit's
manifests and so needn't wait for the epoch. It needs epoch numbers that no worker runs, and recovery from manifests that have dropped views; we did not build it.

## The ETA

`seamline bench` now samples `seamline.views` five times a second and compares each ETA with what then happened; `--check-progress` makes a miss a failure. The first runs were
off by factors of 3.5 and 6 for one view at a time, and by **60 to 820** for sixteen at once.

- A stage that scans groups counted one row for each group done, out of the groups' summed *weights*.
- A speed was trusted after one report, and reports come a shipment at a time.
- A view speeds up when another ends, and the waits for epochs after a scan weren't counted.

The first was a bug. For the rest the ETA is withheld (`control/builds/eta.rs`), so a backfill of under six seconds, or one that competes with another, now has none.

## What it came to

**The five seconds do not hold at 70% of capacity for minutes, with new views or without.** Every run that ended was exact, and in none did an ordinary view trail. Each had a VM to
itself, but some seventy VMs were busy meanwhile, and the measured capacity varied from 450,000 to 680,000 changes a second. *A* is `11a98b5` with `86c42b3` applied, *B* is `68598a5` with this entry's
changes up to `f49fe9c`, and *C* is `00dbe26`. Only B has `9e42db7` and the later work on the memory cache. `--private` makes each copy of a view scan, instead of starting from its twin.

Heavy load with `--private` at A, each followed on its VM by `--scenario heavy-load-control` with its seed, its `--capacity` and its length (from 60 to 240 s). The figures are the most staleness, in seconds:

| | | | | | | | | |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| with eight new views | 2.98 | 3.09 | **6.51** | **10.8**, one refused | 2.84 | **5.86** | **28**, stopped | **67**, stopped |
| the control | 3.18 | 2.94 | 4.69 | 3.76 | **6.40** | **5.05** | **5.93** | **7.00** |

So the run held in two of the four cases in which its control did. At B three of eight held again (3.05, 3.34, 4.24); one reached 6.86, two had their last view refused at 6.2 and 6.9, and two were stopped after six
minutes at 8.0 and 12.1. The runs that held took 14 to 48 s for all eight views.

| `--workers 2 --threads 1 --rows 100000000 --check-one-copy` | at | most staleness, s | |
| --- | --- | --- | --- |
| `--copies 4 --private` | A | 3.03, **5.20, 5.29** | both after about three minutes |
| `--copies 2 --together` | A | 2.75, 2.76, 3.28 | |
| load steps | A; B | 3.50, **5.27, 5.67**; 3.25, 4.08 | |
| `--copies 2 --private --scenario hostile` | A | 2.76, 2.78, 2.93 | |
| the same with `small-memory` | A | 2.98, 3.10, 3.32 | at most 783 MiB |
| the same with `slow-store` | A | 2.85, 3.39, **5.06** | |
| `--scenario overload --standing 60 --seconds 30` | C | 4.21, **5.13, 7.03** once it had recovered | which took 24, 52 and 50 s |
| `--scenario runaway --rows 20000000 --views speeding --seconds 30` | B | 1.62, 1.87, 2.32 | `DROP` in 21 ms at most |
| the same with `dearer` | B | 2.03, 2.04, 2.08 | `DROP` in 13 ms at most |
| the same with `many-runaways` | B | 2.91, 2.99, 3.22 | |

| `--workers 3 --threads 2` on 8-core VMs, at A | most staleness, s | |
| --- | --- | --- |
| `--rows 150000000 --rate 75000`, three quarters of the standard run | 1.13, **1.70, 2.05** | the worst during the checks; the eight views took 5.6 to 5.8 s |
| `--scenario hot-dimension --views speeding --check-one-copy` | 3.03, 3.06, 3.06 | 51M rows changed, in 10 to 12 s |
| `--scenario point-reads --rows 80000000 --rate 25000 --together --copies 8 --seconds 15 --check-one-copy` | 1.14, 1.15, 1.35 | a read's p99 was 9.3, 9.5 and 10.8 ms |
| `--scenario steady --rows 100000000 --seconds 20 --check-one-copy -- --freshness` 0.5, 1 and 2.5 s | 0.59, 1.11, 2.60 under the steady load | about 2.2, 1.0 and 0.4 commits a second, each with four objects for a worker |

The standard run itself was not repeated here. In the runs that ended, no view waited for over 35 s after its scan. **None of them had an ETA at all,** as their backfills were short, unsteady or concurrent. With `--limit 1500000`,
four samples in five had one, and the worst of three runs was off by a factor of 1.27.

## What is still wrong

**Large merges break the promise by themselves.** In one control, epochs of 0.8 s became 3.0 s for twelve seconds, while storing went from a quarter of a core to 80%, and the kernel's time from 25% to 75%.
Before that, the cores had been half idle. We guessed that the merges' fuel was too generous, and tried four times the bytes written plus two for each merge that is due, instead of sixteen.
It failed three tests of compaction keeping up, and heavy load was no better: two runs of eight held. So it was not kept. Next: a profile of that burst, where a merge's output
is written twice and evicts the blocks that lookups need.

**A slow run doesn't recover.** Once the tables are larger than the memory cache, epochs run back to back, and a backfill gets a twentieth of a core. Views are admitted until an intake takes 2 s, which is too late.

## The control loop, before and after

Lines are without tests. The leader's part is the cadence, the governor and admission. The workers' is the scheduler, the lags, the inbox, the epoch's budget and the flow control of steps' output.

| | `ddf6b6f` | `961e5b8` | now |
| --- | --: | --: | --: |
| signals that the governor steers by | 5 | 1 | 1 |
| ways to throttle a backfill | 9 | 1 | 1 |
| ways to ask for a barrier | 5 | 1 | 1 |
| ways to judge a view | 7 | 2 | 2 |
| ways to have caught up | not counted | 1 | 2 |
| named constants: the leader's, the workers' | 35, 12 | 9, 17 | 10, 20 |
| lines: the leader's, the workers' | 728, 757 | 373, 959 | 395, 1075 |
| the ETA's constants and lines | 1, not apart | 3, 61 | 4, 79 |

So the leader's part has halved, the workers' has grown by two fifths, and the whole has 30 constants where it had 47, in about as many lines. These changes added to it and deleted nothing but the backlog's allowance.
Of the leader's ten constants, three space the barriers, two are the governor's gain and floor, two say whether the epochs have room for another view, and three when to give up on a view or try it again.
