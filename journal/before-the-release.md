# What changed before the first release

This was the changelog up to `0a942d44`. It describes that commit, and is kept for the costs that it lists.

## Fixes since `ea64f08`

Some 280 bugs have been fixed: lost data, wrong answers, holes in security, crashes, hangs and staleness. [The journal](bugs/README.md) has each, with what its fix cost,
and the [README](../docs/known-issues.md) those that are still open. This is what users will notice.

### Formats and protocols

- **Stores, commit logs and backups of earlier commits are refused,** and left as they are. Nodes of earlier commits can't join.
- A store has four more folders: `cluster`, `proofs`, `pulse` and `spares`. The last has a second copy of manifests, catalogs and the engine's own rows.
- **Epochs jump** by millions at each new leader, and a new cluster starts at a random one, so that no cluster reuses another's. They still only rise.
- **Passwords of sources and sinks are always encrypted.** Without `--secret-file` that takes `--key-file`, which `up` provides. A store that moves to another machine needs its key.
- A sink's `seamline_sinks` has three more columns, which `CREATE SINK` adds to an older one if its user owns that.
- A `boolean` that is followed as text is `true` or `false`, as upstream's cast gives, and no longer `t` or `f`.
- A JDBC session is in the time zone that it asks for, as are the views that it creates. `SHOW CREATE` and `CREATE MATERIALIZED VIEW` spell that `WITH (timezone = '…')`.

### New refusals

**SQL**

| | for |
| --- | --- |
| `0A000` | What used to be accepted and ignored: some clauses, `extra_float_digits` of 0 or less, a change of the session's user, a serializable `INSERT` that reads a relation, and another time zone (but for JDBC's), date style or encoding at startup. psql in a terminal that isn't UTF-8 needs `PGCLIENTENCODING=UTF8`. |
| `0A000` | A few queries that gave another answer than PostgreSQL, such as an aggregate of an outer query's columns alone, or grouping sets that have one value as two differently written keys. A prepared statement whose columns have been renamed. `EXPLAIN` or `CREATE TABLE AS` after a block's definitions. [A few things](zones.md) in a JDBC session outside UTC, which gets `22023` for an unknown zone. |
| `0A000` | A parameter of type `character` with trailing spaces, which were taken for a part of its value. A string with escapes that goes on in the next line. |
| `0A000` | Sorting text that is derived from a followed table, and `min` or `max` of its `"char"`, unless upstream's default collation is `C`. |
| `0A000` | `json_agg(DISTINCT ...)` and its kin for a followed enum, `char(n)` or collated text, whose order isn't known. |
| `0A000` | Changing the case of such text, where that collation differs from `C` within ASCII: `i` and `I` in Turkish, or `initcap` of `o'neil` with ICU. |
| `40001` | A block or a `COPY` whose table is renamed or dropped meanwhile, or that loses a race for a `serial` number. A stream ends once another table has its table's name. |
| `40001` | A serializable `UPDATE` or `DELETE` with `RETURNING`, if other writes keep adding rows that it matches. |
| `40003` | It ends the connection if it is for several inserts of a pipeline. |
| `40003` | A `CREATE` of a view that was cancelled or has timed out, if its definition hasn't committed a minute later. It used to wait without end. |
| `22P04` | Data behind the trailer of a binary `COPY`. |
| `2BP01` | Changing a column that a view reads through `TUMBLE` or `HOP`, or dropping a table that it names as a `regclass`. |
| `42501` | A `CASCADE` that would drop what the role may not. A cancelled view that its user may not drop stays, with `40003`. |
| `72000` | A subscriber that resumes from another history's epoch or one at which its view trailed, across a replacement that has changed its columns, across `RENAME COLUMN`, or after 256 changes of leader. |
| `40003` | In place of `57014` or `53000`: a `CREATE` whose view or table another statement drops, or whose own undoing takes others' relations along, or that has displaced an unfinished replacement, or whose view was readable before it failed. |
| `53000`, `55000` | `CREATE ... IF NOT EXISTS` of a view, an index or a source's table that exists and has failed. For one that is unfinished it now waits, unless `background_ddl` is set. |
| `23502` | A `COPY` that gives NULL for a `serial` column, which used to get a number. |

