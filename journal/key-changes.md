# A change of key whose halves come apart

Debezium sends a change of key as a deletion and an insertion, and the insertion omits large values. Batches stayed open for 300 ms behind a deletion, so a slow producer or a busy machine cost a reject.
Only the last option was built.

| option | why not |
| --- | --- |
| wait longer | a clock still decides, and each ordinary deletion is as late |
| hold a deletion back until another message comes | the last deletion of a quiet topic would never be applied |
| hold it back only if it has the header `__debezium.newkey` | headers get dropped, and a producer that dies between the halves would hold up the batch |
| keep a snapshot from before the deletion | it keeps garbage for as long as the topic is quiet |
| commit the deleted row with the offset | it would survive a recovery, but the row may have megabytes |
| **keep the deleted row in memory** | chosen |

The next batch begins with the same deletion, under its own stamp, and the row is written back just before it. So all rules for adjacent halves apply unchanged.
A recovery between the halves still leaves a reject.

## Repeats

The first guard against repeats [misjudged concurrent transactions](bugs/debezium-new-change-taken-for-a-repeat.md), [arrays in a backlog](bugs/debezium-null-array-in-a-backlog.md) and [repeated deletions](bugs/debezium-deletion-of-key-zero.md).
Debezium's `sequence` begins with the last commit's `lsn`, and would order all events. It was not used, as we haven't shown that a repeat after a restart has the same one.
