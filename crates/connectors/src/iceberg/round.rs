//! One round of a sink: the files that bring its table to a commit.
//!
//! The changes since the table's snapshot are netted by whole rows. Rows that remain added are appended. For those that remain
//! removed, the table's rows with their keys' hashes are looked up. The table has at least the removed rows, so if no more are found,
//! it is just those. If more are, as when two rows have one key, they are read and compared whole. So the key decides only the cost.
//!
//! If the changes can't be applied, the round writes all rows. Where rows have only been added since the last snapshot of a sink, it
//! still keeps those apart, so that incremental readers get them. It knows them from the changes, or else from that snapshot's files.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, take_record_batch};
use foldhash::HashSet;
use futures::{TryStreamExt, stream};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::source::Sink;
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::{Error, Position, RelationId, Result, SqlState};
use seamline_lakehouse::iceberg::write::{Commit, Draft, KeyCache, Layout, Table, TableSnapshot, key_hashes, scan};
use seamline_lakehouse::{BAD_FILE_FORMAT, Warehouse};
use seamline_sql::Type;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::ownership::SINK_ID;
use super::settings::{Settings, columns, types};
use crate::exported::exported;
use crate::kafka::row_keys;
use crate::ledger::{Entry, Hash, Ledger, hash};
use crate::sink::{changes_since, input};

/// In a snapshot's summary: the epoch whose rows it has, and the same with its history.
const EPOCH: &str = "seamline.epoch";
pub const POSITION: &str = "seamline.position";
/// A row's place in a ledger is the hash of its key, followed by this many bits of the row's.
const ROW_BITS: u32 = 63;
/// The changes can't be applied to the table.
const NEEDS_ALL_ROWS: SqlState = SqlState::SNAPSHOT_TOO_OLD;

/// How many times a row has been added, less how many times it has been removed.
struct Net(i64);

impl Entry for Net {}

/// What tells the rows that a snapshot has from those that have been added since.
#[derive(Clone, Copy)]
enum Witness {
    /// The changes since this position, at which the relation had its rows.
    Changes(Position),
    /// Its own files.
    Files,
}

/// The latest snapshot on a table's main branch that a sink has written.
pub fn baseline(table: &Table) -> Option<&TableSnapshot> {
    table.history().find(|it| it.summary.contains_key(SINK_ID))
}

/// It runs on a thread that may block.
pub struct Round<'a> {
    settings: &'a Settings,
    table: &'a Table,
    snapshot: &'a dyn Snapshot,
    stopped: CancellationToken,
    relation: RelationId,
    /// The relation's columns that are sent.
    columns: Vec<usize>,
    types: Vec<Type>,
    /// The places of the key among those, ascending. Without a `primary_key`, it is the whole row.
    key: Vec<usize>,
    layout: Layout,
}

impl<'a> Round<'a> {
    pub fn new(
        settings: &'a Settings,
        table: &'a Table,
        snapshot: &'a dyn Snapshot,
        sink: &Relation,
        stopped: CancellationToken,
    ) -> Result<Self> {
        let (types, mut key) = (types(sink, snapshot.catalog()), sink.sink_columns(Sink::PRIMARY_KEY)?);
        if key.is_empty() {
            key.extend(0..types.len());
        }
        key.sort_unstable();
        key.dedup();
        let layout = Layout::new(&columns(sink, &types)?, Some(table))?;
        let (relation, columns) = input(sink);
        Ok(Self { settings, table, snapshot, stopped, relation, columns, types, key, layout })
    }