Some statements that PostgreSQL refuses now get its error here too, such as `ORDER BY true`, or `id = ANY (ARRAY['1'])` for an integer.

**Size and load**

| | for |
| --- | --- |
| `53000` | A new view that doesn't fit beside the load: after 50 s, and then at once for as long as the cluster stays full. That includes any view beside a bulk load that lasts, and one that needs over a minute to catch up on a burst of changes. A paused view on a full cluster, after ten minutes behind. |
| `53000` | A view of which one row takes an eighth of `--memory` to compute, one row or group finds no room in 30 s, or a window's values take a quarter. |
| `53000` | More than one Kafka table for each 16 MiB of `--memory`. |
| `53200` | The largest statements, once a worker is at `--memory` of resident size; work used to give way an eighth above it. One client may hold 5/8, so a median of 1.5M rows on 256 MiB, which used to take 308, is refused. Windows come to that sooner, above all with sums of floats. A client that stays too large for 2 s is disconnected, and a stream ends with `UNAVAILABLE`. |
| `53300` | A session on a nearly full worker that has four for each MiB. |
| `54000` | A catalog over a sixteenth of the smallest worker's memory. An added column's default over 64 KiB. An `ON CONFLICT` beyond the limit of an `UPDATE`. A write that is too large once it is unpacked, with the columns that it leaves out. A costly `UPDATE` or `DELETE` beside heavy writes to its table. |
| `54001` | A text that makes the parser go over it hundreds of times, as a dozen nested `position(a, b)` do. A plan that its guards now take past 5,000 operators. |

`--threads` is at most one for each 32 MiB of `--memory`, and an HTTP request's head at most 16 KiB.

**Sources and sinks**

- A sink is `down`, and no longer `running`, while its receiver would round, cut or change a value, as `float8` does a `numeric` average, and `money`, `"char"` or `jsonb` some text. So does `time` a date or a zone. The parts of ranges and composites count too.
  Other clients' changes to its rows are undone.
- Where the receiving table has columns of its own, or foreign keys refer to it, a sink updates the rows whose keys stay. It used to delete and insert them, which lost that data. So it needs the right to `UPDATE`, and is `down`
  if a trigger or a rule for updates changes the rows, if rows exchange the values of a unique index that isn't `DEFERRABLE`, or if a deletion would cascade to a row of that table that stays.
- A second sink to one table gets `22023`. A `seamline_sinks` of an unrelated user is refused.
- A followed or receiving table's functions and triggers no longer see a schema in which strangers may create, as `public` usually is before PostgreSQL 15. They must name it.
- From PostgreSQL 18 on, a table with `REPLICA IDENTITY FULL` and a generated column is refused (`22023`), or stops. Following it made its updates and deletes fail upstream.
- Text of a followed database in another encoding than `UTF8`, `LATIN1` or `SQL_ASCII` is `upstream_collated` even in `C`, whose order differs there. To sort it, even under `COLLATE "C"`, or to follow its `char(n)` and `name` columns and arrays, takes the option `collation = 'C'`.
  So do sorting a value of type `name` that is made of it, and a regular expression that may go by the codes of characters outside ASCII, as `[а-я]` does.
- With a followed database in any encoding but `UTF8`, `md5`, `octet_length` and other functions of bytes give `0A000` for text outside ASCII. In `SQL_ASCII`, so do `length`, `substr` and others that count characters, unless the table has the option `collation = 'C'`.
  Casts to `name` and `"char"`, and the text or the list of keys of a `jsonb`, give it where they could differ from upstream's. A `char(n)` of `SQL_ASCII` is padded by bytes.
