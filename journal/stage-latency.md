# Stage latency: what a view pays before it has read a row

**The problem.** The median TPC-DS query takes DuckDB 80 ms, and as a view has seven stages. Steps used only 38% of the cores' time over
the 99 queries. With `SEAMLINE_LOG=seamline_dataflow::runtime=debug,seamline_node::worker::seat=debug` a worker logs each step, shipment and
epoch, and that showed stages with a few rows taking 20 to 60 ms each: about 22 s of the 111 s.

A stage ends with three barriers: one begins the shipment, one ingests it and reports, and one carries the leader's decision to go on. A worker
that finishes early adds more. We had guessed that commits were to blame, but a stage waits for none. There were two causes:

- **The rest between barriers.** An epoch took under 1 ms, but the next barrier waited twice as long as the last had taken as the leader
  saw it, rounded up by a timer: 4 to 5 ms. The rest exists so that epochs don't crowd out steps, and between two stages there are none.
- **An epoch's cost grew with the view.** Each epoch copied the scan positions of every flow, and walked them several times: 256 partitions
  for each of up to 60 flows. That was 5 to 9 ms at the end of q64, and the rest tripled it.

| option | |
| --- | --- |
| Let workers agree to start the next stage, without the leader | Saves one barrier of three, but the stage would then have two owners, and recovery two cases. Not built. |
| Run small stages inside one epoch | Their fan-out isn't known beforehand, and all views wait for an epoch. Not built. |
| **Owe the rest, as in a token bucket** (`control/leader/cadence`) | Up to 250 ms may be owed. Over any longer time, epochs that are merely asked for still take a third at most. |
| **Share the positions, and keep their summary** (`dataflow/backfill/positions`) | An epoch's cost no longer depends on the partitions. |

A stage with few rows now takes 3 to 8 ms, on the same machine, and the view's other fixed costs are 25 to 60 ms: planning, sampling and the last commit.
Planning took a second for q14, which has 18 copies of one `WITH` query; equal copies are now planned once.
