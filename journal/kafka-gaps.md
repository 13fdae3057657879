# What a gap in a compacted topic may have held

## The problem

A table took a gap for harmless unless two readings of wall clocks showed that it was older than `delete.retention.ms`. Testers found deleted rows that stayed after an attach, after an old backup and under a slow clock.
They also found a row that upstream never had: compaction removed the update with a large value, and kept a later one that omits it. Now a gap is harmful unless it is shown not to be.

## Tombstones

Kafka tells a consumer neither when it last cleaned a partition nor what time it has.

| option | outcome |
| --- | --- |
| Stop at every gap | Not built. No compacted topic could be copied. |
| Trust only the process's monotonic clock | Not built. Each restart of a worker that is behind would stop its table. |
| Store the machine's boot id and uptime with each offset | **Chosen** where it applies. Nobody can set that clock, and it spans restarts. The wall clock may add to it, as a frozen virtual machine counts no uptime. |
| Across machines, stop at every gap | Not built. A failover during a first copy, or a reboot, would stop the table although no clock is wrong, and so would nearly every attach. |
| Across machines, let wall clocks show it if none contradicts | **Chosen** there. Only half of the retention counts, and a stored time or any message that lies in the worker's future voids the proof. |

What remains: on another machine, a clock that is behind by over half of the retention, and yet not behind any timestamp in the partition. [An audit of the keys](bugs/all-clocks-hid-a-tombstone.md) covers that where the topic is complete.

## Omitted values

| option | outcome |
| --- | --- |
| Reject a placeholder whose row is older than the last gap | Not built. It needs an offset for each key, and one gap would put every quiet row in doubt for good. |
| Fetch the key's last message again: if it is there, no later one has gone | Not built. It is exact, but needs that offset too, and a fetch for each update. |
| Doubt only a key's first message behind the gap, and only if it was in the partition when the gap was found | **Chosen.** Compaction removes a message only for a later one that exists. The offset's token has two numbers for it. The keys are in memory, and forgetting them only adds rejects. |

A loss to retention that the user has accepted is treated alike. There it proves nothing of later messages, which is part of what was accepted.

## Markers

librdkafka hides transactions' markers, so on a transactional topic every commit would have been a gap, and most placeholders rejected. Its position shows a marker only at the end of a fetch.
The linker now wraps the function that queues one, and it arrives as a message with a key that no producer can know. An aborted transaction still counts as a gap.

## Wrong guesses

- **That a search by time could date the message before a gap.** Tansu answers offset 0 for any time. An attached table now fetches the message before its start, and a search counts only if the broker finds nothing for the far future.
- **That a start by time can't lie behind a gap.** The broker finds the first message that is left.
