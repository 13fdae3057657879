# Joining and draining

**Problem.** Ownership, state and scan positions must move together, mid-backfill too. RisingWave's tracker shows where
a separate path for rescaling goes wrong: scans that stay paused, and finished ranges scanned again.

**Chosen: there is no separate path.** A join or a drain is a recovery that commits first. The leader sends one last
barrier that commits, starts a new generation from that commit with other owners, and commits again at once. What
runs after every crash also runs at every join, and a worker's partitions never change while it holds state in memory.

**Not chosen: moving partitions inside a generation,** at a barrier. It would spare the pause of two commits, and keep
streams open. But operators, read-aheads and producers' homes would each need a hand-over of their own.

**What it costs.** Streams end with `UNAVAILABLE`, and producers reconnect. Read-aheads in flight are repeated. A join
or a drain also ends a hold on commits. Statements don't notice: one whose worker never reached a committing barrier
has certainly not happened, so the worker admits it again.

**Who gets what.** Shares differ by one at most, and nobody both gives and takes. Hashing partitions to workers would
move as few, but would scatter each share over all the runs, which are sorted by partition. So a worker gives up its
shortest ranges first, and gaps go to their neighbours: `aaaabbbbcccc` becomes `aaaaaacccccc` without `b`, and
`aaaabbbbcccc` again with it.

A draining worker stays until a commit names its successors, since reads go to the last commit's members.
