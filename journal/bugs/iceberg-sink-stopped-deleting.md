# One unreadable snapshot ended all of an Iceberg sink's deletions

- **Found by.** A tester, a model.
- **Showed as.** With another writer's manifest list missing, the sink's files grew from 8 to 68 in 20 commits.
- **Cause.** The search for garbage gave up at its first error, and the sink never expires another's snapshot.
- **Fix.** A snapshot has no file of a later commit, and a file's name has its commit's number. So an unreadable snapshot spares the files up to its own number, and no others.
- **Elsewhere.** A manifest with an ORC or Avro file counted as unreadable. Only the paths are read now.
- **Cost.** The earlier files stay until that snapshot expires.
- **Test.** `test_an_unreadable_snapshot_spares_only_the_files_before_it`.
