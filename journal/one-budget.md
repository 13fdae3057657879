# One budget of memory

**Problem.** The [ledger](ledger.md) has only clients and views give way. Their shares, the allocator's, a quarter for unflushed runs and a quarter for Kafka came to 5/4,
before any merge. The known issues showed workers at up to 2.7 times their `--memory`.

> The shares that holders keep on a full node add up to the whole at most. Beyond its share, each only borrows what is free.

The table is in `core/memory/budget.rs`. Unflushed runs and Kafka's batches may still take a quarter while that is free, and get 3/32 and 1/16 on a full node.
Writers' pages of very wide rows take turns within 1/16, and one page more.

| option for the writers | why not |
| --- | --- |
| a semaphore for all pages | a merge that waits for fuel would hold it against small merges, and ordinary pages are bounded by the threads |
| the headroom that backfills' steps wait for | an epoch that spills would wait behind a step, which may take 30 s |
| **a queue with a lease, for large pages alone, that flushes pass** | chosen |

## A wrong guess

The guess was that the sum of the shares caused the overruns. It caused few. A build that noted the stack of each block of over 24 KiB showed this at the peaks, on one worker:

| load | `--memory` | peak, MiB | what held it |
| --- | --- | --- | --- |
| scans beside merges of rows of 18 MiB | 256 | 257 | [blocks and keys that a page didn't need](bugs/pages-held-needless-large-rows.md): 198 |
| thirty rows of 4 MB that begin alike | 256 | 694 | [bounds](bugs/bounds-repeated-their-beginnings.md): 712 allocated |
| seed 76304429 of the fuzzer of sizes | 256 | 455 | bounds: 306 |
| a crowd of large writes and reads | 768 | 859 | [copies of three `string_agg`s](bugs/unreserved-copies-of-a-concatenation.md): 532 |

What the budget gains by itself was not measured.

## Peaks in the tests

The harness and chaos allow 1.25 times `--memory`, though the promise is 1. They can't be held to that yet. At first, in one run of the tests of memory, on a debug build and crowded cores,
3 of 101 lives of workers passed their memory, by 4% at most. In repeats, seed 2 of the fuzzer of sizes reached 289 MiB of 256. The ledger acted only once the memory was reached.

Much of such a peak is freed memory that is still resident. Giving that back before each large allocation near the limit, and not only every 20 ms, was not enough by itself:

| load | `--memory` | peak without, MiB | with |
| --- | --- | --- | --- |
| the crowd of large writes and reads, one run | 768 | 827 | 781 |
| seed 2, the worse of two runs | 256 | 289 | 292 |
| thirty rows that begin alike, the same | 256 | 264 | 235 |

Then CI saw seed 2 at 351 MiB. Its peaks, on a debug build at a load of over 100 on 32 cores:

| change | runs | peak, MiB of 256 |
| --- | --- | --- |
| none | 20 | 252 to 312 |
| the allocator keeps no freed memory at all, alone | 5 | 221 to 270 |
| [wide rows travel as blocks](bugs/wide-rows-travelled-loose.md), and large allocations give freed memory back from 3/4 of the limit on | 10 | 248 to 296 |
| the same, and [none is kept within 192 MiB of the limit](bugs/freed-memory-stayed-resident.md), the ledger acts a sixteenth early, and a digest makes no copy | 12 | 229 to 257 |

Giving memory back late left up to 125 MiB beyond the live blocks, and never keeping it 75. The likely reason, not shown directly, is that pages of small blocks are placed in what was kept, and are then resident as a whole.

In single runs of some 200 tests of memory or of small workers, only two then passed their memory: idle sessions at 1.03 times, and streams' dictionaries at 1.02. The crowd reached 771 MiB of 768 before
the limit of six minutes ended it. That is too few runs, and too little margin, to lower the tolerance.

## What remains

- Each Kafka consumer has its threads and a producer's batch whatever its allowance, and a quarter of the memory still decides how many tables there may be.
- Scan positions are whole rows where rows agree in their first 64 KiB, and each manifest that is kept has a copy.
- Seed 76304414 stayed under 270 MiB, but had not ended after six minutes on a debug build.
- The resident size can be 80 to 200 MiB above the live blocks for a moment.
- With a hundred keys of 1 MB, segments' bounds held 99 MiB, and the writing of their listing 61. Larger segments would only move the size at which that begins.
- The slow `string_agg` over wide rows waits for little: its worker computes for about 70% of that time.
