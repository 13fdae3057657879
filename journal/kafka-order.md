# The order between a topic's partitions

## The problem

Each worker read its own partitions, and a key's last write won. When partitions are added, or a producer sends rows without message keys, one key has messages in several.
A test put a key's old value at the end of 90,000 messages in partition 0, and its new value alone in partition 3. The table kept the old one, since that was read last.

## Options

| option | outcome |
| --- | --- |
| Store each row's timestamp in hidden columns, and have a put compare them | Not built. A deleted row has no timestamp, so an older message would bring it back. |
| Store each key's timestamp in a second arrangement, deleted keys too | Not built. It is exact for whole rows, but each message would cost a second lookup and a second write, and deleted keys would stay for ever. It also leaves the order of arrival as it is, so an update that omits a value, a truncation, and the message that supersedes a reject would still meet the wrong row. |
| One worker reads all partitions, and merges them by timestamp | **Chosen.** The table has one writer and one order, on which omitted values, truncations and [rejects](kafka-rejects.md) all rest. Nothing new is stored. |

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
`key_partitioning = 'fixed'` keeps the old way for topics whose keys never move, and tables from the first release have it, as its manual asked that of them.

Not tried: decoding the merged messages on several threads.

## Wrong guesses

- **That the merge was enough.** It compares the partitions' next messages, and with several producers a partition's timestamps don't rise. A message can also reach Kafka after a newer one has been applied.
  So the writer remembers the last timestamp of each recent key, in an eighth of the table's share of memory, and drops such a message (`kafka/recent.rs`). That memory is lost when the consumer restarts, which is a known issue. Only the second arrangement would close it.
- **That a broker names the true end of a partition.** Tansu names the second offset of its last batch. Taken at its word, the merge would pass one message of that batch in each round.
