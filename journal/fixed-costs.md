# What a change costs outside the views' flows

**Problem.** A change should cost at most 20 µs of processor time with 900 views, but [seven views already cost 13.6](pending-totals.md).

## How it is measured

`seamline bench --workers 2 --threads 2 --memory 8GiB --rate 25000 --standing 900 --scenario steady`, with each thread's time from `/proc`.
`--binary` starts the cluster from another release, so that both get the same load. The standard views have under 30 different keys between them, which flatters whatever
views share. In `--variant diverse` they have over 400, with their own expressions and filters, text keys, numerics and NULLs.

All figures are from three cores of a crowded VM, where equal runs differ by a quarter. "Before" is the engine of `dc78ed2b`, and "after" has only this entry's changes, without fused views.
Every run was exact.

## Result

µs a change, with `--rows 1000000`. The *floor* is the threads `clients`, `queries`, `peers` and `memory`, and the coordinator. **Its goal was 4, and is missed.**

| | before | after |
| --- | --- | --- |
| 900 views, in turn: the floor | 13.7, 15.3, 11.7 | 9.0, 8.0, 8.8 |
| all of it | 48.8, 52.3, 42.2 | 45.9, 40.7, **42.9** |
| 300 views, both at once on the same cores: the floor | 13.3, 10.9, 12.6 | 8.5, 7.1, 7.7 |
| epochs and storing | 18.7, 21.0, 20.8 | 18.1, 20.5, 19.4 |

## Small reads

Most of the floor was not ingestion: at 10 changes a second it hardly fell. It was the benchmark's 18 probes and 5 listings of views a second.
Each change below serves another statement, so that statement shows its gain, on top of that of the first row. These are ms of all nodes' processor time, with two workers and 900 views, for a statement every 5 ms.

| change | statement | before | after, twice |
| --- | --- | --: | --: |
| A short query is parsed and planned on its session's thread, and starts again elsewhere if that takes 2 ms. One that only copies rows is also started there | a view's row by key | 2.4 | 1.2, 1.9 |
| A `LIMIT` without an order skips DataFusion, and asks its own worker first. It used to ask all and drop the calls, which closed their links, so the next read dialled again | `LIMIT 1` | 3.0 | 1.1, 1.7 |
| No view's plan is walked unless a source has an error, columns aren't made as text, and most floats are printed directly | `seamline.views` | 10.7 | 4.3, 6.5 |
| The offsets are gathered once for a commit, and filtered without DataFusion | `seamline.source_offsets` | 4.0 | 1.4, 2.0 |

With pgbench, prepared reads of a table by key went from 767 µs to 350 and 427 on one connection, and from 397 µs to 291 and 350 on sixteen.

## Memory

- **Wrong guess: small blocks take mimalloc's slow, aligned path.** Nine tenths of the samples in `mi_wmalloc_small` were on one load, of a free block's link: a cache miss, as mimalloc reuses
  a freed block last. A cache for each thread (`seamline/thread_cache.rs`) took that function from 6.3% of all time to 1.2%, but the whole allocator only from 13.6% to 11.3%.
  With it, and with columns measured without allocating, epochs and storing cost 2 to 7% less. The two were not measured apart.
- **Wrong guess: page faults come from purging too soon.** With purges put off for 100 s, three quarters of the faults went, but a change cost 56.5 µs against 57.2 at 5M rows, and 47.3 against 46.8 at 1M.
  Workers took 100 to 270 MiB more, so the delay stays. The costly faults clear new huge pages, as the caches of a young cluster grow by 19 MB a second.
- **The watcher of memory** keeps its file open, and sleeps longer while gigabytes are free: 0.5 µs to 0.1.

## What lost

- **The program's code on huge pages,** remapped at start by a preloaded library. With seven views a change cost 12.4 and 11.7 µs against 11.4 and 13.0, and each process 170 MiB more.
- **Thin LTO with one codegen unit** was given up after 32 minutes of building `0a942d44` on three cores, of which the last crate alone had taken 15, on one thread. Its gain was never measured.

## Nexmark

`peers/run nexmark`, once each, in thousands of events a core-second. All 23 answers were right in both.

| | geometric mean | q16 | q15 | q9 | q20 | q21 |
| --- | --: | --: | --: | --: | --: | --: |
| `0a942d44` | 256 | 38 | 98 | 131 | 146 | 193 |
| `dc78ed2b` | 347 | 137 | 571 | 146 | 128 | 172 |

No query is under 100,000, but the mean is 1.36 times the first release's, **where the goal is twice.** Even the cheapest query reaches only 740, as the tables themselves must be stored.
q9 and q20 store wide rows several times: their time goes to copying strings into fresh memory (page faults are a quarter of q9), to writing each object to both the store and the disk cache (13%),
and to trying dictionaries on strings that never repeat (6 to 9%). q21 matches the same regular expression twice.

## What is left

- **The floor's profile is flat.** Threads are switched 2,400 times a second, and sleeping and waking take a fifth. Decoding and forwarding batches take another, links 8%, parsing and planning 8%, and the status of views 8%.
  Reading small batches only every 100 ms might save 1.4 µs, by an estimate, at the price of that much staleness. It was not built.
- **A prepared statement is still planned for each execution,** unless it is [a lookup](serving.md), and a view's layout decoded for each read.
- **An idle cluster** of two workers with 900 views takes 80 to 120 ms of processor time a second. An epoch without data is about 2.5 ms of that for a worker. One that changes a row of all 900 took it 50 to 75 ms.
- **A view with a filter on `now()` costs 1 ms at every commit,** even if no row expires: it searches 128 ranges, and stores its bound 128 times. Only commits can be read, so the clock no longer moves at the other barriers.
- **Beyond memory a change takes 2.2 disk reads,** merges included, where the goal is one: `--workers 1 --threads 2 --memory 384MiB --variant scattered --rows 26000000 --rate 3120`, with 1.7 GiB of state. Nothing here addresses that.
