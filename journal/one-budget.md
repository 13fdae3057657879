# One budget of memory

**Problem.** The [ledger](ledger.md) has only clients and views give way. Their shares, the allocator's, a quarter for unflushed runs and a quarter for Kafka came to 5/4,
before any merge. Ten known issues showed workers at up to 2.7 times their `--memory`.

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

## What remains

- Each Kafka consumer has its threads and a producer's batch whatever its allowance, and a quarter of the memory still decides how many tables there may be.
- Scan positions are whole rows where rows agree in their first 64 KiB, and each manifest that is kept has a copy.
- The resident size can be 100 to 300 MiB above the live blocks for a moment.
