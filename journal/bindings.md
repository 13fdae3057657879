# Statements that are bound against one catalog and applied to another

**Problem.** A statement is bound on a worker against the last commit, and takes effect later: after a wait for room, at the end of a `COPY`, at its block's
`COMMIT`, or for as long as a stream stays open. Each command had a check of its own, or none, and they went by names or by a version without an id.
A block's statements didn't see each other at all.

| option | why not |
| --- | --- |
| locks, as in PostgreSQL | an idle block or an open stream would hold up DDL, and the locks would need leases |
| one version for the whole catalog | every backfill's step changes it, so dbt's threads would refuse each other |
| one version for each relation | an `ADD COLUMN` would fail a `COPY` or a block's inserts, and `CREATE TABLE IF NOT EXISTS` would fail its twin |
| bind a whole block again at `COMMIT` | its `DROP TABLE t` could drop a table that was created after the client was answered |
| send the SQL to the leader | binding samples tables and evaluates constants, and the leader does no I/O |
| ask the log before each batch of a stream | a linearizable read for each batch; the producer's home already has a catalog that is at least as new |

Chosen: optimistic concurrency control. Every lookup in the binder records a *premise*, and a statement carries them all (`core/binding.rs`). The usual premise
is weak: "this name means nothing else". A statement whose plan depends on columns also has their digest. A version would not do there, as a block's own
`ADD COLUMN IF NOT EXISTS` and another session's lead to the same number with the columns in another order.

A block tries its commands out on a *draft*, with the leader's own function. The draft's new relations have provisional ids, which the leader renumbers.
Binding to the next real id instead would have failed a block whenever any other session created anything.

## Every command and write

| what | bound to | what was found |
| --- | --- | --- |
| `INSERT`, `COPY` | the table's name and id; the names of the columns given; the search path | Unchecked: rows went to a table that had been renamed away. A block or a pipeline lost the values of a column added between two inserts. |
| `UPDATE`, `DELETE`, `ON CONFLICT`, `RETURNING` | the same, and the table's columns | The columns were checked, the name wasn't. A block counted an edit's rows at a later commit without either. |
| a stream's batch | no other table has the name; the names of its fields | Mapped once for good. Values went to a dropped or renamed column, and a widened one still refused wider values. A field was ignored if any column of that name had ever been dropped. |
| retention's deletions | the retention, and the columns | They went on with the old cutoff. |
| a source's rows | the table's id | Sound: its columns can't be altered, and after a refresh the next copy replaces them. |
| a connector's `SetSourceState`, `SetSourceSettings`, `Retype` | its generation; the count of refreshes | They overwrote a `REFRESH TABLE`. |
| `REFRESH TABLE` | the name; the count of refreshes | Skipped during a copy. Of two, the older lookup could win. |
| `CREATE TABLE`, with a query or a source too | the search path; with a query, whether the name is free | In a block it landed in the wrong schema, or lost its query. |
| `CREATE` of a view, an index or a sink | the names and columns of all that it names; the columns of all that it reads | Versions were checked, but not names, types changed upstream, or what lies under a plain view. |
| `CREATE OR REPLACE` | the same, and the view that it replaces | It replaced whichever had the name by then. The worker also lowered a plan against columns that it wasn't made for. |
| `DROP`, `TRUNCATE`, `RENAME`, `ALTER TABLE`, a rate limit | no other relation, or column, has the name | They acted on whichever had the name by then, and in a block on a namesake further along the search path. |
| `SET (retention)`, `REFRESH MATERIALIZED VIEW` | the name and the columns | In a block, the id was that from before its renames. |
| `Stage`, `Load`, `Cancel`, `Retain`, `AdvanceSerial`, `ForgetSlot` | ids and slots' names, which are never reused | Sound. |
| `DetachSource`, `ADOPT SOURCES` | ids | A late detachment can follow an adoption. It shows as an error, and loses nothing. |
| schemas and users | their names, as the leader finds them | Sound: nothing is decided before the leader has them. |
| prepared statements | nothing, as they are bound at each execution | Only their results' types were compared, and not the names. |
| cursors, `VERIFY`, the query of an `INSERT` or a `CREATE TABLE AS` | one commit, with its own catalog | Sound. |
| subscribers | the id, name and columns, at each commit | Sound in this respect. |

A batch of a stream is checked where it gets its offset, since an epoch can't leave it out. If an `ALTER TABLE` overtakes it after that, the batch was sent
before that returned, and so is read as older rows are.

## What the leader checks

After each command, and again before each commit, the leader checks that all references resolve, that there is no cycle, and that names are unique
(`control/catalog/validate.rs`). A command that fails this is refused. If one of the leader's own steps does, the generation ends without a commit.

The catalog may take a sixteenth of the smallest worker's memory. Its size is its encoding plus 16 bytes for each field, which every node computes alike;
measuring allocations would not repeat in the simulation. Filled to that limit of 16 MiB, on one worker of 256 MiB:

| filled with | how many | the worker's peak | after a restart and a write | the coordinator's peak |
| --- | --- | --- | --- | --- |
| views with a constant of 1 MB | 16 | 72 MiB | 64 MiB | 58 MiB |
| a view with one of 15 MB | 1 | 154 MiB | 76 MiB | 97 MiB |
| tables of 1,500 columns | 87 | 92 MiB | 40 MiB | 68 MiB |
| views with `IN` lists of 5,000 | 105 | 206 MiB | 122 MiB | 99 MiB |
| views of 500 expressions | 93 | 166 MiB | 98 MiB | 78 MiB |

3,000 grouped views did not reach it. The limit bounds what definitions take, and not what their flows take in an epoch.
