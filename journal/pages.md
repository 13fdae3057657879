# Pages: small reads from large blocks

**The problem.** A lookup that misses the memory cache reads, verifies and caches a whole block of 30 KiB for one row. [Smaller blocks](paged-storage.md#the-sizes-of-blocks-compared) make every scan up to 2.4 times slower,
in memory too. So only keys of text had [blocks of a quarter of that](random-keys.md), and only in runs that were written once the worker had twice its cache's worth of state.

| option | |
| --- | --- |
| small blocks everywhere | Scans pay for each block's footer, dictionary and place in the cache. |
| a checksum for each 4 KiB of a block as it is | Its columns lie one after the other, so a row still takes a read for each. Not built. |
| **pages that are cut from a packed block, and put together again** | Built (`store/block/pages`). It replaces the small blocks. |

## The design

A page is an ordinary block, with a slice of each of its block's packed columns. So the code that searches and unpacks is unchanged, and nothing is packed twice. A scan reads all pages in one piece, verifies one checksum,
and copies the slices back into the very block that the writer had. In memory there is no difference at all. The segment's index lists each block's pages, and that list is decoded only when the block is not cached.

Pages are written only by a worker with more state than its memory cache can hold, and only for runs that are looked up. A block stays whole if pages would add over an eighth to it, as a large dictionary in no order does.

## Figures

The run with `--variant scattered` of [local indexes](local-indexes.md#figures), under the same conditions, one run each. All were exact.

| | kB read for a change | µs a change | the memory cache, MiB |
| --- | --: | --: | --: |
| local indexes alone | 108 | 348 | 32 |
| and pages | 80 | 312 | 32 |

Tables took 651 MiB against 609, and indexes 592 against 541; the run with pages was twice as long. **What pages cost a scan from the disk was not measured.** It is one more copy of each block, and those bytes.

**Wrong guess:** *all blocks are near their aim.* A segment's first block was sized for rows that shrink to a third. Where rows don't shrink it had 90 KiB, and so no pages, which in a test nearly doubled the bytes of a lookup. It is now sized for a half.
