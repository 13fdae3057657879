# Memory as a bound, and faults that spread

## Memory

`tests/capacity/test_memory.py` gives one worker 256 MiB, and reads its resident memory from outside.

| | first try, MiB | now | what it took |
| --- | --: | --: | --- |
| a join key and a group of 400 MB, with a cache of 64 MiB | 356 | under 250 | see below |
| 60 streams of 5 MB batches | 580 | under 175 | reading gRPC's frames ourselves |
| an `INSERT` with 18 MB of `VALUES` | 3,020 | refused | a syntax tree is 160 times its text |

**A statement that is too large is refused, and not spilled.** It lies in one epoch, which every view must then work
through before anything commits. Spilling would have saved the memory and lost the five seconds.

**Those who wait for memory must never wait for each other.** Two `COPY`s that each hold half a pool would. So one that finds
the pool full waits to be the only large one. A read never waits, as the other side of its own join may hold the pages: it
takes a smaller page.

Wrong guesses: *the hot key's excess is the allocator's.* Returning freed memory at once took 356 to only 335. The rest went
with bounding a lookup's 32 fetches by bytes and making a scan's page follow `--memory`, which were changed together.

## Wide values in one-off reads

DataFusion bounds a batch at 8,192 rows, whatever their width, and reserves nothing for the batches that its operators fill. A join
of 2,000 rows to one of 300 KB took a worker of 512 MiB to 1,798 MiB (`pytest tests/capacity/test_wide_rows.py -k a_read`).

| option | why not |
| --- | --- |
| String views throughout | A join's copies become free, but repartitioning and filters compact views again, into buffers of 8,192 rows |
| A join of our own | It would mend only joins: repartitioning, `unnest` and window functions fill such batches too |
| Metering each poll of a read | One call of `take` can allocate gigabytes, and an allocator can't refuse |
| **Gauges, and a restart with smaller batches** (`sql/read/batch_size.rs`) | chosen |

Widths can't be known beforehand, as expressions make them. So they are measured on their way into each operator that buffers or
repeats rows. A read that has already returned rows can't start again: it reserves the worst case or gets `53200`. The probe side
of a join on a unique key is never repeated, so a rare large value in it costs only its size.

The first version still reached 1,390 MiB: a nested loop join follows the size of its *input* batch, and `unnest` expands a row whole.

## An `UPDATE` without its key

A background scan could find the rows and patch them with later changes, as a backfill does. It finds only *keys* instead,
and the statement then runs as any other, in one epoch, against the latest rows. So atomicity and increments need no new
argument, and nothing is carried between epochs but a cache. The statement's own worker sends it again until the search is done,
so one that is cancelled can't land later. A filter with `random()` would be passed twice, and still scans in the epoch.

## The page cache

Mapped files looked free until they were larger than the machine. On workers with 4 GiB and 10 to 18 GB of cache, whose disks
read ahead 8 MiB, each page fault of a lookup read 4 to 5 MB. A live load of 25,000 changes a second fell 7 minutes behind,
and a bulk load committed nothing for 9 minutes. With `MADV_RANDOM`, and `MADV_WILLNEED` for blocks that are scanned, a fault
read 10 KB, and that same bulk load went on at 190,000 rows a second. [Beyond memory](beyond-memory.md) goes on from there.

## Damage, and a full store

**A write over damaged rows is turned away before it is admitted.** Failing it inside the epoch would take a vote in every
epoch, and for a stream, taking back an offset that later batches already follow. So the first such write still costs a
recovery, and the next generation reads each write's old rows first.

**A reserve alone doesn't let a `DROP` through,** as the flushes that are stuck ahead of it would use it up. The leader gives
those up with their generation, and puts the drop in the next one's first barrier.
