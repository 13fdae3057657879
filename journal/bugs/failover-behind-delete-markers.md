# Failover slowed with each day on a versioned bucket

- **Showed as.** After a leader's death, writes resumed after 40 s with a day's delete markers, and never with eight days'.
- **Cause.** Takeovers and admissions listed `commits/` from its start, and took empty pages for silence.
- **Fix.** [Listings begin at a known key](../delete-markers.md).
- **Tests.** `test_s3.py`: `test_no_failover_start_or_backup_passes_the_delete_markers`, and the four after it.
