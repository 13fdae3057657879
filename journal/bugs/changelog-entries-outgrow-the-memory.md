# Views that have had a subscriber take a worker past its memory

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** After 250 commits that each changed 900 subscribed views, a worker of 512 MiB held 1,096 MiB. With 500 views and 256 MiB it held 390 MiB, against 89 without subscribers. One view of 50 tables that trailed for nine minutes took 378 MiB of 256, though not in a rerun.
- **Likely cause,** from reading. `store/src/state/backlog.rs` keeps a slot of some 5 KB for each epoch of each such view, and every checkpoint copies them. Changelog segments are closed after 256 commits, whatever their bytes, and never for a trailing view. Nothing counts that memory.
- **Open.** No fix has been tried. A proposal: close segments once all of them together have a share of `--memory`.
- **Tests.** `test_views_that_have_had_a_subscriber_keep_a_worker_within_its_memory`, expected to fail.
