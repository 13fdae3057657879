# A Kafka sink that needs no fencing

The promise is that each key's last message comes to be its row. Sending each commit's changes, and repeating them after a crash, breaks that in four ways:

1. A replaced worker wakes, or a request lingers in the network. Its old message lands behind the successor's newer one.
2. A key is inserted and sent, the sink crashes, and the key is deleted. The net changes since the checkpoint no longer mention it.
3. The changes are no longer retained, or the store was rolled back. Sending all rows again deletes no key.
4. `primary_key` isn't unique. A second row hides the first, and the deletion of either sends a tombstone while the other remains.

For the first three, the checkpoint has the topic's offsets beside the epoch. The brokers' acknowledgements tell which later offsets are the sink's own. All others are read back, and their keys are compared with the view.
For the fourth, changes only name keys, and the rows are read from the view, where a second one shows.

These options were weighed, and not built:

| option | why it lost |
| --- | --- |
| Kafka's transactions, whose id fences older producers | They cure 1 and 2, for consumers that read only committed messages. Case 3 still needs the topic read back. And neither broker that the tests have hides aborted messages. |
| Tell consumers to ignore lower epochs | Compaction keeps the last message, whatever its epoch. |
| Keep the checkpoint in a consumer group | It takes more rights, and expires. The cluster's own offsets are fenced, and go back with the store. |
| Take the rows from the changes | It spares a scan at each commit for a view with no index on the key, but can't see case 4. |
| Keep a hash of every key, to see case 4 | It fits in memory only for views that are cheap to scan anyway. |
| Sort the keys on disk | A worker's folder may be full. Passes over slices of the keys' hashes need nothing, but their cost grows with the square of the excess. |

Tansu reports a partition's end as one past the *first* offset of its last batch. So an end before the checkpoint doesn't prove a loss, and the sink looks for the last message itself.

Brokers may also lose acknowledged messages, after which the partition grows past the checkpoint's offset again. A digest of its last message [shows that](bugs/kafka-sink-missed-lost-messages.md).

## What a successor takes from the topic

A sink that is created again must keep its predecessor's keys where and as they are, and outrank it. More headers could say how many partitions it used and what its key was,
but the topics that exist lack them, so those would need a second way. The messages show it all anyway: a key's partition rules out most counts, and its bytes show its columns and types.
That costs one more read of the whole topic, when a sink has no checkpoint.

## Measured

Rows a second for each core, counting all nodes' processor time. This is one run of `tests/sink_speed.py`: a release build and the mock brokers, on two cores of a crowded machine.

| | 4 columns, JSON | 4, Avro | 20 columns, JSON | 20, Avro |
| --- | --- | --- | --- | --- |
| a new sink sends all rows | 209,000 | 310,000 | 134,000 | 134,000 |
| all rows are updated, and sent; the `UPDATE` counts too | 102,000 | 154,000 | 42,000 | 61,000 |

The goal of 200,000 is met only for a new sink of narrow rows. An update encodes its row three times: the old and the new one for their hashes, and the one that is sent. Nothing has been profiled.

In the same run, `COPY` wrote 2.4 and 3.0 million narrow rows a second for each core to Parquet, and 326,000 and 361,000 wide ones.
