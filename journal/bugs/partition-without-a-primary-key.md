# Following a table made upstream refuse the updates of one of its partitions

- **Showed as.** A table with `UNIQUE (id, day)` was attached to one with that primary key. Once the parent was followed, the application's `UPDATE` got "does not have a replica identity and publishes updates".
- **Found by.** A tester, a model.
- **Cause.** Only the root's key was read. PostgreSQL takes each partition's identity from its own primary key, and lets a mere unique index serve for the parent's.
- **Fix.** Each partition with the default identity must have a primary key that is valid and not deferrable. Otherwise the table is refused, with the statement that mends it; or if it is followed already, it stops and is no longer published.
- **Also checked.** A partition whose own primary key has other columns already stops the table at its first change.
- **Cost.** None.
- **Tests.** `test_a_table_is_refused_whose_partition_could_not_be_updated_while_it_is_followed`, `test_a_table_stops_and_is_no_longer_published_once_such_a_partition_is_attached`.
