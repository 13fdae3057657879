# Catching up on one large key took a worker past its memory

- **Showed as.** After most rows of a 300 MB key were deleted, a worker with 256 MiB took twice that, or the view failed.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A sweep cut only a flow's first input, and not within a key of a window or an aggregate. All other changes were unpacked for each page.
- **Fix.** Such a page is scanned as of both epochs, on runs that stay packed. A step starts a sweep if any input has too many changes.
- **Also checked.** The right side of a join, and the small side of a broadcast join. Inputs that hold sums are still unpacked, as negating a run leaves those as they are.
- **Cost.** Such a partition is scanned twice, whichever of its rows have changed.
- **Open.** A window stays within memory, but had not caught up on 100 MB of one key after five minutes of a debug build.
- **Tests.** `test_catching_up_on_one_large_key_stays_within_memory`, `test_catching_up_on_under_half_of_one_large_key_stays_within_memory`; the simulation checks the invariant of each sweep.
