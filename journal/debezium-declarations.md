# Declarations in place of guesses about Debezium's values

## The problem

[The first design](debezium.md) judged a null array by the size of the row that it replaced, and by a summary of deletions and insertions that might be halves of a change of key. Five cases still gave
a wrong value: a large array that compaction had removed before the table was created; a flattened change of key without headers; an array of a domain in an old event; and, without schemas, an array of bits
or a default for NULL. An interval of months was stored as microseconds, as the docs said, with no error.

## Options

None was timed. They differ in what they refuse.

| option | outcome |
| --- | --- |
| Refuse `CREATE TABLE` with an array or an interval | Not built. The catalog doesn't show an array that is declared as `jsonb`, a flattened topic, missing schemas, or `interval.handling.mode=string`, which is safe. So messages need a check anyway, and `ADD COLUMN`, `SET` and an attach would each need the refusal too. |
| Reject every array without `REPLICA IDENTITY FULL` | Not built. Arrays that are never null are right. |
| **Reject the first message with a value that may be false** (`format/doubts.rs`) | Chosen. One rule covers every way in which a table gets a column or an option. A reject is decoded again after the declaration, so nothing is lost. |

The lookups of arrays' sizes, the 16,384 remembered halves, and the time at which a table began are gone. Three facts are still remembered: that Debezium writes the topic, that a column has had a placeholder,
and that one has had a large value. The last is for what can't be rejected outright: a NULL `numeric` in an ordinary table, and a null array from an unknown producer.

The price is one option for a table whose arrays are small and sometimes NULL, and one for each table without schemas.

## Stored tables

The catalog shows which tables of events have arrays or intervals, so the migration withholds those columns until the connector has checked them. To withhold them for good, as it did at first, stopped healthy tables.
The catalog doesn't show whether messages had schemas. To withhold every nullable column would stop ordinary tables, and so would a wait for the brokers. So one worker reads the topic again (`kafka/upgrade.rs`).

At first it read only each partition's last 1,000 offsets, before the table went on. That missed a producer whose settings were corrected longer ago. Now it reads all that the table has, which may take long, and so the table goes on meanwhile.
If a partition has been trimmed, each doubt that a lost message could have raised counts. For defaults that would be every nullable column of most tables, so a remaining schema without a default clears its column:
a false value would then take both a change of the converter and a dropped default.

Testing then changed four things:

- False defaults stayed readable during that long read. Now the nullable columns of `debezium-json` tables are withheld until it ends, unless `replace_null_with_default` is `false`. That costs ordinary tables the time of one read of their topic.
  The catalog can't tell flattened events from any other JSON, and to withhold every Kafka table seemed too dear. For those, the last 1,000 offsets are read first again.
- The read dropped headers, which may be all that shows Debezium in flattened events. Format 31 [had that too](bugs/upgrade-check-ignored-headers.md).
- A store of format 31 is checked again. Nothing in it says whether a table is older, so the check must pass any table that format 31 has read rightly. Hence expired messages and nulls don't count, and no column is withheld meanwhile.
- For the same reason, a doubt ends when a later message replaces its row. Sending rejected rows again is the documented remedy, and would otherwise have left a healthy column withheld.

Those exceptions each [left a false value readable](bugs/upgrade-check-had-exceptions.md), so format 33 drops them, with the separate rules for format 31. Every table of events, whole or flattened, is withheld and checked in the same way, from any earlier format.
Sound tables pay for that: an `upsert-json` table waits for one read of its topic, and one that format 31 or 32 has created is doubted for expired messages as an older one is. No stored field tells the two apart.
So the error now lists all withheld columns, and one statement accepts them.

Logs (`format = 'json'`) still stay readable during the check. Their rows are their messages, and their topics may have months of them.
Two inferences remain for expired messages: that a column without a default in today's schema had none, and that Debezium didn't write a topic whose remaining rows show no sign of it. Without them, every nullable column of every trimmed topic would be withheld.

Under `on_error = 'skip'`, each doubtful row left a reject at first: 400,000 for 400,000 rows without schemas. Now a reader leaves one for each doubt and column, which it remembers only in memory.
A value inside a JSON string was at first exempt from every doubt, but the whole string may be a default.
