# Whose topic it is

A Kafka sink deletes the keys that its relation lacks. It took any topic that a sink of its name had written, so a staging cluster with production's script [emptied production's topic](bugs/kafka-sink-took-a-live-topic.md).

Since format 30 each message has two ids: the sink's signature, and a hash of its store's fingerprint, which no copy shares. So existing topics need no migration. A sink stops when it meets a newer one's message, so
only a topic's newest writer can be running. A new sink takes the topic if that writer is of its own cluster and is no longer in the catalog. Anything else takes `take_over`.
At first any name would do. A tester then showed that a mistyped topic empties what an unrelated, dropped sink has left, so the name must match too; it permits nothing by itself.

That check alone left four holes:

| hole | closed by |
| --- | --- |
| Two clusters create sinks on an empty topic. The newer undoes whatever the older sends later. | Each round applies the same rule to the messages behind its checkpoint. The first to write keeps the topic. |
| A sink that was created again has sent nothing, so the topic still names the dropped one. | A sink stores its predecessor's signature, and counts as that writer while it lives. |
| A sink that took over equal rows has sent nothing, so the former cluster could take the topic back unasked. | Rows that another cluster sent are sent again. That also stops the former sink at once. |
| A sink of format 30 has stored no predecessor, and its topic may have other clusters' old messages. | Whatever its checkpoint accounts for is its own. |

These options were weighed, and not built:

| option | why it lost |
| --- | --- |
| A message that claims an empty topic | Every consumer would have to skip it. |
| A claim in a consumer group, or in the topic's configuration | It takes more rights, and a group expires. |
| Let the older of two sinks on an empty topic win | It would delete the rows that the newer has sent meanwhile. |
| Have `ALTER SYSTEM ADOPT SOURCES` hand over the topics too | A drill that adopts by mistake would delete rows. An adopted source only reads. |
| Store `take_over` with the other options | A dump would carry it into the next cluster. |

## The sink to PostgreSQL

It takes only an empty table whose lock is free, and each connection's first commit deletes the other sinks' records, which stops them before they write. That still let a staging cluster take production's table,
while that was empty and production restarted. Now a record's id ends in its cluster's tag, and any other record takes `take_over`. A new column would have needed the ownership of `seamline_sinks`, which an admin may have kept.

Two sinks see each other's records only if they use the same `seamline_sinks`, which follows the user's `search_path`. The catalog shows whether another schema has one, and whether its users can write to the table. If so, `CREATE SINK` asks for `take_over`.
A mark on the table itself would be exact, but a comment or a trigger needs rights that a sink's user may lack. Keeping `seamline_sinks` in the table's schema needs the right to create there, and misses the existing sinks.
Reading other schemas' tables of that name was rejected, as their owners could have code run as the sink's user.

That left `take_over` unable to stop the other sink, and [the two took turns](bugs/sinks-took-turns-across-schemas.md). But the table has a mark already: its rows, whose checksum each sink records. A sink holds the table's lock while it is connected,
so another can have written only between its connections. Hence a sink that has such a rival compares the table with its record when it connects, and stays `down` unless the rows are its own or there are none.
That takes no right, and also covers sinks that exist and a table that was dropped and created again.

To refuse `take_over` until the rival's right to write is revoked was the other option. It lost as a superuser's right can't be revoked, and it misses existing pairs.

The price is a second scan for each connection, and that such a sink no longer undoes a manual write from while it was away. Its error has an `UPDATE` of its record that lets it. A sink without a rival pays one query of the catalog.
