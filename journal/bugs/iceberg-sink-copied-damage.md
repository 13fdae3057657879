# An Iceberg sink copied a flipped bit, and overlooked a lost file

- **Found by.** Two testers, both models, on 0.33.0.
- **Showed as.** A value with a flipped bit went into a sound file at the next compaction. After a data file was deleted, each new snapshot was unreadable, and the sink said `running`.
- **Cause.** Its files had no checksums. And it answered from its cache of keys, so nothing looked at a file until its rewrite.
- **Fix.** Each file's name has a CRC-32 of its contents, which is verified at each read. Each round lists the data folder, also if nothing has changed. Damage or a loss has it write all rows. The files of 0.33.0 can't be verified, so they are replaced at the first round.
- **Elsewhere.** Delete files, manifests and their lists were copied unchecked too, and a damaged manifest could have had a live file deleted. A commit that was sent again after an outage could name files that a clean-up had removed; they are now checked first.
- **Cost.** Each round lists a folder and reads three small files, where an idle one only loaded the table. Each table is rewritten once after the upgrade.
- **Tests.** `test_no_flipped_bit_is_copied_into_a_new_file`, `test_a_lost_file_is_replaced_although_nothing_changes`, `test_the_files_of_0_33_are_replaced_unread`.
