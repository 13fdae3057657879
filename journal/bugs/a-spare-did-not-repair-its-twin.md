# A spare didn't repair its twin

- **Showed as.** A catalog that had lost one copy stayed one loss away from stopping the cluster.
- **Found by.** Not recorded.
- **Cause.** Readers wrote nothing.
- **Fix.** A node that has read a spare copies it over the object if all of it has been verified, and otherwise only creates an object that isn't there (`store/bucket/damage.rs`).
- **Also checked.** A repair that races with the collector leaves garbage, which the next listing finds. Backups and restores repair nothing. At first a copy that had arrived garbled could replace a sound object that one node didn't see. A lost spare [was not noticed](lost-spare-unnoticed.md), as nothing read it.
- **Cost.** None.
- **Tests.** `test_a_spare_repairs_its_twin`, `test_a_repair_spoils_no_sound_object`.
