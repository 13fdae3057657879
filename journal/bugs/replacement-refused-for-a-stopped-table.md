# A view couldn't be replaced while one of its readers also read a table that had stopped

- **Showed as.** `CREATE OR REPLACE` was refused with "it reads "t", which has failed". The same went for a detached source, as after a restore; during a `REFRESH TABLE` it would wait for the whole copy.
- **Found by.** Not recorded.
- **Cause.** Each reader in the epochs had to be built on the replacement first, in a [shadow](../shadows.md), and no view is built on a table that can't be read.
- **Fix.** Such a reader can't be read either, so it has no freshness to keep. It gets no shadow, and catches up on the difference (`control/catalog/shadows`).
- **Also checked.** Readers that trail, have failed, or are still paused or rate-limited in their backfills were never waited for. A shadow has no rate limit.
- **Cost.** None.
- **Tests.** `test_a_view_can_be_replaced_under_a_reader_whose_other_table_has_stopped`.
