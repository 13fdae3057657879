# A restart under a clock that was ahead deleted all live rows

- **Showed as.** One machine's clock was a year ahead for some seconds, during a rolling restart. A retention of 90 days deleted all 1,000 new rows.
- **Found by.** A tester of the promises, a model.
- **Cause.** A process put a jump of its wall clock on probation, but believed the clock that it started with.
- **Fix.** The probation is also kept in the commit, as the [retention clock](../clocks.md#across-restarts).
- **Also checked.** A restart of all nodes, empty disks, new workers, a restore, and the first start on format 30. Change feeds age by uptime, and garbage is collected by epochs.
  A Kafka reject was dated by its worker's clock alone, so a slow one made it expire early; it is now dated no earlier than the confirmed time.
- **Cost.** After an outage that no machine has measured, rows expire late for an hour.
- **Tests.** `test_retention_clocks.py`, and those of `core/clock`.
