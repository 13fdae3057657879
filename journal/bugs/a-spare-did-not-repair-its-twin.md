# A spare didn't repair its twin

- **Showed as.** A catalog that had lost one copy stayed one loss away from stopping the cluster.
- **Cause.** Readers wrote nothing.
- **Fix.** A node that has read a spare copies it over the object, if that is missing or the whole spare has been verified (`store/bucket/damage.rs`).
- **Also checked.** A repair that races with the collector leaves garbage, which the next listing finds. Backups and restores repair nothing. A lost spare is not noticed, as nothing reads it.
- **Cost.** None.
- **Tests.** `test_a_spare_repairs_its_twin`.
