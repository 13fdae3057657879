//! A commit with a transaction's changes laid over it: what that transaction's queries read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::clock::Uptime;
use seamline_core::cluster::{Lookup, Read, Sample, Snapshot, Stored, Subject};
use seamline_core::expr::Expr;
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::{Catalog, Epoch, Error, Generation, Lineage, RelationId, Result, Trailing};

use super::read_set::ReadSet;
use super::table::Table;

/// The most of the transaction's own rows in one batch.
const BATCH_ROWS: usize = 8192;

pub struct Overlay {
    pub commit: Arc<dyn Snapshot>,
    /// The transaction's draft.
    pub catalog: Arc<Catalog>,
    /// Those of the statement's tables that the transaction has changed.
    pub tables: BTreeMap<RelationId, Table>,
    /// Where the reads of the other relations are noted, if anywhere.
    pub reads: Option<ReadSet>,
}

#[async_trait]
impl Snapshot for Overlay {
    fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    async fn read(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let Some(table) = self.tables.get(&read.relation) else {
            self.reads.iter().for_each(|reads| reads.note(&self.commit, &read));
            return self.commit.read(read).await;
        };
        let Read { selection, columns, .. } = read;
        let own = table.own_rows(&selection)?;
        let tested = selection.filter.as_ref().map_or(&[][..], Expr::columns);
        if columns.iter().chain(tested).any(|column| !table.relation.key().contains(column)) {
            table.fix(&own)?;
        }
        let own = own.project(&columns);
        let own = (0..own.len()).step_by(BATCH_ROWS).map(move |at| Ok(own.slice(at..own.len().min(at + BATCH_ROWS))));
        let mut streams = table.committed_rows(&self.commit, selection, columns).await?;
        streams.push(stream::iter(own).boxed());
        Ok(streams.into_iter().map(|rows| rows.map_ok(|rows| rows.to_batch()).boxed()).collect())
    }

    async fn look_up(&self, lookup: &Lookup) -> Result<Option<RecordBatch>> {
        if self.tables.contains_key(&lookup.read.relation) {
            return Ok(None);
        }
        let found = self.commit.look_up(lookup).await?;
        self.reads.iter().filter(|_| found.is_some()).for_each(|reads| reads.note(&self.commit, &lookup.read));
        Ok(found)
    }

    async fn sample(&self, relation: RelationId, columns: Vec<usize>, rows: usize) -> Result<Sample> {
        let committed = self.commit.catalog().get(relation);
        match self.tables.get(&relation) {
            Some(table) if table.layers.first() != Some(&relation) || committed != Some(&table.relation) => {
                Ok(Sample::default())
            }
            _ => self.commit.sample(relation, columns, rows).await,
        }
    }

    fn epoch(&self) -> Epoch {
        self.commit.epoch()
    }

    fn generation(&self) -> Generation {
        self.commit.generation()
    }

    fn lineage(&self) -> Lineage {
        self.commit.lineage()
    }

    fn time(&self) -> SystemTime {
        self.commit.time()
    }

    fn uptime(&self) -> Uptime {
        self.commit.uptime()
    }

    fn confirmed_time(&self) -> SystemTime {
        self.commit.confirmed_time()
    }

    fn trailing(&self) -> Option<&Trailing> {
        self.commit.trailing()
    }

    fn has_had_readable(&self, view: RelationId) -> bool {
        self.commit.has_had_readable(view)
    }

    fn workers_and_threads(&self) -> (usize, usize) {
        self.commit.workers_and_threads()
    }

    async fn last_whole(&self, view: RelationId) -> Result<Option<Arc<dyn Snapshot>>> {
        self.commit.last_whole(view).await
    }

    async fn unreadable(&self, relations: BTreeSet<RelationId>) -> BTreeMap<RelationId, Error> {
        self.commit.unreadable(relations).await
    }

    async fn read_unchecked(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        self.commit.read_unchecked(read).await
    }

    async fn change_feed(
        &self,
        relation: RelationId,
        since: Option<Epoch>,
    ) -> Result<BoxStream<'static, Result<ChangeFeedEvent>>> {
        self.commit.change_feed(relation, since).await
    }

    async fn explain(&self, subject: Subject) -> Result<Vec<String>> {
        if let Subject::Read(Read { relation, .. }) = subject
            && let Some(table) = self.catalog.get(relation)
            && self.commit.catalog().get(relation) != Some(table)
        {
            return Ok(vec![format!("read {}, as this transaction has defined it", table.name)]);
        }
        self.commit.explain(subject).await
    }

    async fn storage(&self) -> Result<BTreeMap<RelationId, Stored>> {
        self.commit.storage().await
    }
}