    /// None if the table needs no commit. Its [`baseline`] has the relation's rows as of `since`, if that is known.
    pub fn run(
        &self,
        since: Option<Position>,
        external: &Arc<dyn Warehouse>,
        cache: &mut KeyCache,
    ) -> Result<Option<Commit>> {
        let is_by_a_sink = self.table.current().is_some_and(|it| it.summary.contains_key(SINK_ID));
        let mut reason = "the table's snapshot or schema is not the sink's own".to_owned();
        if let Some(since) = since.filter(|_| is_by_a_sink && self.layout.is_current(self.table)) {
            let mut draft = Draft::new(external.clone(), self.table, &self.layout, &self.key, cache);
            // Also if nothing has changed, so that a lost file is noticed.
            let has_changed = draft.inherit().and_then(|()| self.apply_changes(since, &mut draft));
            match has_changed.and_then(|has_changed| has_changed.then(|| self.finish(draft)).transpose()) {
                Err(error) if needs_all_rows(&error) => reason = error.message,
                commit => return commit,
            }
        }
        // A relation that can't be read yet fails here, unlogged.
        drop(self.wait(self.snapshot.read(self.all_rows()))?);
        tracing::info!(table = self.table.name, "a sink writes all rows: {reason}");
        let mut write_all = |write: &dyn Fn(&mut Draft) -> Result<bool>, baseline| {
            *cache = KeyCache::default();
            let mut draft = Draft::new(external.clone(), self.table, &self.layout, &self.key, cache);
            if is_by_a_sink {
                // Damage to a list without a checksum may lead anywhere.
                let is_unreadable = |error: &Error| needs_all_rows(error) || error.state == SqlState::FORBIDDEN;
                draft.supersede().or_else(|error| if is_unreadable(&error) { Ok(()) } else { Err(error) })?;
            }
            if let Some(baseline) = baseline {
                draft.restore(baseline);
            }
            write(&mut draft)?.then(|| self.finish(draft)).transpose()
        };
        if let Some(baseline) = baseline(self.table) {
            let files = self.layout.is_that_of(baseline).then_some(Witness::Files);
            for witness in since.map(Witness::Changes).into_iter().chain(files) {
                match write_all(&|draft| self.write_apart(baseline, witness, &**external, draft), Some(baseline)) {
                    Err(error) if needs_all_rows(&error) => {}
                    Ok(None) => break,
                    commit => return commit,
                }
            }
        }
        write_all(&|draft| self.each_row(|rows| draft.append(rows)).map(|()| true), None)
    }

    /// Writes all rows, those of the `baseline` apart from the others. Gives up, and returns false, if the relation has lost any of them.
    fn write_apart(
        &self,
        baseline: &TableSnapshot,
        witness: Witness,
        external: &dyn Warehouse,
        draft: &mut Draft,
    ) -> Result<bool> {
        let (mut ledger, lists_new_rows) = (Ledger::new(), matches!(witness, Witness::Changes(_)));
        loop {
            match witness {
                Witness::Changes(since) => self.net_changes(since, &mut ledger)?,
                Witness::Files => scan(external, baseline, &self.layout, |rows| {
                    for hash in self.places(&rows)? {
                        ledger.entry(hash, || Net(0)).into_iter().for_each(|net| net.0 += 1);
                    }
                    Ok(())
                })?,
            }
            if ledger.entries.values().any(|net| net.0 < 0) {
                return Ok(false);
            }
            self.each_row(|rows| {
                let is_new = |hash: Hash| {
                    let is_listed =
                        ledger.entries.get_mut(&hash).filter(|net| net.0 > 0).map(|net| net.0 -= 1).is_some();
                    ledger.covers(hash).then_some(is_listed == lists_new_rows)
                };
                let are_new = Vec::from_iter(self.places(rows)?.into_iter().map(is_new));
                let those = |are| BooleanArray::from(Vec::from_iter(are_new.iter().map(|&it| it == Some(are))));
                draft.carry_over(&filter_record_batch(rows, &those(false))?)?;
                draft.append(&filter_record_batch(rows, &those(true))?)
            })?;
            if ledger.entries.values().any(|net| net.0 > 0) {
                return Ok(false);
            } else if !ledger.next_slice() {
                return Ok(true);
            }
        }
    }

    fn all_rows(&self) -> Read {
        Read { relation: self.relation, selection: Selection::default(), columns: self.columns.clone() }
    }

    /// Visits all of the relation's rows.
    fn each_row(&self, mut visit: impl FnMut(&RecordBatch) -> Result<()>) -> Result<()> {
        let mut batches = stream::select_all(self.wait(self.snapshot.read(self.all_rows()))?);
        while let Some(rows) = self.wait(batches.try_next())? {
            visit(&self.batch(rows.columns().iter())?)?;
        }
        Ok(())
    }

    /// Returns whether any row has changed.
    fn apply_changes(&self, since: Position, draft: &mut Draft) -> Result<bool> {
        let (mut ledger, mut has_changed) = (Ledger::new(), false);
        loop {
            self.net_changes(since, &mut ledger)?;
            if !ledger.entries.is_empty() {
                has_changed = true;
                self.delete_removed(&mut ledger, draft)?;
                self.append_added(since, &mut ledger, draft)?;
            }
            if !ledger.next_slice() {
                return Ok(has_changed);
            }
        }
    }

    /// Fills an empty ledger with the rows in its slice whose number has changed.
    fn net_changes(&self, since: Position, ledger: &mut Ledger<Net>) -> Result<()> {
        self.each_change(since, |_, hashes, weights| {
            for (&hash, weight) in hashes.iter().zip(weights) {
                ledger.entry(hash, || Net(0)).into_iter().for_each(|net| net.0 += weight);
            }
            Ok(())
        })?;
        ledger.entries.retain(|_, net| net.0 != 0);
        Ok(())
    }

