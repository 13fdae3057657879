# What no node can tell

In each case, two worlds give a node the same inputs, and need opposite actions. So no code is right in both, and only a setting outside it helps.

| case | one world | the other, with the same inputs | what prevents it |
| --- | --- | --- | --- |
| An old copy beneath a mount, and nodes without their folders | The copy's moment: all nodes were replaced then, and must serve it. | Later commits are on a disk that no node can see. | An empty, immutable mount point, as [operations](../docs/operations.md#the-store-and-the-log) says. `deploy/` uses a bucket, and keeps nodes' folders. |
| A store that confirms writes from memory | It has synced, and answers 200. | It hasn't, and answers 200. Every read agrees until the power fails. | `fs.configure -fsync`, and names in etcd. `deploy/role` sets both. |
| All clocks ahead at a start | The cluster was down that long, and rows have expired. | It wasn't. Monotonic clocks restart with the machine, and a folder has no clock. | The units start after `time-sync.target`, and [the guide](../docs/deploying.md) has that wait for the clock. |
| Two nodes' clocks differ | The leader's is right. | The worker's is. | A third node. |
| A machine's clone | The machine was restored from a snapshot, and must take up its sources. | The original is only down for now. Files, inodes and addresses are the same. | Copy clusters by backup and restore, and install machines from bundles. |
| A replica of a bucket of `586a21a3`, with copies of the log at its address or of the nodes' folders | The cluster was always at this endpoint, and its upgrade must keep its sinks. | It was at another. That release stored none, so no byte differs. | Rehearse on a restored backup. |
| A stream's local times, beside later ones | A row five hours behind the newest is from UTC, and has expired. | It is a new row from New York. | `timestamptz`, or `retention_timezone`. |
| Local times east of UTC | A time eight hours ahead of UTC is an hour old in Tokyo, and has expired. | A writer in UTC has dated it ahead, and it must stay. | `timestamptz`. |

The last two hold for the rows as they are stored. A hidden column with each row's writer and time of arrival would tell more, but not for the rows that exist, nor for a session in Tokyo
that writes UTC's time. The retention keeps such a row, since a deletion can't be undone.
