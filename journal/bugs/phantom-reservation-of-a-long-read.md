# A long read reserved half of a small worker for batches that it never made

- **Showed as.** `COPY ... TO STDOUT` of computed values of 512 bytes got `53200` on a worker of 128 MiB now and then, and of 640 bytes always.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** The reservation for wide values grew with the rows, to 64 MiB beside 31 that were live. Smaller batches need none, but a read can start again only before its first row, when it was still small.
- **Fix.** A read that begins with many wide values is judged by the reservation that it will come to (`sql/read/batch_size.rs`).
- **Open.** A read whose values become wide only after its first rows still reserves it all.
- **Cost.** On a small worker, such a read repeats the work up to its first batch.
- **Tests.** `test_a_long_result_of_wide_values_reserves_no_batches_that_it_could_do_without`.
