//! Reads. Each must be of a commit that was the latest at some moment after it began, and give just that commit's rows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::catalog::{Kind, Relation, ViewState};
use seamline_core::cluster::{Cluster, Lookup, Read, Snapshot};
use seamline_core::expr::{self, Selection};
use seamline_core::{Epoch, RelationId, Result, SqlState};
use seamline_model::{Row, rows_of};
use seamline_store::format::VERSION;
use tokio::time::sleep;

use super::{Session, is_refusal};
use crate::audit::Committed;
use crate::dice;
use crate::marks::Mark;
use crate::world::World;

/// Tells the audit of a snapshot's end, even if that is a crash.
struct Pin(&'static World, u64);

impl Drop for Pin {
    fn drop(&mut self) {
        self.0.audit().unpin(self.1);
    }
}

impl Session {
    pub(super) async fn read_some(&self) -> Result<()> {
        let snapshot = self.snapshot().await?;
        let _pin =
            self.worker.is_serving().then(|| Pin(self.world, self.world.audit().pin(self.name, snapshot.epoch())));
        if dice::chance(0.25) {
            sleep(dice::millis(0..25_000)).await;
        }
        for (id, relation) in snapshot.catalog().iter() {
            if dice::chance(if relation.view().is_some() { 0.5 } else { 0.1 }) {
                self.read(&*snapshot, id).await?;
                if snapshot.trailing().is_some_and(|trailing| trailing.cause(id).is_some())
                    && let Some(whole) = snapshot.last_whole(id).await?
                {
                    self.read(&*whole, id).await?;
                    Mark::LastWholeResultRead.hit();
                }
            }
        }
        Ok(())
    }

    pub(super) async fn read_all(&self) -> Result<()> {
        let snapshot = self.snapshot().await.expect("a snapshot of a healthy cluster");
        for (id, _) in snapshot.catalog().iter() {
            self.read(&*snapshot, id).await.expect("a read of a healthy cluster");
        }
        Ok(())
    }

    pub(super) async fn inspect(&self) -> Result<()> {
        let first = self.world.audit().latest().map_or(Epoch(0), |latest| latest.commit.epoch);
        let status = self.worker.status().await?;
        // The answer is as of some commit during the call, and a view may have failed since.
        for view in status.views.iter().filter(|view| matches!(view.state, ViewState::Ready { .. })) {
            let has_it_ready = |at: &Committed| at.catalog.get(view.id).is_some_and(|it| it.is_ready());
            assert!(self.world.audit().since(first).any(has_it_ready), "{} is shown as ready", view.name);
        }
        let scans = self.worker.scans().await?;
        let places = BTreeSet::from_iter(scans.iter().map(|scan| (&scan.view, &scan.upstream, scan.partition)));
        assert_eq!(places.len(), scans.len(), "a partition is shown twice: {scans:?}");
        Mark::StatusChecked.hit();
        Ok(())
    }

    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        let at_least = self.world.audit().latest().map(|latest| latest.commit.epoch);
        let snapshot = self.worker.snapshot().await?;
        assert!(Some(snapshot.epoch()) >= at_least, "epoch {} is served after {at_least:?}", snapshot.epoch());
        let committed = self.world.audit().at(snapshot.epoch());
        let stored = committed.catalog.migrated(VERSION).unwrap_or_else(|| committed.catalog.clone());
        let never_whole = stored.with_shadows().filter(|(id, _)| committed.commit.trailing.was_never_whole(*id));
        let unfinished = never_whole.map(|(id, relation)| {
            let mut view = relation.view().expect("only views trail").clone();
            view.state = ViewState::Backfilling { stage: 0 };
            (id, Arc::new(Relation { kind: Kind::View(view), ..Relation::clone(relation) }))
        });
        assert_eq!(**snapshot.catalog(), stored.with_relations(unfinished));
        Ok(snapshot)
    }

    async fn read(&self, snapshot: &dyn Snapshot, relation: RelationId) -> Result<()> {
        let reading = async {
            let columns = snapshot.catalog().get(relation).expect("a relation to read").visible();
            let read = Read { relation, selection: Selection::default(), columns };
            let batches: Vec<_> = stream::iter(snapshot.read(read.clone()).await?).flatten().try_collect().await?;
            let mut rows: Vec<_> = batches.iter().flat_map(rows_of).collect();
            rows.sort();
            if let Some(batch) = batches.first() {
                check_lookup(snapshot, read, batch, &rows).await?;
            }
            Ok(rows)
        };
        let answer = match reading.await {
            Err(error) if is_refusal(&error) => return Err(error),
            answer => answer.map_err(|error| error.state),
        };
        let audit = self.world.audit();
        let (committed, latest) = (audit.at(snapshot.epoch()), audit.latest().expect("a commit"));
        let expected = committed.rows[&relation].clone().map_err(|error| error.state);
        // An upgrade may have queued it again.
        let is_ready = snapshot.catalog().get(relation).is_some_and(|it| it.is_ready());
        let expected = if is_ready { expected } else { Err(SqlState::NOT_READY) };
        assert_eq!(answer, expected, "a read of {relation:?} at epoch {}", snapshot.epoch());
        Mark::ReadChecked.hit();
        Mark::UnfinishedViewRefused.hit_if(answer == Err(SqlState::NOT_READY));
        let is_old = latest.at > committed.at + Duration::from_secs(5);
        let replaced = committed.objects.difference(&latest.objects).count();
        // Every commit replaces the manifests, and some the catalog.
        Mark::ReadOfLongReplacedObjects.hit_if(is_old && replaced > committed.commit.members.len() + 1);
        Ok(())
    }
}

/// A lookup of the first row of a `batch`, by all its values, must give each copy that is among the relation's `rows`, and no row that isn't.
async fn check_lookup(snapshot: &dyn Snapshot, mut read: Read, batch: &RecordBatch, rows: &[Row]) -> Result<()> {
    let first = batch.slice(0, 1);
    for (place, &column) in read.columns.iter().enumerate() {
        read.selection.pins.push(expr::Pin { column, values: first.project(&[place])? });
    }
    if let Some(found) = snapshot.look_up(&Lookup { read, top: None }).await? {
        let (found, wanted) = (rows_of(&found), rows_of(&first).remove(0));
        let copies = |rows: &[Row]| rows.iter().filter(|row| **row == wanted).count();
        assert!(
            copies(&found) == copies(rows) && found.iter().all(|row| rows.contains(row)),
            "{wanted:?} led to {found:?}"
        );
        Mark::LookupChecked.hit();
    }
    Ok(())
}