- A followed column of a composite type is `upstream_composite`, and no longer `upstream_other`. One whose type has no fields can't be followed.
- In `EUC_JP`, `EUC_TW` and `EUC_JIS_2004`, a followed value is rejected if one of its characters has no form of its own in UTF-8. Following such a database needs PL/pgSQL.
- On a server that has or has had a tablespace of its own, a `TRUNCATE` has a followed partitioned table copied again if one of its partitions is new or has no TOAST table.
- A database's tables each keep their own `ssl_ca`, so one that no longer fits keeps them all `down` until it is dropped.
- A stream that a hung worker or a recovery has held up gets `UNAVAILABLE` if its producer has opened another meanwhile, or may have, as when a generation has ended. It used to fence that one.
- A Kafka table is `down` while a batch fails its checksum, or a partition's leader can't be reached. Debezium's times have the units that a message's `schema` names, and a decimal that it says is in base 64 is rejected, as are bytes that may be in hex.
- A Kafka table stops if its topic has gone back to another history. A compressed message of over a sixteenth of `--memory` goes to the rejects, as does a Debezium update that omits a value and has no old row.
  A batch of over 16 MiB in a format before Kafka 0.11, or at zstd's three highest levels, leaves its table `down`. So does a message that is too large for the worker that reads it, but not for the largest, even if that is away.

**Operating**

- `58030` is new: an object that the store refuses to read for 5 s, or whose reads hang for that long, while it reads others. That counts as damage, so views may be built anew, and it may outlast the fault by 5 s or more.
- A backup or a restore ends with an error once an object has failed for 20 s. A backup is refused where the destination has other data under the same names.
- `rebuild-log` refuses another cluster's log, and a store from which a coordinator still leads. Coordinators exit if a `--meta` folder is unmounted while the store is not.
- Nodes that have served a cluster from a folder wait while that is empty, and `up` refuses to start, as it may only be unmounted. To start afresh there, remove the file `served` from each node's folder.
  They also wait while it has an older copy and its disk is no longer mounted, or a cluster that was founded after they last served. A folder that is rolled back under running nodes needs their restart.
  Workers, like coordinators, exit once the log is another cluster's. A store in a folder keeps one empty file for each leader's term.
- `seamline bench` fails at over 5 s of staleness, unless its scenario or `--max-staleness` says otherwise, and counts refused views in its last line.

### Speed and availability

None of this was measured, unless a figure is given.

**New views**

