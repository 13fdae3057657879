# A backfill evicted what the epochs needed from the disk cache

- **Showed as.** With a slow store, a view over a table larger than `--cache` left the existing views over 5 s stale, although their tables fitted.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The disk cache had one LRU order, in which a scan and its output outran the epochs' lookups.
- **Fix.** An object is hot for 600 commits after an epoch, a flush, a merge of a ready relation or a second home has used it. Others have the free
  room or an eighth of the cache, and beyond that evict only each other (`store/storage/disk.rs`).
- **Also checked.** Clients' reads, shipments, spills and the merges of unfinished views are cold too. The memory cache already resists scans.
- **Cost.** With a full cache, a backfill or a query has as little as an eighth of it. While a view is unfinished, its small merges write objects of their own.
- **Tests.** `test_a_backfill_leaves_the_disk_cache_to_the_existing_views`, `cold_objects_have_the_free_room_or_an_eighth_until_the_others_cool`.
