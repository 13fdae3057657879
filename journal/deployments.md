# What dbt and pg_dump need

**Problem.** Stock dbt built 3 of 8 models. Reading its macros showed four gaps, none of them about dbt itself. The alternatives were weighed, not built.

**A view beside other changes in a block.** dbt creates a materialized view, renames it over the old one, drops that, and grants, all before one `COMMIT`.

| option | why not |
| --- | --- |
| commit everything, and backfill afterwards | the name is unreadable for the whole backfill, and a refused view has already cost the old one |
| recognize the pattern, and turn it into `CREATE OR REPLACE` | it would help one tool, and keep readers that the script says to drop |

Chosen: build it as a *staging view*, as bulk loads have staging tables, and let the commit adopt it. Clean-up after a lost session or worker came with that. So did the
price: any new generation drops it. A block with nothing but the view still takes the old path, which survives those. An index is simply built after the commit.

**`UPDATE ... FROM` and subqueries.** Owners decide a row's fate from that row alone, and shipping a join into the epoch would put a query on the barrier's path. So the session
runs the query, and sends digests, as [`RETURNING`](analysts.md) does. A digest of the whole row would conflict with any concurrent update, and print every column of a table
without a key. Only the key and the columns that the statement names can matter, so the digest has just those.

The digests first went in an `IN` list, which is hashed anew for each batch of the table. A `DELETE` of 200,000 of 2M rows took 42 s, and one of 20,000 took 4 s. They are now sorted into one
literal that is searched in place (`sql/scalar/packed`): 14 s and 5 s. Those are single runs of a debug build on an overloaded machine, so they show only that the cost no longer multiplies.

**Temporary tables** could have lived in the session, but then their size would be bound by memory, and every reader of tables would need a second kind. They are ordinary
tables in a schema named after the session. Staging tables' clean-up would have dropped them at each recovery, and a `DELETE` might then have met a permanent table of the same name.

**`pg_dump`** adds primary keys last, after the views. Supporting that `ALTER TABLE` means storing the table anew and planning its views again. Dependencies in `pg_depend`
could move views behind the keys, but `pg_dump` then writes dummy views and replaces them. So it is shown each key as a `CHECK` constraint, which it writes inline. That goes by
`application_name`, which is not pretty. The script also runs in PostgreSQL, but for the sequences of serial columns.
