# The places of wide rows were kept whole, by runs and by backfills

- **Showed as.** The fuzzer of sizes: views over rows of 4 MiB took a worker of 256 MiB to 400. A profile of the heap showed up to 176 MiB of keys made for segments, and 60 of scan positions.
- **Found by.** A fuzzer.
- **Cause.** A row's place is as large as the row. A writer kept the last place of every run until it had written all. A run kept its highest key, which a backfill copies for each partition. And scan positions are in every manifest.
- **Fix.** A writer forgets a run's last place when the run ends. A long highest key, and the end of a scan's or a sweep's page, are cut to a short bound.
- **Also checked.** The bounds of segments were cut already. Rows that agree in their first 64 KiB, and keys of groups that long, still have long positions.
- **Cost.** A lookup of long keys may search a run that it could have passed over.
- **Tests.** `test_size_fuzz.py`, seed 4; seed 9 by hand.
