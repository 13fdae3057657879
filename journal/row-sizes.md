# Rows that take more than they seem to

**Problem.** Work was cut by a guess at the size of rows: the table's average, the stored bytes, or the bytes that a client sent. Each guess could be
wrong a thousandfold. A stream, a source or a merge then brought the same work again after each restart, so the worker never came back.

> A batch is charged what it will take in the form in which it is worked on. What can't be known beforehand is loaded in slices, and counted as it comes.

## What is known beforehand

A block knows how many columns it was written with, so every size that the store gives includes the missing values that its rows will be padded with.
It also knows its longest strings. Where a row may be far above the block's average, its own lengths are read. Guessing remains only in how many writes go
into an epoch (`RowSizes`), where a wrong guess costs time and nothing else.

## What is counted as it comes

| work | what is counted | beyond the limit |
| --- | --- | --- |
| a lookup | the blocks that it has read and holds | it gives up, and its caller takes a quarter of the keys (`store/read/slices.rs`) |
| a page | each run's bytes | the page ends there |
| an epoch's puts | the rows with their weights, hidden keys and added columns | they go in passes (`dataflow/write/outbox.rs`) |
| values that an upstream log left out | the owners' answers | the pass is cut to a quarter |
| the changes that puts make | their bytes, on all threads | they are spilled, and the table's readers trail (`dataflow/write/spill.rs`) |
| a view's expressions | the thread's allocations (`memory::limited`) | the batch is halved; for one row, the view fails |

## A write that is too large for an epoch's memory

| option | why not |
| --- | --- |
| refuse it | a stream or a source sends it again for ever |
| look up the old rows' sizes before admitting it | a second lookup and a round trip for every write, and the rows may change in between |
| spread it over epochs, and hold commits meanwhile | every view must still work through it before anything commits, and a statement or a batch would need what only a source has: a way to take back a part |
| **one epoch, in passes, with the changes spilled** | chosen |

The epoch was already the unit of atomicity, and a table could already ingest stored runs and have its readers trail. So there is no new state to recover.
A worker with more than one pass takes its turn while the others wait. That keeps the order of writes as it was, so two large writes never interleave.

The price is time. Nothing commits while such an epoch runs: 2.8 s for 400 MB of old rows, with a debug build on a busy machine
(`test_a_write_that_replaces_the_few_wide_rows_of_a_table_stays_within_memory`). Staging the passes in the background would mend that.

## A view's huge row

An error of the row would have to be the same on a worker of any size, or a retraction would not cancel it. A fixed limit on a row would be too small for large
workers or too large for small ones. So it is the *view* that fails, by what its worker measures.

## What the ledger adds, and what remains

Each bound above is a share of `--memory`. They stay, as the sizes of pieces of work: they go by the rows alone, so the simulation reaches them too. What adds
them up is the [ledger](ledger.md), to which [all work on views is charged](views-in-the-ledger.md). These are in no account, and show only in the node's total:

- Blocks that a lookup or a page found in the memory cache, or had fetched from the bucket, and holds after the cache has let them go. A lookup gives up sooner when the node is short.
- An epoch's puts and their changes, which have only the shares above. Passes from many workers to one owner add up, where all keys are in one partition.
- Flushes and merges. A merge holds a block of each run, and about six copies of the row in hand.
- Scan positions and the bounds of segments. They are cut short, except between rows that agree in all their first 64 KiB, or where a key itself is that long.
