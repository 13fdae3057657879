# Stopping an expression, and bounding its memory

**The problem.** `regexp_count(repeat('a', 1000000), 'a*b|a')` takes a quarter of an hour on one row. A timeout answered the client and left the
thread working; in a view, nothing committed. `string_to_array(repeat('a', 260000000), NULL)` took a 1 GiB worker past 4 GiB.

## Stopping

| option | why not, or why |
| --- | --- |
| A token passed to each kernel, which returns `57014` | Three places turn errors into something else: a view records a failing row, `OrNull` gives NULL, constant folding keeps the call. Each would have to tell a cancellation apart, and so would every later one. Iterators and comparators can't return it. Not built |
| Evaluate on a thread that can be abandoned | The thread goes on working. Not built |
| **A thread-local condition, and unwinding** | `core/cancel.rs`. Nothing between the checkpoint and the caller sees it, so it can't become a row's error |

Reading or writing a string is a checkpoint, so only kernels that do more than linear work need their own. Progress is counted in bytes and not in
time, which costs no clock and repeats in the simulation. The same count gives two budgets: a page whose filter proves costly starts again on the
background threads, and an edit, which runs inside an epoch, is refused.

**Regular expressions had to be rebuilt.** One search of the `regex` crate can't be interrupted, and takes the text's length times the pattern's. We now
step its lazy DFA ourselves. It has no groups, so a match is divided afterwards, as PostgreSQL does it. That also removed the known differences in what
groups capture, and the refusal of patterns that mix greedy and lazy parts.

## Memory

Estimating each kernel's needs would have to be right for every kernel, for ever. Instead the allocator counts each thread's bytes, and at a
checkpoint a statement reserves what it has grown by, from a quarter of `--memory` (`core/memory.rs`). Prepared statements and plans are measured the same way.

A view can't use that pool: a row that failed because others held the memory would not fail again when it is deleted, and its error would stay. So views
have only fixed limits, the same on every worker: 64 MiB for a value, and 256 MiB for a batch, which is halved until it fits.

`pytest tests/capacity/test_hostile_reads.py -rP` prints the peaks, on workers of 512 MiB: 246 MiB for thirteen statements with large values, 155 to 190 for
cursors or 32 large values at once, and 376 for prepared statements of 2 MB, most of it the tokens of the one being parsed.

**Wrong guesses.** *Meter each poll of a read's task.* DataFusion's own growth in that poll would count twice, and a sort would fail instead of spilling.
*One limit for the whole pool.* Idle prepared statements filled it to the last 150 KB, and then another client's first `SELECT` failed. They may now
take three quarters.

**Not covered.** DataFusion's joins copy a wide value into each of a batch's 8,192 rows without asking any pool. In a view, an expression that holds many
large values at once is bounded only by their number times 64 MiB. Costly reads that nobody cancels can occupy all of a worker's query threads.
