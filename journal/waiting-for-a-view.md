# What a new view waits for among many workers

## The problem

On [24 machines](where-the-time-goes.md) a view took 3.2 s, for 23% of which cores computed. The logs of all workers for three views show what the rest was.

| wait | seen |
| --- | --- |
| The slowest upload of a shipment | `carrier_bids` stored 8.4 MB on each worker, in 0.17 s at the median and 0.70 s on the last. Its next stage then waited over 0.2 s for its fetches, and so met a data epoch. Those 8.4 MB were five steps' totals of the same 200,000 groups. |
| A data epoch, with nothing to do | The steps of `best_bid` had 0.6 core-seconds, and began with a data epoch. Their output was stored only after it, 0.7 s later. |
| A data epoch, ahead of a barrier | Data epochs took 40% of the time, and each view met one or two. |
| The commit | 0.56 to 0.75 s after the view had joined. Each time it followed a data epoch's commit, and queued behind its uploads and its publication. |

**One guess was wrong.** Barriers came 250 ms apart after most workers had finished, which we took for a stage that ends on the timer. But three workers were still uploading, and the barrier followed the last of them at once.
Only one gap of the three views, of 0.13 s, is unexplained. The code did have two ways to end a stage on the timer, and both matter more with more workers. The first read had no part in it either: `CREATE` reads no manifest.

## The model

`crates/node/tests/cluster/readiness.rs` runs the real leader and six workers on the virtual clock. One worker is 2.5 times as slow, a write to the bucket takes 0.09 to 0.27 s, and a message 12 ms.
Its staleness peaked at 3.0 s, as on the machines. `cargo test --workspace --test cluster figures -- --ignored --nocapture` prints its times.

- *Counts* is an aggregate of two stages, whose steps all meet the same groups. *Copy* has one stage, and stores each row. *Long* is the aggregate with a scan 20 times as long.
- Each figure is the mean of three runs, of ten views each, or four long ones. Runs differ by up to 0.25 s, or 0.8 s for the long view. The changes were turned on and off by switches that are gone.

| seconds | counts | copy | long | staleness: peak while counts are built | peak without a build |
| --- | --: | --: | --: | --: | --: |
| before | 2.63 | 2.02 | 13.2 | 4.05 | 3.01 |
| only 1, combining | 1.97 | 1.95 | 13.2 | 3.89 | 3.03 |
| only 2, periods by busy time | 2.33 | 1.74 | 12.7 | 4.21 | 2.16 |
| only 3, rest | 2.40 | 2.02 | 11.9 | 3.90 | 2.94 |
| only 4, steps during epochs | 2.57 | 1.97 | 12.7 | 3.99 | 2.95 |
| only 5, no delay after a commit without data | 2.77 | 2.10 | 13.0 | 3.23 | 2.98 |
| **all** | **1.58** | **1.67** | **11.7** | **2.93** | **2.20** |
| messages of 35 ms: before | 3.75 | 3.18 | 15.1 | 4.09 | 3.32 |
| messages of 35 ms: all | 2.83 | 2.56 | 13.7 | 3.87 | 2.41 |

The model flatters the second change, as all its work grows with the changes, and a real epoch has a fixed cost. It slights the fourth, as its slowest worker has one core and never waits.

## What changed

1. **A sender adds up a shipment, and sends it in the frames if the sum fits** (`dataflow/runtime/combine`). One partition is the sample that says whether to try. It tries only while it has no other shipment, so an epoch's frames at most double.
2. **While nothing is being built, data epochs are spaced by an average worker's busy time,** and by 1.5 times their length at least. A `CREATE` brings the long spacing back. So it comes early in a long gap, which a small view fits into.
   That costs requests: the idle model wrote 473 objects in 20 s, where it wrote 300. It is what `--freshness 1s` asks for, and a larger figure undoes it.
3. **Only a barrier that was asked for owes a rest.** Timed ones did too. Once an epoch without data took over 83 ms, they alone ran up a debt, and no barrier could come ahead of the timer. The credit now covers three barriers of any length.
4. **Steps start, and shipments are stored, during an epoch** (`dataflow/runtime/background`). They read the epoch before. An epoch whose definitions may change rows starts none.
5. **A commit without data no longer puts off the next data epoch** by the freshness. One or two came with each view.
6. **A worker goes on as soon as it has merged what it received.** It used to find that out at the next timed barrier. With over 64 senders every stored stage waits for such a merge. The model has too few workers, so this was not timed.

## What was tried or left

| option | |
| --- | --- |
| Data epochs wait up to 2 s for a view that has just been created | Built. It gained nothing in the model (1.55 s with and without), and would add to staleness. Removed. |
| All shipments up to a flush's worth in the frames | Not built. `best_bid` would hold an epoch for 0.3 s on each link, and the next commit would have to store those rows anyway. |
| Data epochs back to back | Not built. Admission counts an epoch's wall time against the period, so such a cluster would be full, and take no view. |
| The short spacing during long builds too | Not built. The slowest worker ends a scan, and it is the one that epochs keep busy. |
| The catalog stored during the uploads, and sent to workers with the commit | Not built. By the logs it saves 0.04 to 0.1 s. |

## What stands in the way

The aim was half the time. The aggregate gained 40%, and the copy 17%. Of the aggregate's 1.5 s, in one run:

| | s |
| --- | --: |
| the end of the data epoch that the `CREATE` met | 0 to 0.2 |
| the slowest worker's scan | 0.25 |
| four barriers | 0.27 |
| the commit: the slowest upload, the leader's lookup, its mirror and its second lookup, and the reader's fetch of the catalog | 0.8 |

So five requests to the bucket in a row are half of what is left. A view that stores every row also waits for the slowest of all workers' uploads, which was 1.4 s against a median of 0.5.

**Epochs of over 0.9 s gain nothing from the second change,** as their period was already 1.5 times their length or less. Among 120 workers only quicker epochs will lower staleness.

## On one machine

`seamline bench --rows 8000000 --workers 2 --threads 2 --rate 20000`, with debug builds on four cores of a busy machine, and without the sixth change. The eight views took 1.17, 1.32, 1.49, 1.65 and 1.79 s before,
and 1.20, 1.28, 1.36 and 1.61 s after. All were exact. That shows no difference, and would hide one of 20%.

With release builds, 20 million rows and both clusters on the same four cores, `lane_market` did take longer. Over 36 turns each, its first stage took 231 ms where it had taken 190.
That stage broadcasts 2 million rows, which all lie in one partition. So the sample of the first change was the whole shipment, and one thread sorted it for 34 to 99 ms before storing began.
A partition of over 65,536 rows is now no sample, and its shipment is stored as it is. Over 12 more turns, the stage then took 133 ms against 156.

The second change did not raise the processor time for a change under 900 standing views, as those keep the cores busy and so keep their period: 24.4 to 24.7 µs, against 24.1 to 29.0.
With 16 threads on four cores and `--variant diverse` it did shorten the period. Staleness fell from 2.3 to 1.6 s, the bytes written rose by 17%, and no view was refused.
A change took 52.4 µs against 52.0, in one run each. All these runs include the [write-ahead log](write-ahead-log.md), whose gain may hide a cost.