- The standard benchmark is about as fast. Its views were ready in 7.3, 6.7 and 8.2 s [at `be624ef`](five-seconds.md#runs-to-their-end), and in 7.3, 6.8 and 6.8 s at `ea64f08`, run in turn on one machine,
  with at most 1.5 and 1.8 s of staleness. After the last fixes, at `4252d5a`, they took 7.9, 8.3 and 7.5 s, against 7.1, 6.7 and 8.0 s, with at most 1.8 and 2.2 s.
- A view on changing tables waits for one more data epoch, which made the standard run's a fifth slower when that was introduced.
- Under a heavy load, views are slow to come or are refused, and the five seconds still don't hold for long. Of [eight runs each](five-seconds.md#runs-to-their-end) at `be624ef`, private views at 70% of capacity
  missed them in seven (up to 35 s), 32 private views in five (up to 27 s), and a jump to 90% in one (5.02 s). At half of the capacity, two runs kept them, and refused nothing.
- Backfills are suspended while they keep an epoch from a core, and fewer of their steps run at once on a small worker. They and queries get as little as an eighth of a full disk cache.
- `CREATE OR REPLACE` waits until the view's readers are built too, and is refused if one of them is. A view's state is held twice while it is built again, which now also happens unasked.
- Joins over 16M to 32M rows a thread are no longer broadcast, so they store their large side and take longer to build. Outgrown broadcast joins are replaced.
- Sums of floats and of wide decimals take more state, and a subquery that `CASE` guards may take more joins. Late in a chain of such guards it is computed twice, and a `string_agg` there that used to fit has got `53200`.

**Freshness and writes**

- Views that are created together under a load take about half of the free room at once. Others wait for up to 45 s, and those that don't fit then are refused.
  At half of the capacity, eight views [took 87 to 137 s in all](five-seconds.md#a-machine-whose-speed-varies), against 84 to 98 s, and the standard run was no slower.
- A block that computes a trailing view computes all its columns, and narrows it only by tests that can't fail. Neither it nor `VERIFY` narrows a scan by `now()`.
- A busy cluster is about 3.5 s stale, where it was 2.7 s, as costly data epochs come 2 s apart. A flood has less throughput, and an overloaded cluster may fall further behind (79 s against 52, in one comparison).
- A large write, and a large transaction or `TRUNCATE` upstream, make that table's views trail instead of delaying all. Reads of those views have waited for 2 s, and their sinks say `down` meanwhile.
  The next large write waits for them, and large transactions in a row take two commits each. Views also trail where they would take a worker past its memory, or scan much from a cold cache.
- Changes of over an eighth of `--memory` go straight to the store, and nothing commits meanwhile. Statements wait while the store is congested.
- Costly `UPDATE`s at once take longer in all. Pipelines of over 256 KiB take turns with other large writes. A pipeline also commits after about 100 kB of unprepared inserts, and whenever it switches between generated and given keys.
- A block keeps up to about 2 MiB for each `serial` key that it writes by hand. `statement_timeout` doesn't bound the sending of a committed write's `RETURNING` rows.
- Large merges wait for epochs, for up to 1 GiB of writes, and for up to 8 s of a handover.
- After a clock has been set ahead, a retention may delete up to an hour late.
- A retention on a `timestamp` or a `date` goes by the most westerly of UTC and [its writers' zones](../docs/reference/changes.md#retention), so other rows stay longer by the difference. The first write from each zone to any table with such a column waits for one more commit.

**Reads and logins**

- `allow_stale_reads` has no effect in a `READ ONLY` block, which now waits for a view that trails.
- Each `FETCH`, and each statement of a `READ ONLY` transaction, reads the commit log. While that is down they get `57P03`, as do all new connections of an open cluster, and `/metrics` gives 503.
- After 10 s of an outage of the store, statements get `57P03` even if their rows are cached, as do subscribers, and `/ready` gives 503. The system views of the cluster's status can still be read. `rebuild-log` takes 11 s longer.
- `rebuild-log` also mends a store that has lost its copy of the log's latest entry, and keeps that commit.
- Reads pause while a worker is full, and their `53200` may come up to 20 s later. They have threads of their own, and each of a client's or a view's allocations takes 8 bytes more.
- After a replacement, a read with `allow_stale_reads` waits until the new query has had a whole result.
- Joins aren't reordered across a `MATERIALIZED` query or `OFFSET 0`, and a correlated query with either is planned like one with a `LIMIT`, which can be [far slower](bugs/tests-crossed-a-fence.md).
- A read with a window under a `LIMIT` sorts all its rows.
- A first subscriber that comes during a replacement is sent both results whole.
- Only two clients for each MiB of `--memory` may be logging in on a port at once. Others wait, and meanwhile a login that takes over 3 s is cut off.

**The store and faults**

- Each commit takes two more round trips to the store, a `HEAD` for each new object, and one to three more objects for each worker. Garbage takes twice the deletions, and a folder makes 32 at once instead of 64. While nothing commits, the leader makes a small `PUT` every 1.2 s.
- `AWS_TIMEOUT` is ignored, a link of under 256 kbit/s may time out, and a node uploads 64 MiB at a time at most. Messages between nodes have a checksum.
- A worker whose disk, store or log fails it alone for about 5 s is left out, which costs a recovery. Its `/ready` then gives 503, even if it could serve reads.
- So is a worker that alone can't read an object for which a commit waits. It stays out for 15 s after it can, and twice as long each time, up to ten minutes. While an object is throttled for all, each worker keeps asking for a byte of it.
- A backup reads back the objects that it shares with earlier ones, and mends those that are damaged. So each reads as much as a first one.
- A `DROP` behind an epoch of 15 s costs a recovery, as does a block of drops, or the end of a failed load. After a `DROP` on a full folder store, writes wait until 8.5 MiB are free.
- A new worker stays `joining` until its cache keeps up with the commits. If it can't from the bucket, it copies from the other workers' caches until it restarts, and its first generation opens up to 2 s later.
  After a drain that runs late, shares are uneven for a minute or more.
- A worker whose machine has restarted waits up to 3 s for its name. If all nodes come back at other addresses, a coordinator with a new name takes over 3 to 5 s later.

**Sources and sinks**

- A sink takes about six round trips for an epoch instead of three, and a query of the receiver's statistics. Its receiver hashes each changed row, and scans the table on each connection and for up to a twentieth of the time, or twice that where others write to it. After a rollback of the store, all rows are sent again.
- Kafka is fetched in smaller pieces, and each compressed batch is unpacked twice. A table pauses for a second when a broker's connection is lost or a partition is added, and before Kafka 2.8 makes one more fetch for each batch.
  A Debezium update that omits a value waits for a commit.
- Some rewrites and renames upstream cause a second copy of a followed table, and a row that PostgreSQL can't send one of all that database's. A copy takes four connections instead of two.
  Each batch takes one more query, and may be 2 s late during DDL. Dropping the last followed table of a database takes up to 1 s longer.
- On PostgreSQL before 13.21, 14.18, 15.13, 16.9 and 17.5, the log's reader connects once more after a recovery or a copy, and at worst once for each table that was just copied. PostgreSQL finds its place anew each time.
- On PostgreSQL before 15.6 and 16.2, a followed table is [copied again](../docs/reference/postgres.md#ddl-upstream) whenever a NULL in the log may be the default of an added column. Without a key, such a column is scanned at each reconnection.
- Where a partitioned table is followed, a crash upstream, a reset of its statistics or the dropping of any partition has the unread log applied like one transaction. A row then took 0.3 to 0.9 s to arrive, against 0.2 to 0.6 s.
  So has DDL that changes a plain followed table's row in `pg_class`, such as `TRUNCATE`, `GRANT` or `ADD COLUMN`.
- The connection that reads a slot has the `application_name` `seamline reader` and a digest of its cluster's fingerprint.
- In a copy of a cluster, `seamline.sources` and `ADOPT SOURCES` wait until the original's sources are detached, for 20 s at most. `ADOPT SOURCES` then gives `57P03`.
- `ADOPT SOURCES` adopts only the sources of their latest owner, so a copy that is moved leaves its original's alone. A notice names the others, and the next `ADOPT SOURCES` takes those.
- `ADOPT SOURCES` copies a followed table again if others of its database have been created since the move, so that all share one slot.
- A transaction that has read only the cluster's status gets `57P03` from its first other read, if its worker's lease on the log has lapsed and the cluster has recovered in between.
- Nodes may mount the store at different paths, which it notes in its folder `aliases`. A path keeps its first fingerprint, and a new one takes that of the nodes that it meets.

## Features, up to `ea64f08`

**Changing what runs**
- `ALTER TABLE` adds, drops, renames and widens a column without rewriting the table. `TRUNCATE`, `CREATE TABLE AS`, and retention.
- `CREATE OR REPLACE MATERIALIZED VIEW` works under other views, indexes and subscribers, which get the difference.
- `seamline backup` and `seamline restore`; sinks to a table in PostgreSQL.

**Views**
- Joins are ordered by cost, from samples. Broadcast, range, as-of and `OR` joins; `ASOF JOIN`.
- A view that is a filter or a roll-up of another's state starts from that state.
- A view that becomes too costly trails alone, and rejoins by itself. `--freshness` sets how often commits come.
- `EXPLAIN` shows estimates, and `EXPLAIN ANALYZE` what each operator of a view has cost.

**SQL and clients**
- Schemas and `search_path`; `RETURNING` and `serial`; `pg_stat_activity`, `pg_cancel_backend` and `pg_terminate_backend`.
- Percentiles, `mode`, `corr` and its kin, an approximate distinct count, `TUMBLE` and `HOP`.

**Storage and recovery**
- All that is read from a disk is checksummed, and the memory cache counts toward `--memory`.
- Each partition has a second home that keeps it cached. A lost commit log can be rebuilt from the bucket.
