# Views that began to trail at different epochs made the commit record too large for the log

- **Showed as.** With 32,768 partitions, all commits stopped for good before 52 views trailed: etcd takes 1.5 MB at most.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The record held a whole copy of each earlier commit that had a view's last whole result, with the owner of every partition.
- **Fix.** Such a commit's record is copied to the bucket once, and later commits name the copy. The collector and backups follow those names.
- **Also checked.** The rest of the record. Ownership takes 96 KB at most, the lineage 7 KB, and the catalog two extents.
- **Open.** It still has up to 60 bytes for each view that trails or is being built, and 3 for each failing view on each worker. So some 25,000 such views would fill it.
- **Cost.** The commit at which a view begins to trail waits for one more small object, and a stale read fetches it. The log's format changes.
- **Tests.** `test_commits_go_on_however_many_views_have_begun_to_trail_at_different_epochs`. The simulation checks each copy.
