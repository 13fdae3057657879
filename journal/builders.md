# Backfill-only workers store and merge

**This design is not in the product.** It was exact under faults, but [its views were ready later](#timed-under-load-the-aim-is-missed) than with builders that only run steps, and it took about twice their processor time.
The wait is what users notice, so the earlier design stays. The code is in commits `03e3b7ea`, `6a30c288` and `6d1b2d4d`, and the paths below are theirs.

## The problem

Machines that are rented for a backfill should shorten it in proportion. A `--backfill-only` worker (a *scanner* in the code, a *builder* in the Helm chart) only ran steps, and sent their rows back.
The aim: with three times the owners' cores, a large join or a view of many groups is ready 2.5 times as soon, and the owners spend under a quarter of its processor time.

**The method.** Two owners of one thread and three builders of two, each with 1 GiB; 1,024 partitions; the store in a folder in memory; no live load. `bids` has 16M rows, `track` 8M and `ships` 4M.
Processor time is that of the processes from `CREATE` to its end, and is divided by thread with `perf`. The machine was crowded, so **no wall time of this method means anything.** [Later runs](#timed-under-load-the-aim-is-missed) were timed.

| view | |
| --- | --- |
| groups | a sum and a count for each of 4M ships |
| maxima | a sum and a `max` for each, which stores every row |
| joined | `bids JOIN ships`, whose 16M rows are the result |
| counted | a count over `bids JOIN track`, on two columns |

Before, the owners spent 42 to 50% of the time. For `joined` their samples were: sorting and storing shipments 0.96 s, steps of their own 0.67, fetching what they received 0.57, and taking rows from builders 0.13.
Storing was the largest part for all four, so it moved first.

## The design

1. **A builder stores its step's output** (`dataflow/backfill/offload`), and returns pointers. They go with the owner's next shipment, so [the invariant](stored-shipments.md) is untouched. Output that fits the frames still comes back as rows.
2. **The owner lends object names** (`store/state/loan`), fresh for each attempt, and holds them meanwhile. The collector and the stored format didn't change. The owner asks its own bucket for each object before it adopts it, as a builder's store may be a copy.
3. **Builders merge.** A slice of an unfinished view's merge is cut by keys among up to eight. The owner fetches the result before it installs it, and merges by itself after a failure or 5 s.
   Merges are lent only while the builders have as many threads as the owners.
4. **A scan is cut for up to 128 steps at builders,** where it was 16 in all. If they all go at once, the owner runs 16 of their steps and deals the rest anew, so its memory has the same bound as before.
   An owner that is outnumbered is dealt one step for each thread, not two. The parts of a large partition go to builders too.
5. **A builder goes on with a step until its packed output is worth a layer.**
6. **Builders also merge the layers that are left when the view becomes ready,** if they are still there.

| option | why not |
| --- | --- |
| Builders name and report objects of their own | They would be members of each commit, and losing one would stop it. |
| Owners send a finished shipment to a builder to be stored | The rows would cross the network twice, and the owners' memory would still bound the steps. |
| A builder gathers several steps, as an owner does | It would keep state between calls, and positions would wait for it. |
| Owners run no steps | Three times the cores could then give three times the speed at best. |

None of those was built.

## Measured

Release builds, in seconds of processor time: one run before, and two after. *After* has changes 1 to 4 only, without the parts of large partitions, which these tables don't have.

| | no builders | before: owners + builders | share | after: owners + builders | share |
| --- | --: | --: | --: | --: | --: |
| groups | 2.0, 2.2 | 1.96 + 2.74 | 42% | 0.93 + 2.96, 1.01 + 2.68 | 24, 27% |
| maxima | 4.3, 4.4 | 3.83 + 4.23 | 48% | 2.34 + 8.02, 2.24 + 7.87 | 23, 22% |
| joined | 3.7, 3.9 | 2.77 + 2.78 | 50% | 1.45 + 4.45, 1.55 + 4.49 | 25, 26% |
| counted | 2.8, 2.9 | 1.94 + 2.60 | 43% | 1.85 + 3.15, 1.79 + 3.16 | 37, 36% |

The two sets of runs met different crowds: without builders, the first set took 1.5 to 2 times the second's processor time, at a time when it was far more starved. So trust the shares more than the seconds.

That run showed two faults, which changes 5 and 6 answer.

- *A wrong guess: a step's output is about half a shipment.* A step ends when it holds a 64th of the memory, unpacked. For `maxima` that was 3 MB packed, and 30 ms, against shipments of 26 MB. So there were enough layers for a wide merge of 110 MB on each owner,
  and the next stage took 3.1 ms for a partition where it had taken 0.7 to 1.2. The owners' share looked good only because the builders did needless work.
- *Work had moved past the end.* In the 2 s after `joined` was ready its owners spent 2.0 s, where they had spent 0.1. We took that for the merge of its result's many layers.

With all six changes there is only one run, of a debug build, whose times are about twice as long. Changes 5 and 6 came together, and the first four did too, so each one's own gain is unknown.

| | no builders | owners + builders | share | owners in the next 2 s: without builders, with |
| --- | --: | --: | --: | --: |
| groups | 3.9 | 1.21 + 5.79 | 17% | 0.08, 0.30 |
| maxima | 9.4 | 2.21 + 9.92 | 18% | 1.79, 0.67 |
| joined | 7.2 | 2.75 + 8.42 | 25% | 0.10, 0.18 |
| counted | 5.6 | 3.73 + 6.12 | 38% | 0.08, 0.23 |

So the owners spend 24 to 38% of what they did alone for three of the views, and 66% for `counted`, which misses the aim. Most of that is steps of their own. Its stages have several flows, so the first fills the builders, and the owner starts on the next.
In this run one builder was also rested by at least one owner, having lost a race while the machine was starved during `joined`.

## Timed under load: the aim is missed

**With builders, the views were not ready 2.5 times as soon, and mostly they were later than without.** The owners' share did fall under a quarter for the two large views, but partly because the builders' time rose.

Release builds of `9cb201ea` (*old*, whose builders only run steps) and of this design (*new*) ran in turn, three times each, on 32 cores of an AMD EPYC with nothing else on them. These two commands ran side by side, with their stores in folders on one disk:

```sh
taskset -c 0-19 seamline bench --binary OLD_OR_NEW --scenario scanners --scanners 6 --workers 2 --threads 2 --memory 8GiB \
    --rows 160000000 --standing 6 --rate 25000 --views best_bid,lane_market,lane_shippers,lane_top_loads
taskset -c 20-31 seamline bench
```

**That was a mistake of method.** In five of the six runs at least one of the clusters was over 5 s stale, and in all six the two were within 0.6 s of each other in that, old or new. We take that for stalls of the shared disk, which we didn't confirm.
So the wall times with builders include stalls of up to 7 s, and processor times are the firmer figures. All runs are shown, in seconds. Processor time leaves out what the live load took of the owners just before.

| view | | ready without builders | with | processor time without | of owners, with | of builders | owners' share, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `best_bid` (many groups) | old | 2.94, 2.54, 2.42 | 2.05, 2.01, 4.91 | 10.1, 8.6, 8.2 | 5.9, 5.9, 5.3 | 10.8, 10.8, 10.9 | 35, 35, 33 |
| | new | 2.58, 2.24, 2.69 | 7.59, 9.43, 3.22 | 8.7, 7.8, 8.4 | 3.7, 3.5, 4.0 | 17.2, 20.7, 22.6 | 18, 14, 15 |
| `lane_market` (a large join) | old | 2.08, 1.64, 1.70 | 0.78, 3.05, 4.85 | 7.4, 5.4, 5.9 | 2.4, 2.4, 2.5 | 8.5, 8.8, 8.7 | 22, 21, 23 |
| | new | 1.93, 1.44, 1.57 | 1.80, 1.24, 7.19 | 6.2, 5.0, 5.4 | 4.8, 2.2, 0.8 | 23.6, 15.4, 13.6 | 17, 12, 5 |
| `lane_shippers` | old | 0.89, 0.57, 0.54 | 0.33, 1.37, 0.37 | 2.8, 1.9, 1.8 | 0.8, 1.2, 1.0 | 1.4, 1.8, 1.7 | 35, 40, 37 |
| | new | 0.55, 0.49, 0.52 | 0.39, 0.39, 0.50 | 1.6, 1.5, 1.7 | 1.0, 0.6, 1.0 | 1.8, 2.6, 1.5 | 36, 18, 40 |
| `lane_top_loads` | old | 0.32, 0.22, 0.18 | 0.28, 0.30, 0.23 | 0.9, 0.5, 0.5 | 0.5, 0.8, 0.5 | 0.9, 1.0, 0.9 | 37, 44, 37 |
| | new | 0.25, 0.19, 0.20 | 0.27, 0.23, 0.24 | 0.6, 0.5, 0.5 | 0.5, 0.5, 0.4 | 0.9, 0.9, 0.8 | 38, 38, 34 |

| | speed-up of all four | most staleness | the standard run: the sum of its eight views | its most staleness |
| --- | --- | --- | --- | --- |
| old | 1.81, 0.74, 0.47 | 4.97, 2.79, 7.08 | 5.70, 5.04, 5.71 | 5.50, 2.38, 6.67 |
| new | 0.53, 0.39, 0.45 | 5.10, 7.02, 7.60 | 5.06, 4.92, 4.96 | 5.01, 7.06, 7.12 |

- Every view was exact, and a cluster without builders is no slower.
- For the two large views, all processes together took 2.4 to 4.6 times the processor time that the owners need alone. With the old design it was 1.5 to 2.1. Four times the cores can't give 2.5 times the speed at that cost, whatever the disk does. Where the time goes was not profiled.
- The best new run of each large view was slower than the best old one: 3.22 s against 2.01, and 1.24 against 0.78.
- These backfills take only 2 s, and the builders begin with empty caches. Longer ones, and a store that no other cluster shares, may fare better, and were not timed.
- A builder with far less memory than its owner makes it worse. With 128 MiB beside 4 GiB, on 24M rows, it spent 22.5 s on a join and 35.9 s on maxima, against 6.8 and 5.8 with 4 GiB. Its steps end early, and so make many small layers.

## What stands in the way

- **The work grows when it is spread.** With builders, all processes together took 1.3 to 1.8 times the time without, in the last run. Builders fetch their input, which an owner has in memory, and each step of an aggregate puts out all the groups that it has met.
  Four times the cores can give 2.5 times the speed only if that factor is under 1.6, which it was for `maxima` and `joined`.
- **Owners fetch all that is stored,** now their own share too: 0.1 to 0.5 s of the figures above, mostly in the kernel.
- **An idle owner takes steps.** In a long scan it does a quarter of them with a quarter of the cores, so its share stays a little over a quarter unless live changes keep it busy.
- **An owner has one step for each of its partitions, and one that is split into 16 parts.** Among 120 owners that is 23 at once. It also has one slice of a merge under way at a time.
- Catching up, and scans that several views share, stay with the owners. Builders never write their output to their own caches.
- Behind a bucket whose uploads take over 5 s, the owner wins every race, and builders rest most of the time.

**Not run:** real machines, a cloud's bucket, or more than six builders.

## Can the checks fail?

The simulation's seeds from 1,000,000 have a scanner. In the first 200 it stored 1,070 steps, went on with 511, and merged 1,230 slices, and `tools/simulation/tests/seeds.rs` requires each to happen.

The planted mistake `adopted_objects_not_held` has the owner let go of the names as it adopts the runs. Seeds 1000007 and 1000008 caught it: an object goes while the latest commit names it.
`tests/capacity/test_builders.py` kills a builder after it has stored rows, and compares the views with a model once every cache has been wiped.

The engine's and the store's `state` tests, the suite's ranges of seeds, 800 more seeds with a scanner, and the untimed Python tests that are named after scanners passed, before two moves of code between files.
The unit test in `offload.rs` has been compiled but not run. `test_a_scanner_that_hardly_runs_holds_no_backfill_up` has 2 s less margin than it had, as an owner now waits 5 s for a builder and not 3.

A tester, a model that had not written this, then built 13 kinds of view on real processes for 42 minutes in all, under updates and deletes: joins with a hot key, groups, rankings, windows, rows of up to 288 kB, and recursion.
Workers had 128 to 512 MiB, and the store was a folder or SeaweedFS. Builders were killed, stopped, paused and added throughout, and views were dropped. In four of the six runs owners and leaders were killed or drained too.
Builders stored 6,953 steps and merged 387 slices. All 304 views that were checked were exact, by `VERIFY` or by checksums against a twin that was built before any builder came. So were each run's last views after all caches had been wiped.
In one run at least 13 more went unchecked, as `VERIFY` lacked the memory.

A builder that may only read the bucket stays `joining`, with the store's refusal as its error in `seamline.nodes`, and gets no work. That was so in `7216076e` too, as every newcomer must write a probe.
