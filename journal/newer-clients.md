# Newer clients, pools and ORMs

**Problem.** psql 18's `\d table` and pg_dump 18 failed, asyncpg couldn't connect through PgBouncer, Sequelize's `sync` and TypeORM's `getTable` failed,
a cancel request that reached another worker was dropped, and `avg(numeric)` was exported as text.

**Method.** A client stops at its first error, which hides the rest. So each was run against PostgreSQL 15 with its statements recorded, and every
statement was then sent here. The columns of each catalog table were also compared with PostgreSQL's.

| client | what failed |
| --- | --- |
| psql 18.6 | `pg_partition_ancestors`, behind it `connoinherit` and `coninhcount`; in `\dx`, `pg_available_extensions`; in `\l+`, the role `pg_read_all_stats` and the default tablespace |
| pg_dump 18.6 | `relallvisible` |
| asyncpg, and psql in the C locale, through PgBouncer 1.18 | `SET client_encoding` refused spellings that the startup message took |
| Sequelize 6.37 | `pg_statio_all_tables`, `constraint_column_usage`; and `array_agg(attname)`, which it needs as a `name[]`, since node-postgres leaves only that type unparsed |
| TypeORM 1.1 | computed names of relations with the database's name, and of types with quotes and a schema |

The replay couldn't find Sequelize's last fault, as no statement failed. So the tests run the real clients, and compare all that they see with PostgreSQL.

## A cancel request

It needs no login, and has only a pid and a secret.

| option | cost of one request |
| --- | --- |
| list all sessions, as `pg_cancel_backend` does | a call to the leader and to every worker, which any stranger could cause; and a wait for a stuck worker |
| send it to every worker | 119 calls among 120 workers |
| **the pid's top 12 bits are a hash of its worker's address** | one call; a second for 3% of 120 workers, whose hashes collide. A made-up pid mostly costs none |

The addresses are those that the leader has already announced, so it works without a leader. Two sessions are as likely to share a pid as before:
2⁻¹² for their workers, times 2⁻¹⁹. The connection closes only once the owner has answered, or after 5 s, as clients wait for that before their next statement.

## A `numeric` in Parquet

A file's types are written before its rows are known, and a `numeric` without bounds has a scale for each value.

| option | |
| --- | --- |
| `double` | takes all values, but sums of money lose their cents above 10¹⁴, in silence |
| scan twice, to find the scale | twice the time, and an average's scale would vary between two exports of one view. A sink can't know its later rows |
| `decimal(38, 18)`, with a warning if it rounds | built, and withdrawn. `avg` of 0, 0 and 2 lost two digits, and 10⁻²¹ became 0, with a warning that most drivers don't show. An export no longer loaded back as it was, NaN and 10²⁰ failed one that used to work, and a sink would have differed from its view |
| `decimal(38, 18)`, with an error if it rounds | an average below 1 has 20 places, so one row decides whether an export works, or stops a sink months later |
| refuse such a column | scripts that export one would stop, and a table with one would need a view only to be sent |
| **text, for exports and sinks alike** | exact, never fails, and one rule. `avg(x)::numeric(20, 6)` gives a decimal, rounded as its author chose |

The price is that `avg(x)`, `round(avg(x), 2)` and `coalesce(sum(x), 0)` are strings unless they are cast. `sum` of a `bigint` or a `numeric(p, s)` is a decimal.

## A second trial

By a tester who had not written the change.

| tried | result |
| --- | --- |
| pg_dump 18 of schemas with quoted names, serials, a Kafka source, a retention, a function, recursive views, `QUALIFY`, indexes, rights, comments and three sinks; restored with psql 18 | the copy's dump is the same, but for the sinks, which it warns of |
| `pg_dump --table`, and `-Fc` with `pg_restore` | [failed](bugs/pg-dump-of-one-table.md); fixed |
| 35 of psql 18's commands, `\bind`, `\parse`, pipelines, and Ctrl-C with protocol 3.2 asked for | only `\sf` fails where PostgreSQL answers |
| cancelling a sleep, a backfill and a bulk insert, for all 16 pairs of four workers, of which one had joined and one restarted | each ended within 30 ms, and left nothing |
| PgBouncer in both modes: settings, roles, temporary tables, held cursors, failed blocks, pg_dump | session mode resets all; transaction mode shares them, as it is meant to |
| 23 more steps of Sequelize and TypeORM, against PostgreSQL | Sequelize's `findOrCreate`, `lock`, `sync({alter: true})`, writes in a serializable block and `bulkCreate` with duplicates are refused |

The test of TypeORM failed in about half of its runs. It compared the order of an index's columns, which TypeORM asks for without an `ORDER BY`. It now sorts them, and passed 20 of 20 runs.

## Left open

- `RETURNING` with `ON CONFLICT`, which both ORMs' `upsert` sends by default.
- An offset other than zero as a session's time zone. `GMT-05:30` would compute rightly, but `to_char` would name the zone wrongly.
- `tableoid` outside `pg_dump`, and most columns of `pg_settings`, which psql's rarer commands need.
- Of the catalog's names, only `attname` has the type `name`.
- A cancel request isn't passed to a worker that is cut off or left out.
- `pg_dump` with rows, `pg_dumpall` and psql's `\sf`.
- Exports in many files, with `PARTITION_BY`, were not begun.

## What was run

On a debug build, on a crowded machine. No stored type has changed.

- **The new tests** of `test_tools`, `test_pgbouncer`, `test_sessions` and `test_exports` pass. Without the change they fail, and that of the cancel request hangs.
- **Also passing:** the rest of `test_tools` and `test_sessions`; `test_drivers`, `test_dumps`, `test_deployments`, `test_stored_sql`, `test_schemas`, `test_letters`, `test_constructs`,
  `test_writes`, `test_rights`, `test_every_right`, `test_security` and `test_formats`; the Rust tests `postgres` and `doors`; and Clippy.
- **With psql and pg_dump 18,** `test_dumps` and `test_deployments` pass, but for restoring into PostgreSQL 15, which lacks the script's `transaction_timeout`.
- **In part:** 37 tests of `test_upgrades` and `test_catalog_size` had passed, and none failed, when the run was cut off.
- **Not run:** `./test` itself, and so its new steps that install PgBouncer and PostgreSQL 18 (`npm ci` was run by hand); the exports of wide rows and to SeaweedFS; timed tests;
  the Rust unit tests and the simulation; a cancel request during a failover. TypeORM asks for Node 20, and Debian 12's is 18, which wasn't tried.
- **Not explained:** one run of the TypeORM script, on the earlier binary at a load of 160, hadn't ended after 20 s. The next took 5 s.
