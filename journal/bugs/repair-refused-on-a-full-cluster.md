# On a full cluster, damage failed a view for good

- **Showed as.** A ready view that was being built again because of damage took no steps while the cluster was full, and was refused after 50 s. Nothing tried it again, and the views on it failed too.
- **Found by.** Not recorded.
- **Cause.** Admission took it for a new view.
- **Fix.** The catalog notes that it is being repaired (`View::is_being_repaired`). Like a view that trails, it then needs no room, is not stopped, and may wait for ten minutes.
- **Also checked.** Its readers and shared indexes are queued with it, and are treated alike. A `REFRESH` of a view that failed for another reason still needs room.
- **Cost.** A repair scans beside a full load, at the governor's least share. A view has a new field in the catalog.
- **Tests.** `a_view_that_damage_has_hit_comes_back_although_the_cluster_is_full` in `control/src/scenarios`.
