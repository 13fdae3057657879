# A view could be read while it was listed as backfilling

- **Found by** `seamline chaos`, in two runs of two.
- **Showed as.** A transaction read a new view, with the right rows, and `seamline.views` then said `backfilling` for over a second.
- **Cause.** A view that fails its trial is `Ready` in the catalog, and trails. The listing and `CREATE` each knew to call that unfinished, but reads didn't: they took it for any trailing view, and
  waited or computed its query. `SUBSCRIBE` and `pg_matviews` didn't know either, and a cancelled `CREATE` reported success. That state was rare until admission went by trials.
- **Fix.** A snapshot's catalog shows such a view as backfilling, to all its users at once. The leader lets it be cancelled.
- **Tests.** Every scenario of `crates/node/tests/cluster/load.rs` compares snapshots with listings; `a_view_that_was_never_whole_can_be_cancelled_also_during_a_commit`.
