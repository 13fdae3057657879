# One damaged manifest, catalog or built-in row cost all tables

- **Showed as.** No generation could start, or each failed at its tick of `now()`. Or no `count(*)` view and no backup succeeded ever again.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** These have no relation to drop and reload, and the built-in rows shared objects with tables' rows.
- **Fix.** They are stored apart and twice. Each generation makes the clock's row and the unit row anew.
- **Also checked.** Listings and chapters are manifests too. Backups, restores, `rebuild-log` and the collector know of spares. A followed table without a key has
  the start of its rows in manifests, which is why damage to all of them made recovery loop. Losing both copies still stops the cluster.
  A copy that the store refused to read failed every backup, and cost each other reader 5 s; its spare is now read at the first refusal.
- **Cost.** Format: layouts say whether they are vital, and the store has a folder `spares/`. For each worker and commit, one more `PUT`, or three if offsets or the clock have moved.
  Two `DELETE`s for each object, and two listings for each collection.
- **Tests.** `test_a_damaged_manifest_costs_no_more_than_what_it_lists`, `test_damage_to_all_but_the_rows_loses_nothing_and_stops_no_backup`,
  `test_a_lost_object_does_not_stop_a_cluster_that_has_a_view_on_now`, `test_a_cluster_that_has_lost_its_first_object_can_still_count`,
  `test_a_backup_reads_the_spare_of_an_unreadable_catalog`, `test_dropping_a_harmed_table_leaves_no_damage_behind`, `test_a_followed_table_without_a_key_that_is_damaged_throughout_can_be_dropped`.
