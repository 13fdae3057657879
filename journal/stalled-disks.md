# Not waiting for the cache's disk

**Problem.** [Among 24 machines](where-the-time-goes.md#what-stands-in-the-way), one worker's disk took over 15 s for single requests, and all views became 35 s stale. The bucket had all that the commits needed.

Four calls could wait for the disk:

| call | who waited | now |
| --- | --- | --- |
| the write of an object that is uploaded or fetched | the commit, the epoch or the read | It goes on behind its caller after 0.1 s. Its bytes are read from memory until it ends. Beyond 32 MiB or 64 such writes, more are dropped. |
| a read that the page cache can't serve | the same | After 1 s it is a miss, and so is each further one until it has ended. |
| `open`, even of a file that isn't there | a thread of the executor | A file that the index lacks isn't looked for. Any other is opened with `RESOLVE_CACHED`, or else on the blocking pool. |
| `unlink`, in each commit's sweep | a thread of the executor | One thread of the blocking pool deletes. |

The last two were not in our first list. The leader had logged that the worker got "no processor for 79% of the time", which means that the executor's own threads were blocked.

| not chosen | why |
| --- | --- |
| Every write goes behind at once | Merges and backfills can outrun a sound disk. They would fill any queue, and what was dropped would later be fetched within epochs. So they wait for up to 5 s, and prefetches for ever. |
| Leave the worker out sooner | That costs a failover for a stall that may end by itself, and a cluster of one has nobody to take over. A disk that keeps failing its probe still has its worker left out. |
| Ask the disk and the bucket at once | Each read of the disk would cost a request. |

**Tests.** `tests/faults/test_stalled_disk.py` blocks writes with FIFOs, and reads with leases. We have not stalled a real device.

## Writes have threads of their own

At first a write that went on behind its caller kept a thread of the caller's blocking pool. An epoch's has only three more than the worker has cores, and its requests to a store that is a folder need them too.
We slowed the cache's files with a preloaded library. With an empty cache, stalled writes and upserts into eight tables, nothing was committed in 15 s. So writes, deletions and probes now run on a pool that does nothing else.

## What can still wait

Reads still use their caller's pool, as that bounds their number and keeps a backfill's from queueing ahead of an epoch's. With a warm cache and stalled reads, the same upserts were not committed in 20 s, whereas one table's took 2 s.
That was with a folder. A bucket needs such a thread only to look up its host's name, which we have not tried. The cure is a second bounded pool for each class of work.

The disk is also waited for by a page fault in the program's own binary or a write to its log, if those are on the same disk; rows that a query spills; and a store that is itself a folder on that disk.
