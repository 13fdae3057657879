# One executor in place of thread priorities

## The problem

A worker had a tokio runtime for each kind of work, each with `--threads` threads, and left their order to the kernel. Background threads ran as `SCHED_IDLE`. That
[starved them beside other programs](long-runs.md), so a thread read `/proc` and raised them, or moved their work to stand-ins. It also [didn't always give way](five-seconds.md), so the same thread
suspended them. A CPU quota knows no priorities at all, a worker could compute on several times its `--threads`, and no test on a virtual clock saw any of it.

## The design

`store/executor` hands out as many turns as there are cores, and parks every other thread.

| choice | instead of | why |
| --- | --- | --- |
| Classes share by weight: 64 for epochs, 2 for backfills | strict classes | In a flood, epochs run back to back. A long read, or a view on a quiet table, would never end. |
| A long poll is preempted at a checkpoint of cancellation, by parking its thread | a thread for each core | One expression on one row can take minutes. |
| An epoch starts at once, and the background is told to stop | waiting for the turn to end | A barrier has several exchanges, and would wait after each. |
| One more turn begins if all have lasted 50 ms | trusting checkpoints | A preempted thread may hold a lock, and DataFusion has no checkpoints. |
| A core is kept for 0.5 ms when an epoch waits | giving it away | Beyond memory, an epoch's writes took 600 ms in place of 200 beside a backfill and merges. We took it that each short wait cost a whole turn. Its gain was not measured. |

None of the alternatives was built. Tasks of a class share it by time, which replaced `backfill/fairness`.

## Measured

The machine's other cores were full of compilers. `seamline bench --workers 2 --threads 2 --rows 30000000`, alternately, with the executor as the only change:

| seed | the eight views, s: before | with the executor | most staleness, s: before | with it |
| --- | --: | --: | --: | --: |
| 5 | 5.27 | 5.48 | 1.62 | 1.97 |
| 6 | 9.00 | 7.96 | 2.18 | 1.44 |
| 7 | 7.11 | 6.27 | 1.95 | 2.16 |

So it costs nothing that these runs can show. The benchmark confines its workers to their cores; a worker that had spare cores no longer uses them.
Beside 30 busy programs on one core, a backfill had got 0.1 s in a minute. That test now passes.

## What remains

Connections, sources, uploads and the first 0.2 s of a query run outside it. A query moves only between polls. We expected a cross join beside a flood to come to one core,
and measured two, as its first poll never ended.
