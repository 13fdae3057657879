# A flood of idle sessions ended older ones

- **Showed as.** Thousands of idle connections took a worker of 64 MiB to 88 MiB, and sessions that had done nothing were ended.
- **Found by.** Not recorded.
- **Cause.** Sessions were admitted by their number alone, and the last resort can't tell equals apart.
- **Fix.** While under an eighth of its memory is free, a worker takes only 4 sessions for each MiB.
- **Also checked.** Statements over HTTP register as sessions too.
- **Cost.** A new connection may get `53300` below 4,096 sessions.
- **Tests.** `test_a_flood_of_idle_sessions_is_turned_away_and_ends_none`.
