# One ledger of memory

**Problem.** Each kind of work had a share of `--memory` and a counter of its own, charged with an estimate. Nothing added the counters up, and whatever nobody had
thought of was not counted at all: plans, savepoints, sockets' buffers, the input of a window. Thirty inputs got past those limits.

> While a node holds more than its `--memory`, its largest accounts are overdrawn, and only those.

## Measuring

An account is a client's connection, a stream, or a piece of work on a view. What it holds must be right although its memory is allocated on many threads, and freed on others.

| option | why not |
| --- | --- |
| reserve an estimate wherever memory is taken | it is what we had; each new buffer is a new hole, and libraries reserve nothing |
| add up what each poll allocates, less what it frees | a page that one task makes and another frees is charged for ever to the first, and hides as much of the second's |
| a heap of the allocator's for each account | each has pages of every size, so an idle connection would cost megabytes |
| a tag on every block | sizes that are powers of two would all move up a size class, on the epochs' path too |
| **a header only on an account's blocks, told by their alignment** | chosen (`core/memory/allocator.rs`) |

The node's own blocks cost a test of one bit. An account's cost 8 bytes, or their alignment if that is more. Blocks that are read from the disk cache are their reader's,
but a client has a *rebate* for each while the memory cache keeps it. Charging them to the node instead let a crowd of readers hold any number.
What C libraries take is in no account, but the ledger also sees the resident size, fifty times a second.

All of that size counts, the cache aside. An eighth was once taken off, for memory on its way back to the system. But from three quarters of the memory on, the allocator gives back
at once what it can, and each thread trims its own heap when it runs out of work. What is left is lost to fragments, and the allowance only used up half of the slack.

## The last resort

The cache shrinks first. Then `core/memory/rule.rs` picks the fewest and largest accounts that cover the excess. Clients together always keep 3/8 of the memory, and views
1/4: otherwise a burst of the node's own work would fail statements that have nothing to give back.

An allocator can't refuse, so giving way is the owner's job, at the places where work can already be cancelled. Three things bound how far the node gets meanwhile:

- One step can double what work holds, so no account may have over 5/8 of the memory.
- A step that is known to be larger asks first: a large value, a batch of wide rows, or a window's computation. Windows also take turns (`sql/read/whole.rs`). Reserving for
  them while their input gathered refused reads that would never have computed at once.
- Accounts that are on their way out count as gone, or one excess would fail everybody. If they are slow, and the node gets a sixteenth over, only small ones may grow.
  A read is then [paused](bugs/refused-read-went-on-growing.md), and no session may add to what it keeps.

Being overdrawn is a state and not a verdict: it ends when the memory is back. So a session whose statement has failed goes on, once that statement's tasks have ended. One that stays overdrawn for 2 s keeps the
memory between statements, and is ended. A write that has been sent is not stopped, since that would free nothing and leave its outcome unknown.

## What it replaced, and what stays

Gone are the pool of statements' reservations, the reservations for plans and for expressions' results, which are now measured, and five semaphores of statements and
streams, which became one `Queue` for each. A queue is backpressure and not accounting: it makes large writes wait where the ledger could only refuse them. DataFusion's pool
stays too, as the point at which sorts and groups spill.

## What is not exact

- Rows that a client has sent stay in its account until an epoch has copied them.
- Pages that another worker sends to a read are the node's, until the read copies them.
- A block is charged its capacity, of which the untouched part is not resident.
