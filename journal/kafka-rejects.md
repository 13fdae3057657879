# What follows from a rejected Kafka message, and from a new option

## The problem

A rejected update left its old row readable, with no sign but a row in `<table>_rejected`. With Debezium's defaults, a table with a `numeric` read as empty. And options couldn't change,
so the only cure was to drop the table with its views.

## Blocking reads

A table that follows PostgreSQL was already unreadable while it had rejects. A keyed Kafka table now uses the same check, and what is new is how a reject goes away.

| option | outcome |
| --- | --- |
| Key the rejects table by the row's key, and delete from it blindly with each good message | Not built. It doubles the writes of every table, and keeps one reject for a key, where an insertion and a later update that omits a value are both needed. |
| Delete superseded rejects with a `DELETE` | Not built. An epoch may postpone that, so it wouldn't commit with the offsets. |
| Key the rejects table by partition and offset, and index it by row key in the connector's memory | **Chosen.** It costs nothing while there are no rejects. Each session rebuilds the index by decoding the rejects' keys, so two spellings of a key are one key. |

The index takes about 100 bytes a reject, so a table stops at a sixteenth of `--memory`. A rejects table from the first release has no key and can't be given one, so it is [written anew](bugs/kafka-first-release-defaults.md) whenever a reject goes.

## After `ALTER TABLE ... SET`

| option | outcome |
| --- | --- |
| Empty the table and read the topic again | Built, as `REFRESH TABLE`. As the effect of any option it would lose the rows whose messages retention has deleted, and take as long as the first copy. |
| Decode the rejects again, from their table | **Chosen.** A key's rejects are always its latest messages, so they can be applied late. Each batch deletes the rejects that it applies, so a crash doubles none. |

Each offset records the revision of the options that made its partition's rejects. So a batch that the old session admits after the `ALTER` needs no fence: the next session waits for its commit, and retries its rejects too.
A refresh does need one. Its writes are bound to the table's count of refreshes, and offsets with another count are void.

## Wrong guesses

- **That any reject could be retried.** One whose key couldn't be decoded is cleared by no later message. If a new option made that key readable, the retry replaced a newer row. Such a reject is now retried only if no row has followed it.
- **That the test of a deleted transaction marker failed for its stated reason.** librdkafka's mock writes markers without a checksum, so the consumer refuses them. The test now adds it in a relay.
