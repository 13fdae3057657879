# Rows that turned costly in a flood made two long epochs in a row

- **Showed as.** All views were over 5 s stale when a flood's rows came to cost 2.5 times as much.
- **Found by.** `tests/capacity/test_freshness.py`; it was a known issue.
- **Cause.** An epoch is filled while the one before it runs, so two were filled before either had shown the new cost.
- **Fix.** As an epoch begins, the batches that no longer fit the quotas stay for the next one (`node/worker/inbox.rs`). Each producer's keep their order, and so do all connectors' together.
  A batch stays only once, and never for a `FLUSH`.
- **Cost.** The protocol between nodes changed. A connector's batch can't stay if a later one of any connector on its worker fits.
- **Tests.** `a_flood_whose_rows_become_dearer_has_only_one_long_epoch`, `test_a_flood_whose_rows_become_dearer_leaves_unrelated_views_fresh`.
