# Damage to what an interrupted backup has copied fails all later backups

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** A backup was killed, and one object that it had copied was cut short. Each later backup there got `22023`, "the destination has backups of another history". After a whole backup, the same damage is mended.
- **Likely cause,** from reading. `copy` in `store/src/backup.rs` replaces a damaged object only if the latest whole backup names it.
- **Open.** No fix has been tried. A proposal: also replace an object that no whole backup names.
- **Tests.** `test_a_backup_copies_a_damaged_object_again`, expected to fail.
