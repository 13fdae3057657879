# Sources

**Problem.** Kafka and PostgreSQL must feed tables exactly once through any fault. For PostgreSQL, a transaction must also be
seen whole across tables, however large it is, and a table must be able to join at any time. [docs/streams.md](../docs/reference/streams.md)
says what a user sees. Options without figures were only reasoned about.

## Fencing comes from the generation

The plan was to make each connector a producer, as Flight's clients are. But a producer has one table and counts its batches,
where a transaction has many tables, and Kafka's offsets have gaps. So a connector runs on a worker's *seat*, and can write
only to that generation. A replaced one needs no fence, as nothing that it admits will commit. Consumer groups were left
out for the same reason: their rebalances would be a second, unrelated idea of who owns a partition.

What a replaced worker can still do is harm upstream: drop a table from the publication that its successor has just added,
say. So such changes go over the one connection that holds an advisory lock, and a successor ends that connection first.

## One rule joins a copy to the log

| option | why not |
| --- | --- |
| pause the log while a table is copied | the database's other tables would stand still for the whole copy |
| let the new table catch up on a slot of its own, then hand over | two readers that must meet at one place, with a state for each step, and a crash possible in each |
| copy by ranges of keys, beside the log | it could resume, but needs a key, which `pgbench_history` lacks; and the same order of keys on both sides |

Chosen: each table has an offset, and takes the transactions that commit at or after it. A copy only gives a table its first
offset, and the reader then starts again from the least. So the handover *is* the recovery path. It costs a reconnection,
and a copy that is interrupted starts over. While 8M rows were copied, another table of that database stayed within 2.8 s.

## A sender's caches

Before PostgreSQL 15.13, a sender that decodes a write from before `ADD TABLE` [goes on believing](bugs/added-during-a-transaction.md) that the table isn't published. The same holds for a renamed enum label.

| option | why not |
| --- | --- |
| lock out writers during `ADD TABLE` | the application would queue behind its own longest transaction, and labels are renamed by others |
| wait for the writers, and create and drop a publication to empty the cache | tried: an empty one doesn't reach the entry, one with the table needs its lock, and neither helps with labels |
| refuse those releases | they are in wide use |

Chosen: on those releases the stream is started anew at each table's offset. A new sender skips the earlier transactions without decoding them, and the copy has waited for all that were open during the DDL.
Only a copy's offset needs that, but a later session may begin before it again, and doesn't know where it was.

## An offset counts in one history

A database or a broker that is restored from a snapshot issues the same offsets again. So each offset is committed with a *witness*: the last transaction
before it, or a digest of the message at it. A session reads that again before it goes on.

| option | why not |
| --- | --- |
| system identifier and timeline; cluster id and topic id | a snapshot of a disk keeps them all |
| the log is shorter than the offset | only until it has grown again |
| copy again whenever upstream has restarted | a slot's position isn't saved with each confirmation, so every restart would cost all tables |
| write markers into upstream's log | a write for each commit, also while upstream is idle, and only from PostgreSQL 14 on |

The last transaction didn't vouch for a later copy. That now has [a marker of its own](history-markers.md).

## A transaction is in one commit, not one epoch

