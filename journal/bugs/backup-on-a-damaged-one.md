# Backups that built on a damaged object succeeded, and couldn't be restored

- **Showed as.** After one object at the destination was emptied, or had a bit flipped, each later backup said "Backed up". Their restores gave `XX001`.
- **Found by.** A tester of the operator's tools.
- **Cause.** An object counted as present if the latest backup named the same checksums. Nothing looked at it again.
- **Fix.** Each object that the backup needs is read back. A damaged one is copied again if the latest backup names the same checksums, which also
  mends the earlier backups. Otherwise the backup is refused, [as before](backup-of-other-data.md).
- **Also fixed, later.** A manifest or a catalog passed if either it or its spare was sound, so the other was never mended. Now each is read, and mends the other.
  And a damaged `backups/<epoch>` failed all later backups, blaming the commit log. They now go by the latest entry that is sound, and name the other. First bytes that name no version's format count as damage; damage that makes them name another's can't be told from it.
- **Options that lost.** Comparing lengths misses flipped bits. Reading a share each time still reports backups that can't be restored.
- **Cost.** Each backup reads all of its objects that the destination has, so it reads as much as a first one, and only writes less. A vital object is read three times. Not measured.
- **Tests.** `test_backup.py`: `test_a_backup_that_succeeds_after_damage_to_an_earlier_one_can_be_restored`,
  `test_a_backup_mends_one_copy_of_a_vital_object_although_the_other_is_sound`, `test_a_backup_succeeds_after_damage_to_the_entry_of_the_latest_one`, `test_a_backup_succeeds_after_the_entry_of_the_latest_one_was_zeroed`.
