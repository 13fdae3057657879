# Senders store a backfill's output, and send pointers

## The problem

On [120 workers](day-on-120.md), 37 of 40 views never became ready. Their output travelled in [bulk shuffles](shipments.md), which all workers began in one epoch and ingested in another. So each
waited for its slowest receiver. A hot key's owner got 766 MB where the others got 189, and all waited 32 s for it. Every large view shared that one shuffle, and each new generation discarded it.
[Three lanes](progress.md#lanes) had since kept small views apart from large ones, but not large ones from each other.

## The options

| | why not |
| --- | --- |
| A lane for each view | A view would still wait for its own slowest receiver, with all senders' memory full. Links and rounds would grow with the views. |
| Senders push rows to receivers, who store each sender's apart | It makes as many runs as the chosen design, and warm ones. But a sender waits for its receiver again, or needs the chosen design as a fallback. |
| Senders store their steps' blocks as they are, and receivers merge them before the next stage | The same merges as before, but a second upload and a download at the end of each stage. |
| **Senders merge and store a layer for each receiver, and deliver pointers** (`dataflow/runtime/shipment`) | chosen |

Only the last was built. [The first design](shipments.md) had rejected it for its many runs, of which it had counted one for each step. There is now one for each *shipment*, which gathers up to 128 MiB for each two threads.

- **No round of its own.** Deliveries travel in the first round of the epoch's writes, which every epoch has. The round in which workers agreed on shuffles is gone, with three of the four meshes.
- **One barrier less for each stage.** Storing begins when the last step ends, between epochs, and the next barrier delivers. A shuffle needed one barrier to begin and one to end.
- **A worker's own share** has objects of its own, which stay in its caches. The other shares bypass the sender's caches, so each row is still written to one bucket and one disk cache. The new cost is one read from the bucket.
- **A stage starts from unmerged layers.** A page of several layers is sorted whole, however many they are. Receivers merge once they have 8 layers for each sender, or 32, and take up to 128 if they are slow. So four workers merge no more often than before.
  A stage waits only for an arrangement that has over 64 left, or whose fetches are 2 s behind.
- **Small output travels in the frames,** up to a 16th of a flush, divided among the workers. A share of under 16 KiB always does: 900 views that catch up on 120 workers would otherwise bring each receiver 100,000 runs in an epoch.
- **The sender holds its objects** through the first commit at or after the delivery (`store/state/received` has the argument).

What remains of the old design is the bound on a sender's memory (`dataflow/runtime/output_queues`), and `throttled_by = 'uploads'`. A sender's own uploads can still be slow, and its view should then say so, and not be refused for falling behind.

A backfill-only worker could do the storing: `store` in `shipment.rs` takes rows and gives pointers, and needs only object names from the owner. [That was built, and lost](builders.md).

## Compared

`7216076e` and the first working commit, as release builds, in turn on a quiet machine with 32 cores. The figures are `ready_total_s` of `seamline bench --check-one-copy`. All views were exact, and staleness peaked at 1.06 to 1.14 s with both.

| | bulk shuffles | stored shipments |
| --- | --- | --- |
| `--workers 4 --threads 2 --rows 100000000` | 3.35, 3.49, 3.49 | 2.97, 3.48, 3.47 |
| `--workers 2 --threads 2 --rows 3000000 --copies 3` | 3.37, 3.83, 4.66 | 4.02, 3.87, 3.83 |
| `--workers 6 --threads 1 --memory 1GiB --rows 40000000 --variant hot-key` | 2.29, 2.66, 2.53 | 2.13, 2.41, 2.27 |

So small clusters neither gain nor lose, within the noise. In `a_receiver_that_stalls_for_thirty_seconds_delays_no_unrelated_scan`, the other view's scan ends during the stall.
**It has not run on many machines, or against a bucket that is short of bandwidth,** where the added read will cost most.

## Wrong guesses

- *Pointers should count toward the frames' cap.* With the simulation's tiny cap, one view in an epoch could then deliver, and stored shipments have no backpressure. A pointer takes about 60 bytes for 2 MiB of rows, so they go free.
- *A stage may end once all that it has received is fetched.* What an epoch delivers is never fetched by that epoch's report, so a view with a steady stream of stored output would never be done. The last 2 s don't count, and only scans' layers count toward the 64.
- *Tests that let few steps run between two commits still do.* They had relied on a full queue needing barriers to drain. They now slow the bucket's writes.

The first two were never built. The new timing also showed [an old fault of the scheduler](bugs/urgent-view-waited-for-its-own-turn.md).

## What a tester found

Thirteen runs under faults, with upgrades and restores in mid-backfill, equalled DuckDB row for row. But behind a bucket whose reads took 0.5 s, a self-join of a live table on six workers of 256 MiB wasn't ready in 38 s, where it had taken 4 to 8.
Its catch-ups were too large for the frames, so each stage stored its output, and the next waited to read that back, round after round. Receivers also fetched one epoch's deliveries after the other.
Now they start all fetches at once, and a catch-up may put up to a flush into the frames, from all senders together. The two changes were made together, so their shares are unknown. `tests/faults/test_slow_reads.py` has the case, with reads of a second.
A stream whose catch-ups exceed that limit can still meet the same wait.

**One check was looser for a while.** A round of a bulk shuffle brought a hot key's owner under 15,000 bytes in the engine's test, whatever the rows. Pointers have no such bound: they took 16,650 bytes there, and 24,667 for twice the rows, against 318,000 for the rows themselves.
A sender's pointers for one receiver are now compressed together (`dataflow/pointers`). They take at most 3,286 and 5,028 bytes, and the test has its first bound again. They still grow with the rows, and that test's keys are all alike, so others will shrink less.

## Can the checks fail?

The simulation caught five planted mistakes within its first 34 seeds:

| mistake | seed | what it saw |
| --- | --: | --- |
| The sender lets go of an object at the delivery | 33 | a commit names objects that aren't there |
| The receiver doesn't hold it | 4 | an object is deleted while the latest commit names it |
| A shipment is delivered before it is stored | 4 | the invariant breaks |
| A delivery moves the positions past later steps | 21 | the invariant breaks |
| A view goes back to its emitted positions, and keeps its shipments | 4 | a row has a negative weight |
