# A sink to Iceberg

## The problem

History could be [loaded from a lakehouse](table-formats.md), but results couldn't go back. A sink must give snapshots that each equal the view at one epoch, in a form that all readers take.
That rules out equality deletes, so it must know where each deleted row lies. And a commit a minute leaves half a million snapshots a year, unless the sink tidies up.

## The design

The table is the sink's only state. Each round loads it, takes the cluster's latest commit after that, and commits on the condition that the loaded snapshot is still current.
Compaction and expiry have [changed since](iceberg-sink-readers-and-owners.md). Only the chosen options were built, so the others' costs are reasoned, not measured.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Where is a deleted row? | Each data file's key hashes, 8 bytes a row, are scanned for the deleted keys. They are a cache, and a file that it lacks is read. | A map from keys to places: about five times the memory, and a large table would be refused. An index in the cluster's state: it would have to commit together with the catalog. |
| Two rows with one key, or one hash | The table has at least the removed rows. So if as many rows match as were removed, they are the right ones. Otherwise the matching rows are read, and compared whole. | Going `down`, as the Kafka sink does: a topic can't hold both rows, and a table can. Writing all rows, as at first: [one update rewrote 8 million](bugs/iceberg-sink-rewrote-for-a-shared-key.md). |
| Netting an interval's changes | The Kafka sink's ledger, by the hash of the whole row, in slices of the keys' hashes. A second pass over the changes writes the added rows. | Reading the changed keys from the view: a scan at each commit, unless it has an index. |
| Delete files | One for each data file, written anew when it grows. | One for each commit: fewer bytes, but each reader of a data file would open them all. |
| Compaction | Within the commit: a file that has lost a third, and four small files of one tier. | A commit of its own: more snapshots, and a second protocol. |
| Garbage | A file's name has the sequence number of the commit that it is for. Once the table has that number, the file is in a snapshot or is garbage. One sweep covers expiry, crashes and replaced workers. | Deleting orphans by age: it needs a clock, and a bound on how long a commit can take. |
| A commit without an answer | The same request is sent again while the table is unchanged. Its files are never deleted on an error. | New files for each attempt: a catalog that refuses commits would collect them without end. Deleting them on a 409: a proxy may have repeated a request that succeeded. |
| Ownership | Table properties, which a sink sets before it writes, and reads before each commit. | The last snapshot's summary alone: a running sink's frequent commits would make each of its successor's long first ones fail. |
| Another's commit | The sink writes all rows over it. | Trusting a snapshot whose operation is `replace`: it would need a reader for any writer's files and deletes. This is the next step for catalogs that compact by themselves. |
| A view that rests | The cluster stores "this snapshot also holds at that position", every 30 s. | Empty snapshots: they would push out the ones that differ. |

## Measured

One run on the development profile, with one worker of 1 GiB and SeaweedFS. The table has a million rows of an `int`, a `bigint` and an MD5 as text, which take 26.3 MB in three files. Updates are spread evenly, which is the worst case.
The first snapshot took 0.9 s of the worker's processor time.

| each commit updates | commits | bytes written for each | with a dictionary for `pos`, as at first | most live files | most stored rows |
| --- | --- | --- | --- | --- | --- |
| 0.1% of the rows | 10 | 68 kB | 76 kB | 11 | 1,010,000 |
| 2% | 40 | 2.26 MB | 2.49 MB | 14 | 1,330,000 |

The changed rows themselves are 26 kB and 0.53 MB. The rest is compaction, delete files that are written anew, and manifests.

Once, outside the tests, two sinks were left for 13 minutes, and the cluster was then killed. The one whose view had rested went on from its changes. The one whose catalog had been away wrote all rows. Both tables were right.

## Wrong guesses

- That a catalog deletes old `metadata.json` files if the table's properties ask for that. SeaweedFS only shortens the log, so the sweep deletes them.
- That an unconfirmed commit can be repeated for as long as the snapshot is the same. It also expires snapshots, and one of those may have been tagged meanwhile. Any change of the metadata now discards it.

## Read against the specifications

A tester who had not written the sink compared it with `format/spec.md` and the REST protocol's models (`open-api/rest-catalog-open-api.py`) in `apache/iceberg`.

| part | result |
| --- | --- |
| a manifest's header, and the ids, types and required fields of its entries and of the manifest list, in version 2 | agree |
| sequence numbers: explicit and unchanged in existing and deleted entries; `min_sequence_number` of live files only | agree |
| position deletes: reserved ids, order, `referenced_data_file`, and when a scan applies them | agree |
| bounds: none for floats, so no NaN; omitted if a row group has none | agree |
| a snapshot's fields and its `operation` | agree |
| a replaced file has an entry with the status `DELETED` | [not so when all rows were written](bugs/iceberg-sink-upkeep.md). Fixed for a sink's files; another program's are still left out without an entry |
| the retention policy | differs: `keep_snapshots` counts, and `history.expire.*` and a branch's own limits are ignored. Only the head of another branch is kept |
| the commit's updates and requirements, with `null` for a branch that must not exist and -1 for the added schema | agree |

## Tried by that tester

| trial | result |
| --- | --- |
| 34 types with edge values, each as the key, through DuckDB, pyiceberg and `COPY` | right. Python's own types can't hold the year 200,000, and show `24:00` as `00:00` |
| nine kills of single nodes under writes, while a third of the commits were refused, lost their answer, or came twice or late | each of 94 snapshots of a join was whole, and no file was left over |
| a view that was backfilling, failing, replaced, truncated or dropped; a table that was altered or renamed | right, or `down` with the reason |
| DuckDB's `UPDATE`, `DELETE` and `INSERT`; pyiceberg's overwrite, rollback, branch and changes of the schema | undone, and the branch was kept |
| expiry by another program, and `gc.enabled = false` | [two faults](bugs/iceberg-sink-upkeep.md) |
| a store restored from a copy | `down`, and the table untouched |
| an expired OAuth2 token, a catalog that hangs, a bucket that cuts connections, a lost data file | it goes on by itself |
| Iceberg 1.5.2 for Java, as a library: it parsed, validated and applied 15 recorded commits, with a change of schema and expiry, and planned a scan of each kept snapshot | [it refused the expiry](bugs/iceberg-sink-expiry-refused.md). With that fixed, its files less their deletes had the view's number of rows. It read no Parquet |
| 8 to 10 million rows on workers of 1 GiB | right; the first snapshot took 3 s |

## What stands in the way, and what is untested

- One thread writes a sink. A round that took over ten minutes [was repeated for ever](bugs/sink-rewrote-for-ever.md).
- Beyond the cache, a commit with deletes fetches whole data files for their keys. It could fetch only the key's columns, and skip files by their bounds.
- No test has bitmaps that outgrow their share of memory.
- Only SeaweedFS's catalog was tried, with pyiceberg, DuckDB and `COPY` as readers. Spark, Trino and a running Java catalog were not.
- The simulation has no connectors, so there is no planted mistake. `tests/connectors/test_iceberg_sinks.py` holds commits back, replays them and kills the cluster around them.
