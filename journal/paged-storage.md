# Small blocks, and a cache of our own

## The problem

A stored block was about 0.5 MB, column by column, in a memory-mapped cache file. That was fast while the data fitted in memory,
and had four faults, all from leaving memory to the kernel:

- Mapped bytes can't be verified, as they may change after the check. [One flipped byte](bugs.md#a-damaged-cache-corrupted-committed-data) reached committed data.
- A cold update read a page of each of its 15 columns, by page faults on the threads that barriers wait for.
  Some 460 lines [steered the kernel](beyond-memory.md) with `mincore` and `madvise`, and `--memory` counted none of it.
- Block bounds were cut at 64 bytes, so with URLs as keys one point read fetched a whole table.
- Each fetched block cost a mapping, and a restarted worker checksummed a whole block before it read one row.

## The design

It is an SSTable with columnar data blocks. What was a block is now a **segment** (`store/segment`): blocks of about 32 KiB, each with all
columns, and an index with their checksums, the shortest keys between them, and a Bloom filter. A segment is the unit of the manifest and
of requests to the bucket; a block or an index is the unit of disk reads, verification and caching. The blocks have the old format, so the
code that searches and unpacks them is unchanged.

- **Reads are batched** (`store/read/locate.rs`). A lookup searches what is in memory, and lists the rest for all its keys and runs.
  Each batch tries `RWF_NOWAIT` first, starts all reads that would block, and waits for them on a blocking thread.
- **The memory cache** is `quick_cache`, which is scan-resistant, has no threads, and so repeats exactly in the simulation. `foyer` would
  also have replaced the disk cache, but that needs no format or index of its own: a file mirrors its object, and a hole fails its checksum.
- **The filter** is Parquet's split-block Bloom filter (`sbbf-rs-safe`), whose bits a specification fixes. It has 8 bits a key.
- **Reads are buffered, not direct.** Memory that the machine has to spare is then a second cache for free, and nothing depends on it.

## The sizes of blocks, compared

One thread of an EPYC VM, 8M rows in seven runs, one run each; these machines' speed wanders by a third. Times are of the processor, in ns a row.
Scans read three columns. "Disk" has a memory cache of a sixteenth of the table, and files in the kernel's cache. "Whole" is the old layout,
read through the new cache.

```sh
cargo run --release -p seamline-store --example layouts -- /tmp wide 8000000 8 16 32 64 4096
```

| table | block, KiB | bytes a row | write | cached scan | disk scan | cached lookup | disk lookup | its reads | their KiB |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 6 columns | 8 | 13.1 | 54 | 5.9 | 9.8 | 3,081 | 5,496 | 1.16 | 11 |
| | 16 | 13.1 | 47 | 5.4 | 8.6 | 3,217 | 5,405 | 1.06 | 18 |
| | **32** | 13.1 | 47 | 4.6 | 8.3 | 2,707 | 6,602 | 0.91 | 27 |
| | 64 | 13.2 | 87 | 4.6 | 6.6 | 1,988 | 6,515 | 0.71 | 38 |
| | whole | 12.2 | 84 | 6.7 | 7.6 | 2,280 | 5,594 | 0.17 | 45 |
| 14 columns | 8 | 63.5 | 276 | 18.7 | 41.5 | 6,618 | 11,744 | 1.30 | 11 |
| | 16 | 60.2 | 335 | 10.9 | 22.8 | 5,514 | 9,988 | 1.43 | 21 |
| | **32** | 58.2 | 277 | 8.3 | 17.1 | 5,784 | 13,462 | 1.37 | 36 |
| | 64 | 56.8 | 259 | 5.9 | 13.4 | 5,070 | 12,528 | 1.27 | 64 |
| | whole | 55.1 | 231 | 5.6 | 13.0 | 4,586 | 23,304 | 0.38 | 202 |
| URLs as keys | 8 | 116.2 | 494 | 16.6 | 53.8 | 8,367 | 10,221 | 1.22 | 10 |
| | **32** | 113.0 | 631 | 7.6 | 26.2 | 6,957 | 10,850 | 1.46 | 42 |
| | 64 | 112.6 | 566 | 9.0 | 25.9 | 9,518 | 13,376 | 1.40 | 78 |

The tables are so small that a batch of 2,000 keys shares whole blocks; in a large one each key would read its own 0.5 MB. Below 32 KiB, wide
rows pay for each block's footer and dictionaries in every scan. Above it, a lookup reads twice the bytes for little. Requests to the bucket are
the same in all: with empty caches, one key costs one segment of each run.

**The price** at 32 KiB is a fifth to a quarter more for a cached lookup, whose binary searches no longer wait for memory side by side, and half as much
again for a cached scan of a wide table. A narrow scan from the disk reads every column, where the mapping read three.

