# A retention deleted a live row once slow clocks were set right

- **Showed as.** All clocks ran five hours slow, and a stream brought New York's times. After the correction, a retention of ten minutes deleted a row that was seconds old.
- **Found by.** A tester of the connectors' fixes, a model.
- **Cause.** [An earlier fix](idle-stream-moved-west.md) stored the newest row's age at its arrival, by the clocks of that time.
- **Fix.** The age goes by today's clock, less the time for which the row has been the newest. That time is counted only where a machine's uptime and its wall clock agree, and is stored every five minutes.
- **Cost.** Time for which the machine was off [can't be told](../undecidable.md) from a correction, so an idle table's rows expire that much later, by 12 hours at most.
- **Tests.** `test_a_retention_keeps_a_streams_new_row_once_slow_clocks_are_set_right`. The test of the idle stream had shifted only the wall clock, just as this one does. It now shifts the uptime too.
