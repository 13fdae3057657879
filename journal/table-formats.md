# Loading Delta Lake and Iceberg tables

## The problem

A new view needs months of history, and companies keep that in table formats. `COPY` refused their folders, as the files together hold deleted and replaced rows, so users had to export a copy first.

## The design

The session's worker reads the metadata once, into a list of Parquet files with their partition values and deletes (`crates/lakehouse`). From there on it is a load of Parquet: the same pieces, tasks, memory limits and resumption.
A task leaves out deleted rows before it converts the others, so a resumed task counts the same rows, and a bad value in a deleted row is no error.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Delta's log | `delta_kernel` 0.32, which replays it, checks the protocol and decodes deletion vectors. | A reader of our own: checkpoints alone come in four forms. |
| The kernel's I/O | An engine of about 250 lines over `--external`, from the kernel's own Arrow helpers (its feature `internal-api`). | `delta_kernel_default_engine`, not tried: it ends at 0.30, and brings an HTTP client beside the store. The kernel follows links on the disk for `file:` URLs, so local paths get a scheme of their own. |
| Iceberg's metadata | `apache-avro` and `serde`, with the specification's rules for scans in about 130 lines. | The crate `iceberg` 0.11, for [its build time](#build-time). It also reads files by a `FileIO` and a `reqwest` of its own. |
| Reading the data | Our Parquet reader, with a projection by field id. | The kernel's scan, not tried: it has no share of a worker's memory, and no pieces of a file. |
| Equality deletes | A partition's files are merged into one map for each set of columns, from a key to the sequence number of its last delete. | A set for each file: a stream's writer leaves hundreds, and each row would probe them all. |
| An Iceberg folder | The highest-numbered metadata file, unless another has that number, or another table has used the folder. | Refusing all folders without a version hint would be exact, but tables of most catalogs have none. What stays unseen is a file whose commit never happened. |
| A repeated primary key | An error. | Keeping the last by file name, as for plain files: these names are random. |
| An empty string as a Delta partition value | The empty string, in a column of strings. | NULL, as the first version had it from the protocol's text. `deltalake` writes `""` for an empty string, and the kernel and Spark read it so. |

## What a folder cannot tell

Two loads were listed as wrong answers. In each, two histories leave the same bytes where `COPY` may look.

**A plain Parquet file that a table has registered.** `add_files` and later deletes write only into the table's own folder, which may be in another bucket. A test compares the file and its folder before and after: nothing has changed.
So there is no field id, footer or marker to find, and to refuse it is to refuse all Parquet. Nor is the result wrong: the statement names a file and gets that file's rows, and the file may be in two tables that have deleted different ones.
The reference now states that meaning. Files that were written *for* a table are [still refused](bugs/copy-loaded-dead-files.md).

**A metadata file that its catalog never took.** A writer uploads `00007-<uuid>.metadata.json`, and then has the catalog swap a pointer. Whether it dies just before the swap or just after it, the folder is the same.

| evidence in the folder | what it decides |
| --- | --- |
| The name `v7.metadata.json` | It is committed, as its creation is the commit. |
| Another file with that number | One of them has lost. Refused. |
| A later file's `metadata-log` | Its predecessors were committed, so a failed commit matters only until the next one. It says nothing of the last file. |
| `version-hint.text` | It is written after the commit. A later file than it names is now refused. |
| None of these | Nothing. |

For the last row, these were weighed:

| option | why it lost |
| --- | --- |
| Refuse | It is exact, but pyiceberg's and Spark's catalogs leave no hint, so none of their tables would load by path. |
| Read the last file but one, which is surely committed | Every sound table would lose its last commit. |
| Distrust a recent file | A failed commit stays the last for as long as nobody writes. |

So that case was a known issue through 0.33.0. Refusal [has won since](bugs/copy-guessed-an-iceberg-folders-metadata.md): a wrong answer is worse than a longer path.

## Build time

Development profile, on 32 cores with a load of 40 to 70.

| | new crates | cost |
| --- | --- | --- |
| `delta_kernel`, `apache-avro` and `roaring`, as chosen | 30 | 181 s of the 4,568 s that all rebuilt crates took, each by the clock: 4%. The kernel is 108 s of that, and Avro 24 s |
| `iceberg` 0.11 on top of those, built in a crate of its own | 79 | 471 processor seconds, of which 305 are a second Arrow and Parquet |

The units differ: under that load a second on the clock was well under a processor second, so the gap is wider than it looks. The kernel can't be had without more features of `arrow`, `parquet` and `object_store` (Azure, GCP and HTTP), whose cost was not measured apart. Parquet's defaults also make `zlib-rs` the backend of `flate2`.

## Measured

`tests/lake_tables_speed.py 4`: four million rows of six flat columns in eight files, on two workers of two threads, with four cores to themselves. The plain files are copies of the table's own. Each figure is the median and the range of five loads, in turn with the plain ones.
This was the development profile (`opt-level = 1`).

| table | plain Parquet, s | the table, s | ratio | ratio of processor time |
| --- | --- | --- | --- | --- |
| Delta Lake | 1.28 (1.19 to 1.41) | 1.25 (1.22 to 1.43) | 0.97 | 1.01 |
| Iceberg | 1.29 (1.23 to 1.45) | 1.30 (1.17 to 1.43) | 1.01 | 0.92 |
| Delta Lake, a tenth deleted by vectors | 1.18 (1.14 to 1.29) | 1.12 (1.07 to 1.29) | 0.95 | 0.97 |
| Iceberg, a tenth deleted by equality: first version | 1.39 (1.18 to 1.76) | 2.69 (2.21 to 2.89) | 1.94 | 2.42 |
| The same, with short keys inline and `foldhash` | 1.28 (1.17 to 1.37) | 1.82 (1.76 to 1.88) | 1.42 | 1.62 |

A second run of the first three rows gave ratios of 1.11, 1.04 and 0.90. The two changes of the last row were not timed apart.

The same on a release build, in one run, while other work loaded the rest of the machine:

| table | plain Parquet, s | the table, s | ratio | ratio of processor time |
| --- | --- | --- | --- | --- |
| Delta Lake | 0.83 (0.81 to 1.90) | 0.86 (0.81 to 1.30) | 1.04 | 1.06 |
| Iceberg | 0.87 (0.86 to 0.91) | 0.91 (0.86 to 1.01) | 1.05 | 1.04 |
| Delta Lake, a tenth deleted by vectors | 0.87 (0.80 to 0.98) | 0.79 (0.73 to 0.86) | 0.91 | 0.89 |
| Iceberg, a tenth deleted by equality | 0.89 (0.83 to 1.02) | 1.38 (1.30 to 1.51) | 1.55 | 1.83 |

Equality deletes are what is left. Each task builds its partition's map anew, so an unpartitioned table's deletes are read three times for each thread. A map that a worker's tasks share would end that, but its memory would belong to no one task's account.

## Checked against other writers

Once, outside the tests, `COPY` read the fixtures in the repositories of `delta-kernel-rs` and `duckdb-iceberg`, many of which Spark has written.

- Of 158 Delta tables, 135 gave the same rows as `deltalake`, and none differed. Both refused 21, which lack their data or are damaged on purpose. `deltalake` couldn't read the other two.
- The Iceberg fixtures, with their paths and sizes rewritten, were compared with DuckDB 2.0 at some 250 metadata files. Seven tables differed, in nested equality deletes, dropped partition columns and partition values that files lack. In six, our rows were the ones that the repository's own tests expect, and DuckDB 2.0's were not. An eighth has a map whose value has a wrong field id: we go by position there, and DuckDB gives NULL.
- They showed two gaps, now closed. The seventh table has files that lack a struct, one of whose fields has a partition value: we gave NULL for the struct. And we refused nested equality keys that are written without the structs around them, as DuckDB does.

Random appends, updates, deletes, changes of schema and partitioning, and compactions by `deltalake`, pyiceberg and DuckDB, over twelve types, gave the writer's own rows in over 100 loads. Manifests in bzip2, which pyiceberg can write, are refused.

## What the first version got wrong

| fault | cure |
| --- | --- |
| A default of type `double` could be off in its last bit, as `serde_json` parses it. | Such numbers are put in quotes before parsing, and converted from their text. The feature `float_roundtrip` would change all of the program's JSON. |
| A table that had moved into a catalog had `v7.metadata.json` beside a later `00000-<uuid>.metadata.json`, and its folder gave the old snapshot. | The folder is refused if the lowest-numbered file has the highest among its predecessors. |
| With a serial column left out, a repeated primary key kept one of its rows. | That path counts its keys too. |
| A partition column named `año` was refused, as Avro's names are in ASCII and writers don't keep to that. | Fields' names aren't validated. |
| Sixteen delete files or commits were fetched at once, whatever their sizes. With files of 24 MB, a worker of 256 MiB took 383, and the load failed. | At most 8 MiB at once, or one file. The load adds 41 MiB to the worker's peak. |
| Metadata was first parsed into a tree of all its values. A file of 28 MiB, with 55,000 snapshots, added 142 MiB to the peak. | It is parsed straight into the fields that are used: 43 MiB. |

With `--memory 256MiB`, tables of 20,000 files load in both formats. An Iceberg table of 150,000 files is planned, and one of 400,000 gets `53200`. Equality deletes of 800,000 keys load, and a million get `53200`.

## CSV in partitions

Whether a file has its folder's column [was guessed from its fields](bugs/csv-in-partitions-misread.md).

| rule | verdict |
| --- | --- |
| Count once for the whole load | A writer's trailing delimiter is in every file, so it would be misread all the same. |
| Take a full line only if its field equals the folder's value | Catches a field too many, but not one too few. |
| Without a header, files have all columns unless an option says otherwise | Can't shift, but Hive's and Spark's files, the usual ones, would need the option. |
| **Without a header, files lack the folders' columns unless an option says otherwise** | Chosen. Each line's layout is known before it is read. |
