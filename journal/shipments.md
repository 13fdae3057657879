# Backfills' output, apart from the barrier

[Stored shipments](stored-shipments.md) have since replaced this design.

## The problem

A step's output went in the next epoch's frames, and then through the one flush queue that commits use. So each commit waited for a backfill's bytes, and
for the slowest worker's upload of them. To bound that wait, each worker reported its room, the leader cleared senders in turn, and a window followed the
speed of recent flushes. The merging also ran at the priority of commits, beside the reads.

## The options

| | why not |
| --- | --- |
| Each step uploads its own runs, for each receiver | an object, or at least a run, for each step and pair of workers; the next stage would search thousands |
| Receivers merge whatever has come, and tell each sender | a run then mixes senders' steps, all of whose positions must move in one epoch. Across all receivers that is everyone's, so it is the chosen design with more messages |
| Output rides the barrier as before, but a commit names an older, durable cut of an unfinished view | the frames still delay the epoch; and the stage, the backlogs and compaction would each need an older cut too |
| **Shipments** (`dataflow/runtime/shipment.rs`) | chosen |

Only the last was built. A shipment is a second, slower pipeline of the same exchange, on links of its own and in idle time. All workers begin one in the same epoch and
ingest it in the same later epoch, which two bits in one more round of frames decide. The leader knows nothing of it. A slow worker slows the shipments, and so every
backfill that sends it rows, but no commit.

- **Steps don't wait for it.** A backfill has the positions that it has emitted, which commit, and those that its finished steps have reached.
- **Small output isn't uploaded by itself.** Up to 2 MiB for all views together stays in memory for the next commit. Otherwise each stage of a small view would wait for the bucket.
- **A hot key's owner** is sent a bounded part in each round, and stops receiving while it stores. That replaces room and clearance.
- **A pause, or a view's joining, recalls its part.** Every worker does that in the same epoch, and drops the rows when they come.

## Compared

The commit before (`bbc995d`) and shipments (`23ddc7a`), alternately on one VM for each row:

| `seamline bench --check-one-copy` | | in the barrier | shipments |
| --- | --- | --- | --- |
| `--workers 3 --threads 2 --rows 100000000` | most staleness, s | 1.47, 1.32 | 1.14, 1.17 |
| | the eight views, s | 5.89, 4.58 | 5.48, 4.86 |
| `--workers 2 --threads 1 --rows 50000000 --copies 2 --together --scenario slow-store` | most staleness, s | 3.13, 3.22 | 2.69, 3.16 |
| | until the last is ready, s | 17.6, 15.5 | 15.6, 20.5 |

Staleness during backfills is lower, and time to ready is the same within the noise. Neither was run with many workers, or with a store that is short of bandwidth.

## Wrong guesses

- *A view has caught up when what it has emitted is under half a second old.* Behind long epochs that is never so, as a shipment takes an epoch to begin and
  one to be ingested. It now counts if the steps had caught up when their shipment began.
- *Rounds can be sized by the flush.* The simulation shrinks flushes to 1,000 bytes. In seed 51 a view of `now()` yielded 45 KB in each step, whose shipment then took a hundred
  rounds and 5 s; it never caught up, and was refused. Rounds and the receiver's buffer are bounds on memory, and now follow from that.
- *Catching up can go on while its last output is shipped.* It then yields one step's output for each epoch, most of which cancels. Now it waits, unless it is 5 s behind.

## Can the checks fail?

The simulation checks the backfill's invariant after every epoch, and counts the shipments that a failure or a move cut short. Four mistakes were planted, and each was caught:
positions committed ahead of their shipment (seed 8), runs ingested into an earlier commit (34), a recalled shipment ingested (13), and one ingested without agreement (18).
