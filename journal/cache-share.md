# Why the memory cache got a thirtieth of the memory

**The problem.** With views on state beyond memory, the cache fell to its least, although it may have half of `--memory`. It gets what the rest of the resident size leaves (`seamline/resident.rs`).

```sh
seamline bench --scenario steady --workers 1 --threads 2 --memory 1GiB --variant scattered --rows 6000000 --rate 4000 --standing 300 --seed 1 -- --protection off
```

All figures are of `7216076e` under that load, with mimalloc's options set in its environment, on a crowded machine. They are from the first minute or two after the views were ready. No answers were checked.
*Live* is what the program has allocated and not freed, the cache included. The cache may have 416 MiB.

| MiB | resident | live | cache | kB read for a change |
| --- | --: | --: | --: | --: |
| as it was, two runs | 720 to 795 | 63 to 168 | 31 | 105, 134 |
| **purging from 64 KiB on** | 710 to 805 | 139 to 262 | 96 to 211 | 96 |
| purging each page as it is freed | 700 to 750 | 241 to 301 | 192 to 280 | 88 |

**Wrong guess: the views hold the memory.** All but the cache took about 50 MiB. Nine tenths of the process was free memory, for three reasons.

1. **mimalloc's delayed purge gives back only whole, aligned huge pages.** One cached block keeps 2 MiB resident. The excess was taken from the cache, whose evictions freed nothing, until it was at its least.
   A worker now purges from 64 KiB on, unless it is far below its memory. The price is that its huge pages are split: 30 to 80 MiB of them were left, against 150 to 200.
2. **Freed pages are kept for four seconds,** and count against the cache. Purging at once gave it 75 MiB more, and saved a tenth of the reads. But loading took 10.5 and 11.8 s against 4.7 to 5.6, so it was not taken.
3. **Evictions leave the allocator's pages of 512 KiB sparse.** Even with purges at once, 450 MiB were neither live nor given back. That this is their cause is inferred, and was not measured page by page.
   [It was not.](#the-memory-was-in-idle-threads-heaps)

## Reads

A read from the disk cache no longer clears its buffers first. That was not timed.

**Smaller pages were not built, so the goal of 40 kB for a change is missed.** A block is the unit of checksums, of the cache and of decoding. Blocks of 8 KiB [make scans up to 2.4 times slower](paged-storage.md#the-sizes-of-blocks-compared),
and those of 3.75 KiB [read no less from the device](random-keys.md) than those of 7.5. Reading a page of a large block takes a new format, with a checksum for each.

[Pages](pages.md) have since been built.

## The memory was in idle threads' heaps

With 900 views and `--memory 1GiB` the cache was still at its least, 32 MiB. The process had 780 MiB resident, and 130 live. A walk of the allocator's pages found 668 MiB in pages that threads owned, of which 119 were in use.

**Wrong guess:** *evictions leave the pages sparse,* the third cause above. A pool of frames was therefore not built.

| tried, for 18 s each in one run | resident, MiB | cache |
| --- | --: | --: |
| nothing | 751 to 800 | 31 |
| each thread trims its heap once a second, as it runs out of work | 733 to 764 | 31 |
| and gives its pages up to the other threads | 719 to 736 | 31 |
| and freed pages are purged at once | 701 to 732 | 31 to 59 |
| a debugger has every sleeping thread trim its heap, once | from 706 to 424 | 300, seconds later |

None of the first three reaches a thread that doesn't wake. Some 42 threads that had planned the views' statements held 5 to 7 MiB each. tokio hands work to its idle threads in turn, so a few statements a second kept all of them from ending.
The idle threads of backfills and reads held 50 MiB more: the cache had evicted their blocks, and only a page's owner can release it.

Threads for statements now end after 100 ms without work. The executor's idle threads look every 2 s whether to trim their heaps, and are asked to every 5 s while the cache has less than its share.
In the run at the top of this entry, at 1,500 changes a second, the cache then held 316 to 338 MiB of its 416, against 211 to 226. That is one run each, the first of a debug build. The run with 900 views was not repeated.
