# Reading Debezium's messages without guessing

[A later design](debezium-declarations.md) has replaced what this says of null arrays, and of what stays silent.

## The problem

The decoder had been written from messages in Debezium's form, and the tests never ran Debezium. With the real one's defaults, each row with a `numeric` was rejected. Without schemas, a `timestamp(3)`
of 2026 was stored as 1970, and −26588.24, which is `"1234"` in base 64, as 1234.00. Several notes in [bugs](bugs/README.md) said that no fix was possible, since two different changes give the same message.
That shows only that no right *row* can be stored. An error was possible all along.

## What Debezium 3.7.1 sends

We ran it on PostgreSQL 15 with 46 columns of small values and 28 of large ones, before writing any code.

| | |
| --- | --- |
| An omitted array has a placeholder | `text`, `varchar`, `char`, `int`, `bigint`, `uuid`, `json`, `jsonb`; `date` and `bytea` only in their default modes |
| It is `null` | `smallint`, floats, `numeric`, `boolean`, timestamps, `inet`, enums |
| Such an array is `NOT NULL` | Debezium itself stops with an error |
| A change of key | a deletion, a tombstone and an insertion with placeholders. The two events have the same `lsn` |
| NULL under `DEFAULT now()` | 1970-01-01, which the schema shows as the default |
| An interval of 1 year, 2 months and 3 days | 429.125 days; and 0 days if the server has `intervalstyle = sql_standard` |

## Decisions

**Encodings.** The schema decides, then an option, and otherwise the message is rejected. Options can name columns, as one table may have both units. Telling units apart by magnitude was not built:
21 January 1970 in microseconds is May 2026 in milliseconds. The old test for hex digits went, as it refused one in 256 values of three bytes and passed the rest by luck.
Digits that aren't valid base 64, such as `19.99`, have one reading and need no option.

**Lost columns.** Rejecting every event that lacks a column would refuse each topic that is older than its newest column. Comparing with the stored row misses insertions. Going by the order of reading
gives false rejects when Debezium repeats events, or partitions are out of step. So the table remembers the earliest `lsn` at which it saw each column, and commits that with its offsets.

**Truncation.** It is in one partition only. The same positions let older events be skipped when they come later. If a newer one has come first, the table would need a position for each row. That
would cost every table for a setting that is off by default, so the event is rejected, and the remedy reads the topic again.

**Changes of key.** The insertion takes its omitted values from the deletion just before it, if both have one `lsn`. Adjacency alone would be wrong: with several partitions, the deletion may be another row's.
At first a batch stayed open for up to 300 ms behind a deletion, so that the two shared it. [Now they needn't](key-changes.md).

**Null arrays.** Refusing every null, or demanding `REPLICA IDENTITY FULL` at `CREATE`, would refuse ordinary tables. So the replaced row is looked up, and the update is rejected only if its array
may have been TOASTed. The size upstream is an estimate, which errs towards rejecting. The lookups' cost was not measured.

**The envelope is apart from JSON.** `format/debezium.rs` sees only the trait `Record`, which Avro can implement too.

## Wrong guesses

- We took an explicit null in `before` for proof of a full identity. It isn't: a TOASTed key also brings a `before`, with nulls. But never trusting it made the remedy loop for ever, when the array really was NULL.
  It is trusted for a key that has a reject.
- When the insertion of a new key came first with a null array, we rejected the deletion that revealed it. Its tombstone then cleared that reject. Now the deletion is applied, beside a reject without a key.
- Tombstones were ignored, as each follows a deletion's event. Compaction removes that event first.
- The Rust client's list of headers panics on a name that isn't UTF-8, so the one header that matters is looked up natively.

## What a review found

- **A truncation emptied too much.** Debezium can route the partitions of a table, or shards, to one topic. With the real one, `TRUNCATE` of one partition then removed the rows of all.
  A row doesn't record its table, so a topic that has had events of two tables now rejects a truncation.
- **Two safe decisions made a silent loss.** Tables of the first release skip rejects, and this work added reasons to reject. After an upgrade such a table dropped every row that had a column's default,
  and every event with another key, without a dropped column, or in an envelope without `schema`. It now gets `replace_null_with_default = 'false'`, which is what it did before, and reads that envelope again.
  At the other two it stops. Blocking all old tables was no way out, as their old rejects would have made them unreadable.

## Nulls that nothing marks

Halves of a change of key that come apart are known by a header, or by their `lsn` among the last 16,384 in memory. We first relied on the header alone, and the test with three partitions stored NULLs:
the Python package's engine drops headers. A reject keeps no headers either, so its reason records that it is such a half. That left flattened events without headers, a restart between the halves,
and `inet[]`, whose schema is that of `text[]`. The options were reasoned about, and only the last was built.

| option | why not |
| --- | --- |
| demand `REPLICA IDENTITY FULL` at the first large array | it refuses Debezium's defaults with a large `text[]`, which work |
| treat `text[]` like `float8[]` | each update with a NULL list of tags would wait for a lookup, and each change of its key be rejected |
| look up the row of each deletion, and reject if its array is large | it refuses every deletion of an embedding |
| commit all 16,384 positions | they would be written with each partition's offset |
| **commit a summary** (`format/arrays.rs`) | chosen |

The summary has the columns that have had a large array or a placeholder, and the latest deletion and null insertion. So a table without large arrays gets no new reject, and neither does a `text[]` after its first placeholder.
After a restart, only an event that isn't newer than the summary's is in doubt.

Flattened events have no position. A window of Kafka timestamps would spare some false rejects, but a producer can block between the halves for any time. So with several partitions, any deletion and any null row
are a possible pair. That is the price: such a table needs one declaration, even if no key ever changes.

## Three cases that were still silent

- **Tables that skip rejects** kept no summary, since a doubt would have cost them a row. That took rejecting the row and recording the doubt for one thing. Now they store the row and leave a reject without a key.
  One with a key would be cleared by the next whole row, but would also make each later update with a placeholder stale, and so lose rows after all. Keeping the old array in place of NULL is the likelier
  truth, but then the table would equal neither its topic nor upstream when the guess is wrong.
- **Without schemas, `smallint[]` passes for `int[]`.** It is now doubted as `text[]` is, until its first placeholder.
- **Flattened events without schemas** may be any producer's. Doubting all would reject an ordinary producer that clears an embedding. So large arrays are noted for every keyed table, and doubted from the first
  sign of Debezium on. Nulls from before that sign are not doubted afterwards: a snapshot with one large and one NULL array would block its table at the first placeholder.

## What stays silent

An update that turns a large array null now needs a declaration even without a sign of Debezium, as that is rare from any producer. Three cases remain, each shown with the real Debezium.
In each, the false message equals a right one of an ordinary table, so the only error possible would also refuse that table.

| false message | the right one that it equals |
| --- | --- |
| Without schemas, a column's default in place of NULL | any row that has a value in a column which may be NULL |
| An [old event](bugs/debezium-arrays-never-sent.md) without its array of a domain | any event from before that column was added upstream |
| Without schemas or headers, a flattened change of key with a null array | any producer's tombstone, and another row with a NULL array |
