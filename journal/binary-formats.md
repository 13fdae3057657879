# Avro and Protobuf

## The problem

Most topics are in Avro or Protobuf, with a schema registry, and only JSON could be read. The rules for Debezium's placeholders, null arrays and changes of key
had taken many fixes, and a second copy of them would have to be fixed again. The goal was 500,000 rows a second for each core.

## Options

Only the last was built. The libraries were ruled out by their designs, and not measured.

| option | verdict |
| --- | --- |
| `arrow-avro`, straight to columns | Likely the fastest. But it decodes batches of one schema, while a table rejects single messages, mixes schemas, and judges each event by the one before. |
| `apache-avro` or `prost-reflect`, to a tree of values | An allocation for each field, and a tree that can be far larger than its message before we see it. |
| compile Protobuf's schemas with `protox` | It needs every import, and a registry leaves out those that it knows, such as `confluent/meta.proto`. Only its parser is used. |
| **transcribe each value to JSON** | One set of rules for all formats, and nested values are `jsonb` already. One check of the text's length bounds memory and time. |

The transcript keeps the places of the top-level fields, so those aren't parsed again. A change event's rows are.

A registry that doesn't answer voids the batch, and the session starts over from its offsets. Only the error 40403 rejects a message, as a proxy may send a bare 404.
A first draft remembered a missing schema for good, so one early question would have rejected all its later messages. Now each batch asks again.

## Speed

`seamline bench --source avro --workers 1 --threads 2 --changes 2000000`: eight fields, a key, a third of updates, and a view. The figures are messages for each second of the
whole cluster's processor time, in alternate runs. The machine's 32 cores had a load of over 150, and JSON gave 400,000 on an idle one, so they are low and rough.

| | JSON | Avro |
| --- | --- | --- |
| first version (`718e21fe`) | 177,000, 304,000, 211,000 | 190,000, 251,000, 215,000 |
| times and decimals printed without `format!`, and three smaller changes to loops | 214,000, 274,000, 207,000 | 247,000, 206,000, 244,000 |

The guess that Avro would be much faster than JSON, as nothing is scanned, was wrong, and the goal is missed. The second row's gain is within the noise.
In a profile of the first version, the reading thread had about 70% of the cluster's time, and no function had over 7% of that. Taking Avro apart was about 5% of it, and `format!` about 8%.
The rest is librdkafka's queue, a message at a time, and the path by which every value becomes text and is parsed again. Typed cells in `Rows`, and fetching in batches, are what is left to try.
