# What can't be decided

Wrong answers for which we found no fix possible, each with its proof or its failed attempt.

## What no node can tell

In each case, two worlds give a node the same inputs, and need opposite actions. So no code is right in both, and only a setting outside it helps.

| case | one world | the other, with the same inputs | what prevents it |
| --- | --- | --- | --- |
| An old copy beneath a mount, and nodes without their folders | The copy's moment: all nodes were replaced then, and must serve it. | Later commits are on a disk that no node can see. | An empty, immutable mount point, as [storage.md](../docs/reference/storage.md#a-folder) says. `deploy/` uses a bucket, and keeps nodes' folders. |
| A store that confirms writes from memory | It has synced, and answers 200. | It hasn't, and answers 200. Every read agrees until the power fails. | `fs.configure -fsync`, and names in etcd. `deploy/role` sets both. |
| All clocks ahead at a start | The cluster was down that long, and rows have expired. | It wasn't. Monotonic clocks restart with the machine, and a folder has no clock. | The gap [counts only after an hour](clocks.md#across-restarts). |
| Two nodes' clocks differ from the start | The leader's is right. | The worker's is. | A third node. |
| A machine's clone | The machine was restored from a snapshot, and must take up its sources. | The original is only down for now. Files, inodes and addresses are the same. | Copy clusters by backup and restore, and install machines from bundles. |
| A replica of a bucket of `586a21a3`, with copies of the log at its address or of the nodes' folders | The cluster was always at this endpoint, and its upgrade must keep its sinks. | It was at another. That release stored none, so no byte differs. | Rehearse on a restored backup. |
| Local times east of UTC | A time eight hours ahead of UTC is an hour old in Tokyo, and has expired. | A writer in UTC has dated it ahead, and it must stay. | `timestamptz`. |

The last two hold for the rows as they are stored. A hidden column with each row's writer and time of arrival would tell more, but not for the rows that exist, nor for a session in Tokyo
that writes UTC's time. The retention keeps such a row, since a deletion can't be undone.

## What a connector can't know

Some wrong answers come from another system. For each we looked for a right answer, and then for an error. Neither is possible if an ordinary, sound history shows the connector the very same bytes:
the error would refuse that history too. This lists those pairs, and the cases that we gave up for a lesser reason.

### The same bytes

