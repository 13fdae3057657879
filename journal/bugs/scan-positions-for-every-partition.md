# Views that trailed took a worker past its memory, with their scan positions alone

- **Showed as.** With 32,768 partitions, 52 views that trailed took a worker of 512 MiB to 782.
- **Found by.** Not recorded.
- **Cause.** Each flow held up to three maps with an entry for every partition, although nearly all entries were alike but for the partition in their keys.
- **Fix.** Positions count from the start of their partition, and are run-length encoded (`dataflow/backfill/positions.rs`), in memory and in manifests.
- **Also checked.** Sweeps that begin in many partitions at once share a range too. A view that is being built still has a position for each partition that it has scanned rows of.
- **Cost.** The format of manifests changes.
- **Tests.** `test_commits_go_on_however_many_views_have_begun_to_trail_at_different_epochs`, on 512 MiB; `dataflow/backfill/positions.rs`.