A large transaction goes to a file as it arrives, and is then applied over many epochs. At first the leader committed none of those; [now they are staged](#staging).
The other way is to gather it in memory for one epoch.
Two workers of 2 threads and 512 MiB, rows of 100 bytes, one run each, on a busy machine:

| one `INSERT` of | in one epoch | in one commit |
| --- | --- | --- |
| 2.5M rows | 971 MiB; 3.4 s between commits | 254 MiB; 3.0 s |
| 8M rows | 1.7 GiB, and not done in 6 minutes | 312 MiB; 5.7 s |

The run that never ended had outgrown the 256 MiB that one column of a batch may hold. Either way everybody waits, so the fourth
promise does not hold through such a transaction.

`TRUNCATE` has the same problem backwards: a few bytes of log undo a whole table. Deleting the committed rows in parts took 8.7 s between commits for the 8M rows.

### Staging

The parts are resolved as any writes are, but their changes go to an arrangement that no flow reads and no manifest lists (`dataflow/write/staging.rs`). The last batch, which has the
offsets, moves its runs into the table. The table's views then trail, as after a bulk load, and no other view waits. A truncation swaps runs in the same way, and reads no rows.
Nothing of it is in the catalog or in a commit, so a recovery has nothing to undo. These ways lost:

| way | why not |
| --- | --- |
| Hold all commits meanwhile. | It breaks the fourth promise for every view. |
| Stage the table's rows, and run its views in the epoch that reveals them. | That moves only the table's share. Every view above it still has all its work to do in that epoch, and now all at once, in memory. |
| Commit on, but leave the table and its views as they were. | A view that joins it with another table would be behind that one, against the first promise. So all that views connect must stand still, with its offsets, acknowledgements and clock. That is a second commit protocol, which helps only those who share no table. |
| Commit the parts, and refuse reads of the table and its views meanwhile. | Reads fail that now only lag. After a crash, half a transaction is durable, and they fail until upstream is back. |
| Build second copies of the table and its views by backfill, and swap them in. | It is the one that keeps every promise, but it costs a backfill of all those views, for a transaction of 17 MiB too; and a swap ends subscriptions. |

What is checked is that nothing sees a part: not a read, a subscriber,
a `FLUSH`, another table's write, nor the commit that a leaving worker forces (`tests/connectors/test_cdc.py`).

## Values that the log leaves out

An update omits a large value that it didn't touch. The connector could look it up in the last commit and in its own
uncommitted batches, but during a large transaction those have no bound. The owner of the key has the latest row, but not if
the update moves the row to another key, on another worker. So the sender asks the owners for the old rows, in two extra
rounds that only such epochs pay for (`dataflow/write/replay`).

Some releases [send NULL for a stored default](bugs/default-logged-as-null.md). A table without a key may have both `(1, NULL)` and `(1, 5)`, and the log then doesn't say which was deleted.

| option | why not |
| --- | --- |
| copy again when a deletion finds no row | in that very case it finds one, the wrong one |
| copy again at each such NULL | a busy table would never be readable |
| refuse those releases, or such tables | most such columns have no NULL, and then the log is unambiguous |

Chosen at first: the connector knows whether the column has a NULL, from a scan when its session starts and from the log since. If not, a NULL is the default; if so, the table is copied again.
That missed triggers that came and went, and copied some busy tables without end. So such columns are now refused on those releases.

## Libraries

- `pgwire-replication` takes certificates only as paths, and no option may name a file. So the connection is our own, on
  `postgres-protocol`, which also spares a second client for the copy.
- `jiter` and `sonic-rs` were looked at for JSON, and not measured. `serde_json` finds where each value ends, the text goes to
  SQL's own parsers a column at a time, and that already gives 330,000 messages a second a core. Comparing it with
  `serde_json` on mutated input found one difference: we took a form feed for a space.
- OpenSSL and librdkafka are built from source, so that no system library is needed. That takes 6 processor-minutes.
- Tansu 0.6 could not test TLS (it refuses `--cert` beside `--key`), nor a topic that grows, nor SASL: a user that is made on an S3 store
  is unknown after a restart with `--authentication`. So a proxy in the tests plays those parts, with `scramp` for SCRAM.

## A deleted topic

Deleting a topic on Tansu **killed the workers that read it**. Its answer to a fetch names a new leader without a topic id, and
librdkafka 2.16 then looks up a null name.

| option | why not |
| --- | --- |
| another release | there is no newer one; the newest without these hints that Rust's crate has is 2.3, of 2023 |
| a setting | only `api.version.request=false` keeps to an older fetch, which is then too old for `read_committed` |
| a patched copy | all of librdkafka in our tree, for one line |

Chosen: the linker replaces the one function that applies the hints (`--wrap`), with one that ignores them. Leaders are then found as they
were before there were hints, and a test moves them about. If a release renames that function, the test that deletes a topic crashes again.

The crash had hidden something worse. In a topic that was made anew and had grown past the old offsets, a table **went on without a word**,
and skipped the first messages. Now a table is bound to its topic's id, in the catalog. Looking once a second would let a second of the
wrong messages commit, so batches wait until a broker has named the id again. Those that wait together share the question.

With 400 partitions a question takes 5 ms. In three runs each, by turns, a second of processor time took in 351,000 to 357,000 messages with
the questions, and 362,000 to 406,000 without. Letting twelve batches wait instead of four gave 373,000 to 376,000; as hardly any ever
waited together, we took that for noise.

Types, DDL and second copies have [their own entry](upstream-schemas.md).

## Can the checks fail?

`seamline chaos --sources` found nothing, so three mistakes were planted, and each was caught within 20 faults: a table that
takes transactions from before its offset (102 violations), a group that is told before the commit (326), and a large
transaction without the hold (278). That also showed a weakness in the load: a view's rate limit was below its table's rate of
change, so it never finished, and only four copies were made of PostgreSQL's tables. With that mended, 100 faults saw 50 such
copies and no violation, and neither did 40 more with `--early-commit off`. The decoders of JSON and of the log each ran for
10 minutes on mutated input (`SEAMLINE_FUZZ`) without a failure.
