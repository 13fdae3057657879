# When a part of the store fails

Five faults look like something else from where a node stands. In each case we chose the reading whose mistakes cost least.

## A dead connection, or a narrow link (`store/bucket/hedge`)

Both are silence. So the first attempt of a request is kept, and a hedge races it on a new connection: a wrong guess wastes bandwidth, and never progress.
A large upload is hedged only once a probe is answered and a sample of 256 KiB passes promptly, since otherwise the link is down or full.

- **A timeout for the whole request,** however it is scaled, fails for ever on some link.
- **A timeout on the bytes that the socket has taken.** The buffers of the kernel and of proxies hide several MiB, which is most of an object. Downloads do show their progress, and it is used.
- **Hedges that only back off.** A cancelled upload goes on from those buffers. Over 8 Mbit/s, 21 MB then took over 80 s; with the sample, under 35 s.
- **Multipart uploads** have parts of 5 MiB at least, and leave garbage that listings don't show.

## An unreadable object, or an outage (`store/bucket/damage`)

Damage has views built anew, so it takes evidence: the store *answers* with an error for 5 s, and after each such answer reads another file in the same folder.
That file is written first, because old ones may be archived; and it lies among the objects, because rights and throttling go by prefix.

- **By the error's kind alone.** A `403` is an archived object, or a key that has expired for all.

## An object that hangs, or a store that does (`store/bucket/hangs`)

While a read is overdue, one byte of its object is asked for twice a second, on new connections, and the other file is read as often. Eight such rounds without the byte are damage.
So a volume of the store that is silent for 5 s fails the writes that need it, and has the views built anew whose epochs do; but all else commits. Work in the background holds nobody up, and so just waits.

- **The silence of the read itself.** A narrow link, or one that drops large packets, is silent for a large read and not for a small one.
- **Trying each time.** In a folder, each attempt that hangs keeps a thread. So the verdict stands for a quarter of the time that the object has hung.

An object whose first bytes come, and whose rest doesn't, still looks like such a link. An epoch waits for it until a `DROP` ends that.

## Objects that belong to no relation

Manifests, catalogs and offsets can't be dropped, so each is stored twice. The rows of `now()` and of a query without `FROM` follow from the commit's record, and
each generation makes them anew.

- **Falling back to the commit before** would lose acknowledged writes.
- **Giving up what a lost manifest listed** is a part of every table.
- **Offsets inside the manifest** would save requests, but a manifest would grow with the number of producers.

A node that has had to read a spare copies it over its twin. A backup doesn't, as it may have no right to write.

**If both copies of a manifest are lost,** no table can be spared. The manifest was the only record of which runs make up each table in that worker's partitions, and of which tables have no rows there.
Objects don't say whose they are, nor whether a merge has replaced them, and earlier manifests are collected. So any answer from any table could be wrong. What is left to save is `DROP`, and new tables:

- **Opening with a marker of damage in place of each table's runs.** The next commit would make that final, and the collector would delete the rows. An object that was away for a minute would lose everything.
- **Commits of the catalog alone,** which keep naming the lost manifest, are safe. They are a second kind of commit, which [isn't built](busy-cluster.md#statements-in-a-flood), and would end in an empty cluster, as a restore or a new start does.

## A full disk (`store/bucket/reserve`)

Room that is freed early is lost to whatever fills the disk. So the reserve is freed only for a `DROP` that is waiting, and in slices for a node that has to
write before a `DROP` can reach it. A standby takes no slice while the leader answers, or the two would use it up by taking turns.

Until the reserve is whole again, workers admit no writes, so the cluster's own rows can't take it. Refusing only the uploads of rows lost: a drop whose epoch had any would never commit.
