# A few small drops used up the way out of a full store

- **Showed as.** On a full folder store, after some small views had been dropped while streams went on, `DROP TABLE` of a large table never committed. The outside check found it.
- **Found by.** The outside check.
- **Cause.** After each drop only half of the free room was set aside again, and waiting writers took the rest. They also got into the drop's own epoch.
- **Fix.** A generation that begins while the reserve isn't whole admits no writes until it is, and the leader takes back all but 512 KiB at each commit.
- **Also checked.** Writes wait before they are admitted, so a `FLUSH` still settles them. Backfills and merges don't wait, and can take that slack after each drop. Another program
  that fills the disk can take whatever is freed for a drop. A file system that reports no size at all was at first taken for full, so that no write ever went in.
- **Cost.** After a drop on a full store, writes wait until 8.5 MiB are free. `seamline.nodes` says so.
- **Tests.** `test_any_number_of_drops_get_through_although_writers_wait_for_the_room`, `test_a_file_system_that_tells_no_size_is_not_taken_for_full`.
