# Manifests doubled whenever partitions moved

- **Showed as.** Once a table had had a subscriber, a rolling restart took its manifests from 3 kB to 45 MB, and workers past their memory.
  Restarting all of them didn't help.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A segment spans many partitions. Each heir of any of those took a copy of its entry, even of a copy with no rows for it, and copies
  that met again on one worker stayed apart. Compaction hid this for tables, but a backlog is never compacted.
- **Fix.** An entry that is split lists the partitions that it keeps, so each partition is in one copy. A worker joins the copies that it
  inherits (`Run::inherit`), and so lists a segment once.
- **Also checked.** A table's own runs had the same flaw, as copies of one layer make no merge due; they are joined too. A chapter goes to one heir, and isn't copied.
- **Cost.** The format of manifests changes.
- **Tests.** `test_rolling_restarts_with_a_subscriber_stay_within_memory`, `manifests_do_not_grow_with_how_often_partitions_have_moved`,
  `no_row_is_lost_or_doubled_as_partitions_move_amid_merges_truncations_and_swaps`.
