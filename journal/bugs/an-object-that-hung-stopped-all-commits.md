# One object whose reads hung stopped all commits

- **Showed as.** A write needed an object that the store never answered for, and nothing committed until its table was dropped.
- **Found by.** The developer of [a related fix](unreadable-object.md).
- **Cause.** All silence was taken for an outage.
- **Fix.** An object of which not one byte comes for 5 s, while another file is read time and again, [is unreadable](../bucket-faults.md) (`store/bucket/hangs.rs`).
- **Also checked.** A folder's file that hangs in `open`, and its return. An outage of all reads and a path that drops large packets are not damage. A manifest that hangs is read from its spare.
  Backfills still wait. An object that hangs only after its first bytes is not detected.
- **Cost.** A part of the store that is silent for 5 s now gives `58030`, and can have views built anew, as one that refuses does. The error may outlast the fault by a quarter of its length, or 5 s. An overdue read makes up to six small requests a second.
- **Tests.** `test_an_object_whose_reads_hang_stops_only_what_needs_it`, `test_a_file_whose_reads_hang_fails_its_statements_and_serves_again_once_it_is_put_back`, `test_silence_that_singles_no_object_out_is_not_taken_for_damage`.
