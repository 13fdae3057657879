# A lookup read all of a large key whose runs were negated

- **Showed as.** The fuzzer of sizes: a window that caught up on 200 MB of changes to one key took a worker of 256 MiB to 380. A profile of the heap showed 127 MiB of negated blocks.
- **Found by.** A fuzzer.
- **Cause.** A lookup leaves the inner segments of a large key unread, but made an exception of negated ones. A sweep that scans twice sees its input as it was through just such runs.
- **Fix.** An unread segment or block remembers that it is negated (`store/read/gap.rs`).
- **Also checked.** Pages that are cut between keys leave segments unread in the same place.
- **Cost.** None.
- **Tests.** `test_size_fuzz.py`, seed 4, and `the_negated_segments_of_a_large_key_stay_unread_until_its_rows_are_needed`.