    /// Deletes each row of the ledger as many times as it was removed, and takes those out of the ledger.
    fn delete_removed(&self, ledger: &mut Ledger<Net>, draft: &mut Draft) -> Result<()> {
        let (mut keys, mut removed) = (HashSet::default(), 0);
        for (hash, net) in ledger.entries.iter().filter(|(_, net)| net.0 < 0) {
            keys.insert((hash >> ROW_BITS) as u64);
            removed += net.0.unsigned_abs();
        }
        let mut take = |place: &Hash| {
            let net = ledger.entries.get_mut(place).filter(|net| net.0 < 0);
            net.map(|net| net.0 += 1).is_some()
        };
        let deleted = draft.delete(&keys, removed, |rows| Ok(self.places(rows)?.iter().map(&mut take).collect()))?;
        ledger.entries.retain(|_, net| net.0 > 0);
        match deleted {
            Some(deleted) if deleted == removed => Ok(()),
            Some(_) => Err(NEEDS_ALL_ROWS.error("its files lack rows that it has written")),
            None => Err(NEEDS_ALL_ROWS.error("its deletes take too much memory")),
        }
    }

    /// Appends each row of the ledger as many times as it was added.
    fn append_added(&self, since: Position, ledger: &mut Ledger<Net>, draft: &mut Draft) -> Result<()> {
        if !ledger.entries.is_empty() {
            self.each_change(since, |rows, hashes, _| {
                let times = hashes.iter().map(|hash| ledger.entries.remove(hash).map_or(0, |net| net.0 as usize));
                let mut added = (0u32..).zip(times).flat_map(|(row, times)| std::iter::repeat_n(row, times)).peekable();
                while added.peek().is_some() {
                    let some = UInt32Array::from(Vec::from_iter(added.by_ref().take(rows.num_rows())));
                    draft.append(&take_record_batch(rows, &some)?)?;
                }
                Ok(())
            })?;
        }
        assert!(ledger.entries.is_empty(), "the changes between two commits are the same at each read");
        Ok(())
    }

    /// Visits the changed rows with their places in a ledger and their weights.
    fn each_change(
        &self,
        since: Position,
        mut visit: impl FnMut(&RecordBatch, &[Hash], &[i64]) -> Result<()>,
    ) -> Result<()> {
        let lost = |error: Error| if error.is_damage() { NEEDS_ALL_ROWS.error(error.message) } else { error };
        let feed = self.wait(changes_since(self.snapshot, self.relation, Some(since))).map_err(lost)?;
        let Some(mut feed) = feed else {
            return Err(NEEDS_ALL_ROWS.error("the changes since its snapshot are not retained"));
        };
        while let Some(event) = self.wait(feed.try_next()).map_err(lost)? {
            let ChangeFeedEvent::Changes(_, changes) = event else { continue };
            let rows = self.batch(self.columns.iter().map(|&column| &changes.columns[column]))?;
            visit(&rows, &self.places(&rows)?, &changes.weights)?;
        }
        Ok(())
    }

    /// Those of some rows in a ledger.
    fn places(&self, rows: &RecordBatch) -> Result<Vec<Hash>> {
        let all = Vec::from_iter(0..self.columns.len());
        let (keys, whole) = (key_hashes(rows.project(&self.key)?.columns())?, row_keys(rows.columns(), &all)?);
        let places = keys.iter().zip(&whole);
        Ok(places.map(|(&key, row)| (Hash::from(key) << ROW_BITS) | (hash(row.data()) % (1 << ROW_BITS))).collect())
    }

    fn batch<'c>(&self, columns: impl Iterator<Item = &'c ArrayRef>) -> Result<RecordBatch> {
        let columns = columns.zip(&self.types).map(|(values, &ty)| exported(values, ty));
        self.layout.batch(&columns.collect::<Result<Vec<_>>>()?)
    }

    fn finish(&self, draft: Draft) -> Result<Commit> {
        let position = self.snapshot.lineage().position().expect("a commit");
        let summary = [
            (SINK_ID, self.settings.id.clone()),
            (EPOCH, position.epoch.to_string()),
            (POSITION, position.to_string()),
        ];
        draft.finish(BTreeMap::from(summary.map(|(name, value)| (name.into(), value))))
    }

    fn wait<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let output = Handle::current().block_on(self.stopped.run_until_cancelled(future));
        output.unwrap_or_else(|| Err(SqlState::CANCELLED.error("the sink has stopped")))
    }
}

/// Whether only all rows can bring the table up to date, as when the changes or the table's files are damaged or missing.
/// A request that the table's bucket has refused or failed says nothing of its files.
pub fn needs_all_rows(error: &Error) -> bool {
    [NEEDS_ALL_ROWS, SqlState::MISSING, BAD_FILE_FORMAT].contains(&error.state)
}
