# The columns of a table with a source

## The problem

Such a table could get no new column, and stopped, with all its views, when PostgreSQL dropped one that it followed. The only remedy was to create it and its views anew.

## A column that upstream drops

| option | verdict |
| --- | --- |
| store NULL, and read on | Views of it would give answers that PostgreSQL never gave. |
| drop it here too, and fail the views that use it | It can't be undone. A migration that drops a column and renames another into its place would lose those views, which `REFRESH TABLE` had kept before. Not built. |
| **mark it, and fail the reads that use it** | Chosen. A renamed enum label works the same way, so the walk over views' references was there already. |

The table goes on from its offset, and writes NULL to that column. Two cases need a copy: without a key, a deletion finds its row by all stored values; and the column's rejects would never go.
The first version checked only reads. A subscriber that resumed after `REFRESH TABLE` would have been sent the commits with those NULLs, so they count as doubtful too.

## An added column

From PostgreSQL, existing rows must get their values, so the table is copied again, and its views see only the difference. A table without a key is partitioned by all its columns, and so can't get one.

From Kafka, reading again would empty a table whose history may no longer be in the topic. So older rows have NULL, and the column [can't be read](bugs/kafka-added-column-null.md) if their messages had values. A message that is sent after `ALTER TABLE` has returned must not
meet the old decoder, which hears of a commit a moment late. Waiting for a commit after any DDL would slow every table while views are created. Instead each worker notes the barrier
that alters a table's columns, and that table's older session admits nothing behind it.
