# Views in the ledger

**Problem.** Each flow and each step had its own limit, and any number of them ran at once.

> Work on views starts only as far as the node has free memory. What it then holds is measured, and the largest gives way.

## An epoch

Each view has an account for the epoch (`dataflow/host/holdings.rs`). Its output stays until the epoch ends, and is copied once more, so a flow that has finished also
reserves that copy: twice the unpacked size if a later flow reads it, and otherwise the packed size. When the node is full, the largest views are stopped and their output
is dropped, even if they finished first. They trail, as for any other overrun.

| option | why not |
| --- | --- |
| one fixed share for all views' output | views would trail on a worker with most of its memory free |
| stop whichever flow meets the limit | costly flows start first, so it would be the small views that trail |
| spill the output as runs | later rounds read it, and the barrier would wait for the bucket |
| a semaphore on flows | flows that share a lookup or a rescan wait for each other, and would deadlock on it |
| **waves, each with its own shared lookups** | chosen |

## Steps

A step claims the memory that it is likely to take, and waits until that much is free beyond the other claims (`core/memory/headroom.rs`). It does so on the node that runs it,
so scanners and the parts of a split step are covered too. A claim is not a reservation: a guess must not make a client give way.

A step that is overdrawn starts again with smaller pages. A single row or group can't be cut, so it is tried again alone, six times over half a minute. Only then does its view fail:
by itself it is too large, or the node has no room for it.

## Threads

A thread's stack and the free pages of its heap are in no account, and a worker has a dozen pools. With 32 threads in each, a worker of 256 MiB was seen to hold 280 MiB more
than all its live blocks. Nothing can give that back, so `--threads` is held to one for each 32 MiB.