**The standard run** hardly notices, as operators cost more than scans. These are the eight views' seconds on four 8-core VMs, each of which ran
all four in a different order (`seamline bench --workers 3 --rows 150000000 --rate 75000 --seed 77 --check-one-copy`):

| | VM 1 | VM 2 | VM 3 | VM 4 | mean | tables, MiB | most memory, MiB |
| --- | --: | --: | --: | --: | --: | --: | --: |
| mapped (`e73e8d8`) | 5.93 | 6.97 | 6.34 | 6.55 | 6.45 | 3,224 | 471, and the kernel's cache |
| whole blocks, our cache | 5.44 | 8.23 | 6.98 | 7.22 | 6.97 | 3,218 | 2,494 |
| **32 KiB** | 6.50 | 9.36 | 6.14 | 5.91 | 6.98 | 3,302 | 2,314 |
| 64 KiB | 7.40 | 9.26 | 5.87 | 5.63 | 7.04 | 3,333 | 2,377 |

That is 8% slower in the mean, and the same in the median; the spread between runs is larger than either. All answers were exact, but for the mapped
run on VM 2, which was ended during its checks. Loading took longer in each pair: 17 to 29 s against 12 to 17. It did with whole blocks too, so we suspect the cost of filling the cache.

## With state of eight times the memory

One worker of two threads with `--memory 512MiB`, in a control group of 640 MiB that also counts the kernel's cache, and a folder store of
about 5.3 GB. Each column is one run on a VM of its own. **All were stopped before their end, so no answers were checked,** and staleness is the highest
of samples 10 s apart. The mapped engine is also an hour's other changes older.

```sh
seamline bench --workers 1 --memory 512MiB --rows 200000000 --rate 50000 --seed 5                      # standard
seamline bench --workers 1 --memory 512MiB --rows 75000000 --rate 10000 --seed 5 --variant scattered   # updates to any key
```

| | standard: mapped | `d8ca550` | `4c751c1` | scattered: mapped | `d8ca550` | `4c751c1` |
| --- | --: | --: | --: | --: | --: | --: |
| loading, s | 104 | 241 | 50 | 87 | 252 | 40 |
| the standing views, s | 82 | 68 | 130 | 121 | 99 | 118 |
| `speeding`, s | 13 | 15 | not reached | not in 380 | 19 | 6.7 |
| `carrier_bids`, s | 313 | 125 | not reached | | 95 | 13 |
| staleness under the load, s | **14.7** | **5.4** | not reached | **69** | 4.2 | 2.3, in 30 s |
| page faults a second | 9,000 to 15,000 | about 1 | | about 20,000 | about 1 | 0 |
| most memory, MiB | 349 | 445 | | 304 | 396 | 395 |

The scattered load, which the mapped engine couldn't carry, is now carried. It takes 20,000 to 30,000 reads a second for 10,000 changes: two to three for each,
with those of 30 views, the merges and the scans counted in. That is 700 to 950 MB a second, so small blocks ask much of a disk.

Wrong guess: *Bloom filters make inserts free.* Loading at `d8ca550` read 1 GB a second. Hundreds of new keys fall at the end of each partition, and with 3% of
false positives one of them nearly always passes. Since `4c751c1`, a run isn't searched for keys above its highest, which the manifest already had.

**A disk cache of half the state** (`-- --cache 2700MiB`, at `d8ca550`) took 321 s to load instead of 241, and 137 s for the standing views instead of 68. The load then
fetched 280 MB a second from the store, at up to 4.6 s of staleness. A full disk cache fetches a lone block instead of its segment; the run without that rule
was killed for its memory, and the one with it reached 553 MiB.

**From empty caches** (`--scenario cold-cache`, at the standard run's size above), the first three views took 8.2 s against 6.1 s warm. The scenario then stopped,
as the caches had refilled before the fourth view was created. We don't know what filled them.

## What is still wrong

- On tables a little larger than memory, capacity fell by about half. [Cache costs](cache-costs.md) has the causes, the cures, and later runs.
- **Scans from the disk read all columns.** Very wide tables would want their large columns in blocks of their own.
- Opening a file of the disk cache still blocks the thread that does it.

## What went wrong on the way

- **A key may be larger than memory.** A lookup used to hold every block of its keys, which cost nothing while they were mapped. Now
  segments and blocks that lie within one key stay unread (`store/read/gap.rs`). Their bounds and the sums of their weights are enough to count
  the key, and to bisect past its deleted rows.
- **A lookup of scattered keys held a block for each.** It now copies the few rows that it wants out of what it has read.
- Wrong guess: *a quarter of `--memory` is a safe size for the cache.* Workers of 256 MiB reached 337 MiB, as other work may use most of the memory
  for a moment. The cache now takes what the rest leaves, up to a half, and leaves 192 MiB alone for bursts. Without that reserve the same tests reached 319 MiB; with it, 293.
