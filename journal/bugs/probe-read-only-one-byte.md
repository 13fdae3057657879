# A worker whose reads failed after their first byte stopped all commits

- **Showed as.** It passed every probe, and so was never left out.
- **Found by.** A reading of the code, by a model.
- **Cause.** The probe for a failed read asked for the object's first byte.
- **Fix.** It asks for the range that has failed, up to 4 MiB.
- **Cost.** The suspect and two witnesses read that much each second, while a commit is late.
- **Tests.** `test_a_worker_whose_reads_break_off_after_their_first_bytes_is_left_out`.