| the false history | the sound one that looks the same | what prevents it |
| --- | --- | --- |
| Debezium skips a `TRUNCATE` | nothing happened upstream | `skipped.operations=none` |
| It sends a month as 30.4375 days | an interval of just so many microseconds | `interval.handling.mode=string` |
| It sends NULL for `NaN`; or for `Infinity`, or the elements of an array of several dimensions | those values are NULL | `decimal.handling.mode=string`; nothing |
| It sends nothing for `ADD COLUMN ... DEFAULT` | the column was added, and then got its default | a new snapshot |
| Without schemas, it sends a default for NULL, [and two more](debezium.md#what-stays-silent) | the row has that value | schemas, and `replace.null.with.default=false` |
| It omits a large array, whose column's large values were all compacted away before the table began | an array that is NULL, in any compacted topic | `REPLICA IDENTITY FULL` |
| It leaves out an array of a domain, and all events are older than the session | upstream got the column after its last event | `text[]` |
| An earlier release added a column behind its field, and those messages have expired | it was added in time | adding columns first |
| A broker's disk [damages a batch's offset](bugs/kafka-batch-unchecked.md) | the batch lies there, behind a gap | a file system with checksums |
| A topic is restored, and [trimmed to the table's offset](bugs/kafka-history-behind-a-deleted-message.md) | a quiet topic whose messages have expired | `REFRESH TABLE` after a restore |
| A restored topic's newer messages before that offset are all compacted away | the original's were | the same |

Four arguments that stood here were wrong, in whole or in part. A table can [wait for its registry](bugs/registry-trusted-while-down.md). A restored topic's [newer message](bugs/restored-topic-behind-compaction.md) takes one
request to find. A lost tombstone [shows in the keys](bugs/all-clocks-hid-a-tombstone.md). An [array of bits](bugs/debezium-arrays-never-sent.md) shows in its schema.

The consumer group's offset goes back with a restore of whole brokers, and could be signed to tell it from a reset by hand. But a topic that is restored alone has no offsets, nor has a group whose offsets have expired,
and a paused worker may tell an old one late. So it would miss the tests' cases, and stop sound tables.

Another client's write to a sink's table is visible from its own commit on, before any other connection can learn of it. Only the receiver can prevent that, by its privileges.

### A partition's row filter

On PostgreSQL 15 we added a partition to a publication with a row filter, and dropped it from there again. All 64 tables of `pg_catalog` had the same rows before and after, with the same `xmin`, `xmax`, `cmin` and `ctid`.
The log doesn't send the filtered rows, nor those two transactions. What is left is the statistics' count of deletions from `pg_publication_rel`. It covers every publication, and a crash resets it.
So going by it would make all partitioned tables unreadable for a second copy after each crash upstream, and whenever anyone stops following any table.

### A partition that comes and goes within one check

[A boundary](partition-boundaries.md) is wrong if a partition is attached and detached between two statements of one request. An `ACCESS SHARE` lock on the parent for that request would keep the second out.
We tried such requests at a boundary's highest rate, beside a migration that takes its lock with `NOWAIT`. It failed 6 times in 3,000. A follower must not fail migrations, so the lock was dropped.
The race has since been [shown, and mended without a lock](bugs/partition-came-and-went-within-a-check.md).

### Clocks that are all behind

After every machine has rebooted, nothing but wall clocks tells how long the cluster was away: Kafka gives a consumer no time of its own. A minute's outage, and a week's under clocks that are a week behind, give the same readings.
To stop at every gap there would stop tables after each reboot during a first copy, and nearly every table that is attached. Where the topic is complete, [its keys](bugs/all-clocks-hid-a-tombstone.md) decide.
Elsewhere they can't: a row that was loaded and never changed, or whose message has expired, has no message, just like one whose tombstone is gone.

### Two limits of sinks

If a parent's key changes together with its child, neither table can go first, so their sinks would need one transaction. Each has its own connection, locks and position, perhaps on different workers. Joining them was not built.
Writing in steps would show rows of no epoch, and switching the checks off takes a superuser.

PostgreSQL has one search path for tables, functions and operators. So a trigger can't find its tables in a schema without also finding a stranger's overloads there.
Temporary views of those tables would be found alone, but would keep their owners from altering or dropping them while the sink is connected. That was not built either.

## What earlier releases didn't store

`tests/connectors/test_left_by_releases.py` makes each of these with the old binaries.

| case | one history | another, with the same store |
| --- | --- | --- |
| A plain view ends in `interval(0) '...'` | The literal was `'1 day'`. | It was `'2 days'`. The test searches the store for it in vain. A read now says to create the view again. |
| `*` on a system view, in a subquery, in a store of `586a21a3` | The first release made the view, and `*` lacked the newer columns. | `586a21a3` made it, with them. It stored neither the columns nor the release, and the view is as wide either way. A read [now says to create it again](bugs/star-in-a-subquery-had-two-meanings.md). |
| A batch under an offset of the first release | The producer resends what was never acknowledged, and must be let through. | It has lost count, and sends other rows. No digest was kept. |

For the last, the table can't stand in for a digest: a true repeat's rows may have been replaced, deleted or expired since. Refusing every such batch would stop each producer that has one in flight
at the upgrade, and each that replays its input from the start. Both releases' guides allow those.

## A refresh that its string reads

This one is possible, and was not built. A read after `REFRESH TABLE` needs the new copy, which takes many commits. To undo that, the copy would have to go to a staging table with a slot of its own,
and be handed over at the commit. Refusing the read, as for a Kafka table, would break `TRUNCATE log; REFRESH TABLE f; INSERT INTO log SELECT * FROM f`, which the last release takes.
What remains after a failure is a table that equals its upstream, and the error says so.
