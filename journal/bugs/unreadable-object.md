# One unreadable object stopped all commits

- **Showed as.** After an I/O error, a `403` or a `500` for one object, one `INSERT` stalled every table for good, and `DROP` hung.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Any error but "not found" counted as an outage, which an epoch waits out.
- **Fix.** An object that the store refuses for 5 s, while it reads another, is damage (`58030`). A `DROP` ends an epoch that has hung for 15 s.
- **Also checked.** A refusal of all reads, and throttling, stay outages. A followed table is not stopped for `58030`. Listing a folder no longer looks at its files. A read
  that fails is repeated for a second, so that a glitch costs no recovery. An object whose reads *hang* still stalls commits until a `DROP`.
- **Cost.** A new error code. A file `objects/probe`. A refusal that passes after 5 s may have had views built anew. A `DROP` behind an epoch of 15 s costs a recovery.
- **Tests.** `test_an_object_that_cannot_be_read_stops_only_what_needs_it`, `test_objects_that_a_bucket_refuses_fail_only_their_readers_until_it_relents`,
  `test_an_outage_of_reads_is_not_taken_for_damage`, `test_a_drop_gets_past_an_object_whose_reads_hang`, `a_folder_that_fails_for_a_moment_fails_no_read`.
