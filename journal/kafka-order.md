# The order between a topic's partitions

## The problem

Each worker read its own partitions, and a key's last write won. When partitions are added, or a producer sends rows without message keys, one key has messages in several.
A test put a key's old value at the end of 90,000 messages in partition 0, and its new value alone in partition 3. The table kept the old one, since that was read last.

## Options

| option | outcome |
| --- | --- |
| Store each row's timestamp in hidden columns, and have a put compare them | Not built. A deleted row has no timestamp, so an older message would bring it back. |
| Store each key's timestamp in a second arrangement, deleted keys too | Not enough alone, and [added later](#stored-stamps). It is exact for whole rows, but leaves the order of arrival as it is, so an update that omits a value, a truncation, and the message that supersedes a reject would still meet the wrong row. |
| One worker reads all partitions, and merges them by timestamp | **Chosen.** The table has one writer and one order, on which omitted values, truncations and [rejects](kafka-rejects.md) all rest. |

The merge must tell an idle partition from a slow one. librdkafka's end-of-partition events can't: one says that a partition was at its end some time ago. So the merge asks the brokers for the ends, in rounds (`kafka/merge.rs`).

## What it costs

Two million rows of about 55 bytes waited in librdkafka's mock, for three workers with one thread and 2 GiB each. The time is that of `CREATE TABLE`.
These are development builds on a machine with four times more runnable threads than cores, so only the ratios say anything. The two modes ran alternately.

| partitions | producers' batches | first design: a librdkafka queue for each partition | unmerged, beside it | now: one queue, and buffers | unmerged, beside it |
| --- | --- | --- | --- | --- | --- |
| 24 | 16 KB | 9.0, 9.1, 10.8 s; 182 MiB | 4.7, 6.3, 6.2 s; 169 MiB | 7.0, 6.1, 6.1 s; 338 MiB | 4.2, 3.6, 4.1 s; 188 MiB |
| 400 | 16 KB | 18.2 s; 256 MiB | 8.2 s; 164 MiB | 7.1 s; 536 MiB | 4.1 s; 209 MiB |
| 400 | 5,000 messages | 15.2 s; 881 MiB | 8.2 s; 186 MiB | 6.6 s; 557 MiB | 2.7 s; 192 MiB |

Memory is the largest worker's peak. In the first design librdkafka held a whole batch for each partition, whatever `--memory` said. The buffers are a share of it, and a partition whose buffer is full is paused:
200 partitions with such batches now fit a worker of 256 MiB.

A keyed table still reads at the speed of one thread, however many workers there are.
`key_partitioning = 'fixed'` keeps the old way for topics whose keys never move.

Not tried: decoding the merged messages on several threads.

## Stored stamps

A message that the merge has misplaced can be judged only against its key's last one, however long ago that was, and even if it was a deletion.

| option | outcome |
| --- | --- |
| Stop the table at any message that is older than a forgotten one of another partition | Not built. It refuses producers that stamp messages with the event's time, although their keys never move. |
| Compare stamps at the key's owner, and have every worker read again | Not built. It would scale, but for whole rows only. A reject and the message that supersedes it, the halves of a change of key, an omitted value and a truncation would be on different workers, and all would have to be decided inside the epoch. |
| The one reader writes each key's stamp to a table without a name, with its offsets, and looks up only those that could be newer | **Chosen** (`kafka/stamps.rs`). The engine treats that as any table, so it commits, moves and recovers with no new code. Each offset has its partition's highest timestamp, so messages in order need no lookup, even after a restart. |

1.5 million messages for 966,000 keys, the cube of a uniform number, waited in 24 partitions of the mock, for three workers with one thread and 2 GiB each. The time is that of `CREATE TABLE`, and every run's count and sum were right.
These are development builds, run alternately with 180 to 300 runnable threads on 32 cores, so the times say little and the processor times a little more.

| timestamps | before: seconds | with stamps | before: workers' processor seconds | with stamps |
| --- | --- | --- | --- | --- |
| rising | 27.6, 12.5, 11.2 | 28.5, 12.7, 13.6 | 15.5, 13.2, 12.5 | 18.9, 14.6, 15.7 |
| random, so that uncached keys are looked up | 35.3, 12.8, 12.5 | 18.3, 11.4; the third run was cut off | 18.1, 13.0, 12.9 | 16.3, 13.8 |

So they cost up to a quarter more processor time, and about 8.5 bytes for each `int` key, which here is as much as its row. The stamps of deleted and expired rows stay: Kafka puts no limit on how late a message may be.

The first rule compared each message with the last one applied, and so contradicted itself where timestamps fall within a partition: with 100 and then 50 in one and 70 in another, each message beat one of the others.
A stamp now keeps the key's highest timestamp in its partition, which [is a total order](bugs/kafka-stamps-no-total-order.md).

## Wrong guesses

- **That the merge was enough.** It compares the partitions' next messages, and with several producers a partition's timestamps don't rise. A message can also reach Kafka after a newer one has been applied.
- **That remembering recent keys was enough** (cf47136b). An eighth of the table's share of memory held their timestamps. After a restart, or beyond that many keys, the older message won: in a test, for all of 200,000 keys.
- **That a retried reject needs no timestamp.** If its key needed the new option too, it had never been compared with anything. The rejects table now has `timestamp_ms`.
- **That ties don't matter.** They went by partition number, so a Debezium truncation could follow a later row of its own millisecond. It was then rejected, which blocked reads.
  Taking messages without a key first (not built) misses a truncation that lies behind an earlier row in its own partition. Ties now go by the events' `lsn`.
- **That a broker names the true end of a partition.** Tansu names the second offset of its last batch. Taken at its word, the merge would pass one message of that batch in each round.
