# Many streams expanded their dictionaries at once

- **Showed as.** Forty Flight batches of 30 kB each took a worker of 256 MiB past 512 MiB. Their producers would send them again after a restart.
- **Found by.** Not recorded.
- **Cause.** A batch waited for memory by the size of its buffers. What its dictionaries expand to had a limit of 64 MiB for each stream, and none for all.
- **Fix.** A batch also waits for memory for its expanded size, before it is expanded (`Messages::reserve`).
- **Also checked.** String views, lists, columns of the type `Null` and dropped columns are in the same sum.
- **Cost.** Batches that expand to over 256 KiB take turns, within a sixteenth of `--memory`.
- **Tests.** `test_dictionaries_on_many_streams_stay_within_memory`.
