# An Iceberg sink copied a flipped bit, and overlooked a lost file

- **Found by.** Two testers, both models, on 0.33.0.
- **Showed as.** A value with a flipped bit went into a sound file at the next compaction. After a data file was deleted, each new snapshot was unreadable, and the sink said `running`.
- **Cause.** Its files had no checksums. And it answered from its cache of keys, so nothing looked at a file until its rewrite.
- **Fix.** Each file's name has a CRC-32 of its contents, which is verified at each read. Each round asks for the size of each live file, also if nothing has changed. Damage or a loss has it write all rows. The files of 0.33.0 can't be verified, so they are replaced at the first round.
- **Elsewhere.** Delete files, manifests and their lists were copied unchecked too, and a damaged manifest could have had a live file deleted. A commit that was sent again after an outage could name files that a clean-up had removed; they are now checked first.
- **A wrong first try.** It listed the data folder. A tester showed that a sink without that right then wrote all rows at each round, and that under `gc.enabled = false` the listing grows without bound. Beneath that lay an older mistake: any failed request counted as damage. Now the sink is `down` instead.
- **Cost.** Each round makes a request for each live file and reads three small ones, where an idle one only loaded the table. Each table is rewritten once after the upgrade.
- **Tests.** `test_no_flipped_bit_is_copied_into_a_new_file`, `test_a_lost_file_is_replaced_although_nothing_changes`, `test_a_refusal_of_the_bucket_is_not_taken_for_a_lost_file`, `test_the_files_of_0_33_are_replaced_unread`.
