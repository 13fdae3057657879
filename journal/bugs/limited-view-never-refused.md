# A view with a rate limit was never refused, however far it fell behind

- **Showed as.** A costly view that scanned ten rows a second could not keep up with its table, and its backlog grew by 10 MB a second for as long as the scan lasted.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Each scanned row counted as progress, and a view got time to scan however far behind it was.
- **Fix.** A view that is 10 s behind scans no further until it has caught up. If it can't, it makes no progress, and is refused after 50 s.
- **Also checked.** A slow scan without a limit had the same fault, and has the same cure. `throttled_by` says `live load` in place of `rate limit` once that has held the view for 5 s.
- **Cost.** A backfill that needs over a minute to catch up on a burst of changes is refused, where it could go on while it had rows to scan.
- **Tests.** `test_a_limited_view_that_cannot_keep_up_is_refused_before_it_fills_the_store`.
