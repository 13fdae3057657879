# A bulk statement gave a false count

- **Showed as.** `DELETE 400000` for 399,000 rows, on a worker without partitions.
- **Found by.** A tester of transactions, a model.
- **Cause.** The counts stayed on the worker to which the write had been passed on.
- **Fix.** They come back with its answer (`node/worker/calls`).
- **Tests.** `test_a_large_delete_reports_its_true_count_on_a_worker_without_partitions`.
