# Identity

**Problem.** Links were made to addresses, and positions were bare numbers. A store can be copied, restored or put back to a snapshot, and
an address can lead to another process. So a `DELETE` in a copy emptied the original, and acknowledged rows went to a store that was then thrown away.

**Rule.** Both ends of a link prove that they are who the other meant. A position counts only in the history that issued it. A commit is
acknowledged only if its objects are in the store that has its record.

## Three names

| name | drawn | tells |
| --- | --- | --- |
| cluster id | when a cluster is created or restored | a store or a log from another cluster's, and from an empty mount point |
| timeline | by each leader, for its term | a cluster from its copies, and from its own abandoned past |
| incarnation | by each process | a node from its restart, its clone, and whoever else answers at its address |

PostgreSQL starts a timeline when it knows that it has been restored. We can't know: a snapshot of a disk has the same files, inodes and
times. So every term is taken for a fork, and a commit lists the last 256 timelines that led to it, with their epochs.

## Is it the same store?

| option | why not |
| --- | --- |
| an id in the store | a copy has it too |
| the log's latest entry is in the store (the old way) | so it is in a copy made while nothing commits; and a worker on a copy compares it with the copy's own log |
| the store's path, and its marker's inode | one store is mounted at several paths, and a snapshot keeps inodes |
| wait for the next commit to show up in it | a leader without workers commits nothing |
| **the node writes a file named by its incarnation and the leader's timeline, and the leader looks for it** | chosen: it is younger than any copy that either could have been started on |

That proves one moment. Afterwards, a mount or an endpoint can change under a running node:

| option | why not |
| --- | --- |
| prove it again every second | what was written in between is lost all the same |
| look for the manifests only | a merge's objects are written long before the manifest that names them |
| look while the commit is being mirrored | whoever finds a mirrored commit may append it |
| **before each commit, the leader looks for every new object, and for the last entry** | chosen, at one more round trip |

If any is missing the leader steps down, and claims the log again: all nodes then prove their stores anew. A folder is also checked for the
cluster's id before and after each write, listing and deletion, and any store before an object is called missing. So an unmounted folder is an outage, and
not a store that has lost everything.

## An empty mount point

A process that starts while the folder is unmounted has no id to check it for, and would take it for a new store.

| option | why not |
| --- | --- |
| found a cluster only on a command or a flag, as `initdb` does | every deployment needs one more step, and a flag stays in the unit's file |
| never make a missing folder | the mount point is there |
| `up` remembers | nodes are also run without it |
| bind a node's folder to its cluster for good | that folder may be stale, and a store may be restored in place |
| **a node notes its cluster and the store's path, and that only keeps it from founding another there** | chosen |

These options were reasoned about; only the chosen one was built.

## An old copy beneath the mount

It has the cluster's id, and its files are those of a store that was rolled back on purpose.

| option | why not |
| --- | --- |
| note the marker's inode, or the device | a move or a rollback by copying changes the first, and a reboot may change the second |
| refuse whenever the mount is gone | a store may have been moved off its disk, or restored because that was lost |
| a restarted node needs either the last term's label or its mount | built, and released in `0a942d44`. It lost rows in a container, which sees no mount go, and with a copy from within the last term |
| **note the last commit, and refuse any store without it unless given `--accept-rollback`** | chosen: only the operator knows whether a rollback is meant |

The last was at first rejected for writing to each node's disk at each commit. But that write needs no sync, as an older note only demands less.
`up` also took a missing `<dir>/store` for a fresh start, though an automounted one vanishes too. That guess went with the other.

Nodes that have all lost their folders must not found a cluster either.

| option | why not |
| --- | --- |
| a flag, `--resume`, with which a coordinator founds none | built, and released. Nothing in `deploy/` had it, so the default [lost confirmed rows](bugs/founded-on-a-mount-point.md) |
| a flag without which it founds none | it would stay in the unit file after the first start |
| **a file in the store, which `seamline init` writes** | chosen: a mount point lacks it, and nothing must be taken back afterwards. A script that starts a new cluster by hand needs one more line |

The notes must be complete all the same. Restarting bare coordinators, standbys and workers on empty and old stores showed two gaps:

- **The first release's notes were ignored,** as their form differs. But an upgrade often comes with a reboot, which is when a mount goes missing. They are now read, and demand their term.
- **Only folders were noted.** A bucket's server and etcd can share a disk too. Buckets are now noted by their URL. One gets a term's label only when its cluster is founded, which tells it from a restored one;
  an old copy is known by its lineage, so a change of leader costs no further request.

## Epochs that clients hold

`SUBSCRIBE ... SINCE` takes a bare number, which can't name a timeline.

| option | why not |
| --- | --- |
| a token instead of the number | every subscriber would have to change |
| end the retained changes at a restore | the next subscriber starts them again, under the same numbers; and it misses snapshots |
| skip a random count of epochs | a cluster that was put back could stay below the epochs that it had shown |
| **a new leader skips as many epochs as microseconds have passed since the last commit** | chosen: no abandoned history can have come that far |

The lineage then refuses the skipped numbers. This rests on the clock only to keep the numbers apart, and a wrong one makes a collision
unlikely instead of impossible. Whatever we store ourselves has the timeline too, and needs no clock. Two clusters that were
created apart have no last commit in common, so each starts at random, below 2^29. That keeps a young cluster's epochs to nine digits, and leaves a
chance of about one in 500,000 that another's epoch is among a thousand retained ones.

## Every link and stored position

| what | was | is |
| --- | --- | --- |
| a worker follows a leader | a copy's worker got partitions, and could send commands | admitted by its proof; until then only listed, with the reason |
| a standby listens to a leader | a copy's coordinator was reassured by the original's for ever | the same |
| frames, streams to their homes, calls (reads, steps, writes, signals) | went to whoever answered | need the incarnation that was meant, and the same timeline |
| a newcomer's dials, a standby's poll, the console's signpost | the same | the same |
| two processes of one name | threw each other out | the second waits |
| any message between nodes | had no checksum | its header and its body have one each |
| a node and its store | proved once, against its own log | proved in each term, and at each commit |
| a node and its log | a worker with an old copy of the log could join | refused while that is behind the mirror |
| a coordinator's log and store | the latest entry must be in the store | sound; now also before each entry |
| `rebuild-log` and the log | compared numbers | the same cluster, an ancestor of the store's last commit, and standing still |
| `rebuild-log` and a live leader | watched for commits | also for a pulse; and one that was paused is [fenced](bugs/two-logs-after-a-rebuild.md) |
| `backup` and the store | any commit with that number | also with that time |
| `backup`, `restore` and their destinations | took an object's name for its contents; any URL for a folder | go by checksums; refuse other URLs |
| `--dir` of `backup` and `status` | a copied `cluster.json` led to the original | refused |
| a subscriber's epoch | counted in any history | only in the lineage |
| a sink's position, and a source's | the same | see their [bugs](bugs) |
| a producer's offset | its own numbering, committed with the rows | sound: after a restore, a gap is refused |
| the caches | by object name | sound: every hit is by checksum too |
| a request to cancel | has a random key | sound |

Clients' connections and uploads to a bucket are left to TLS, and to S3's signature of the body. A clone of a running machine, memory
and all, has its original's incarnation, and can't be told from it.
