# When a part of the store fails

Four faults look like something else from where a node stands. In each case we chose the reading whose mistakes cost least.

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
- **Silence as damage too.** One slow volume would then cost views their state. So an epoch still waits for an object whose reads hang, until a `DROP` ends it.

## Objects that belong to no relation

Manifests, catalogs and offsets can't be dropped, so each is stored twice. The rows of `now()` and of a query without `FROM` follow from the commit's record, and
each generation makes them anew.

- **Falling back to the commit before** would lose acknowledged writes.
- **Giving up what a lost manifest listed** is a part of every table.
- **Offsets inside the manifest** would save requests, but a manifest would grow with the number of producers.

A spare is not used to repair its twin: readers, the backup among them, write no objects.

## A full disk (`store/bucket/reserve`)

Room that is freed early is lost to whatever fills the disk. So the reserve is freed only for a `DROP` that is waiting, and in slices for a node that has to
write before a `DROP` can reach it. A standby takes no slice while the leader answers, or the two would use it up by taking turns.

Until the reserve is whole again, workers admit no writes, so the cluster's own rows can't take it. Refusing only the uploads of rows lost: a drop whose epoch had any would never commit.
