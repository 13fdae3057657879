//! From writes, whose order matters, to changes, which add.
//!
//! An epoch's writes have one order that all workers know: the puts, then the edits, each by the worker that admitted
//! them and then as it did. A key's owner applies them in that order, looking up the rows that they replace.

pub mod offsets;

mod edit;
mod put;
mod replay;
mod search;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array};
use futures::future::try_join_all;
use seamline_core::catalog::Definition;
use seamline_core::expr::Expr;
use seamline_core::write::{Action, Edit, Put, Replay, Write};
use seamline_core::{Barrier, Catalog, Changes, Error, Partition, RelationId, Result, SqlState, batches};
use seamline_store::{Sorted, State, Trace, persevere};

use self::edit::Editor;
use self::replay::Puts;
pub(crate) use self::search::Searches;
use crate::exchange::Exchange;
use crate::graph::{HIDDEN_KEY, rows_of};
use crate::host::run_on;
use crate::selection::Selector;
use crate::{Frame, Host, shard};

/// Changes, by the table that they are to.
pub(crate) type ByTable = BTreeMap<RelationId, Vec<Sorted>>;

/// One worker's part in applying one epoch's writes.
pub(crate) struct Writer<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub catalog: &'a Catalog,
    /// The tables as they were before this epoch.
    pub state: &'a State,
    pub barrier: &'a Barrier,
}

/// What an epoch's writes came to.
pub(crate) struct Written {
    /// The changes to this worker's partitions of each table.
    pub changes: ByTable,
    /// For each write that this worker admitted, the rows that it wrote or why it did nothing.
    pub outcomes: Vec<Result<u64>>,
    /// The tables whose copy begins anew. Nothing reads their old rows, so those are dropped instead of undone.
    pub restarted: Vec<RelationId>,
}

/// One worker's writes, on their way out.
struct Dispatched {
    frames: Vec<Frame>,
    /// The puts that wait for stored values.
    incomplete: BTreeMap<RelationId, Puts>,
    /// Those of the edits, at `edit_places`, are yet to come.
    outcomes: Vec<Result<u64>>,
    edit_places: Vec<usize>,
}

impl Writer<'_> {
    pub async fn apply(&self, writes: Vec<Write>, searches: &mut Searches) -> Result<Written> {
        let Dispatched { frames, incomplete, mut outcomes, edit_places } = self.dispatch(writes).await?;
        let mut frames = self.exchange.peers.exchange(frames).await?;
        if frames.iter().any(|frame| !frame.wanted.is_empty()) {
            let completed = self.complete(incomplete, &frames).await?;
            frames.iter_mut().zip(completed).for_each(|(frame, completed)| frame.puts.extend(completed.puts));
        }
        let (mut puts, mut truncated, mut edits) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        for (sender, frame) in frames.into_iter().enumerate() {
            frame.puts.into_iter().for_each(|(table, rows)| puts.entry(table).or_default().push(rows));
            truncated.extend(frame.truncated);
            edits.extend(frame.edits.into_iter().enumerate().map(|(index, edit)| (sender, index, edit)));
        }

        let mut changes = self.resolve(puts, &truncated).await?;
        let restarted = self.truncate(truncated, &mut changes).await?;
        self.forget_offsets_of_dropped(&mut changes).await?;

        let mut edited_bytes = 0;
        for (sender, index, edit) in edits {
            let changes = changes.entry(edit.table).or_default();
            let outcome = match self.selector(&edit, changes, searches).await? {
                Ok(selector) => self.edit(&edit, selector, changes, &mut edited_bytes).await?,
                Err(error) => Err(error),
            };
            if sender == self.exchange.me {
                outcomes[edit_places[index]] = outcome;
            }
        }
        searches.follow(self.host, self.barrier, &changes);
        Ok(Written { changes, outcomes, restarted })
    }

    /// What the puts to this worker's partitions change, given the rows that they replace.
    async fn resolve(&self, puts: BTreeMap<RelationId, Vec<Changes>>, truncated: &[RelationId]) -> Result<ByTable> {
        let all_rows = puts.values().flatten().map(Changes::len).sum();
        let resolving = puts.into_iter().map(async |(table, parts)| {
            let trace = self.state.trace(rows_of(table));
            let trace = if truncated.contains(&table) { trace.blank() } else { trace };
            Ok((table, self.resolve_table(table, trace, parts, all_rows).await?))
        });
        try_join_all(Vec::from_iter(resolving)).await.map(BTreeMap::from_iter)
    }

    /// The same for one table, in [shards](shard). All tables have got `all_rows`.
    async fn resolve_table(
        &self,
        table: RelationId,
        trace: Trace,
        parts: Vec<Changes>,
        all_rows: usize,
    ) -> Result<Vec<Sorted>> {
        let (ownership, max_bytes) = (&self.exchange.ownership, self.host.tuning.batch_bytes);
        let (partition_count, layout) = (ownership.partition_count(), trace.layout());
        let count = shard::count(self.host, parts.iter().map(Changes::len).sum(), all_rows);
        let mut shards = vec![parts];
        if count > 1 {
            let ranges = shard::ranges(ownership.partitions_of(self.exchange.me).map(|it| (it, 1)), count);
            let shard_of = |partition| ranges.partition_point(|range| usize::from(range.end) <= partition) as u32;
            let destinations = (0..partition_count).map(shard_of).collect();
            shards = shard::scatter(self.host, layout, shards.remove(0), destinations, ranges.len()).await?;
        }

        let is_bag = self.catalog.get(table).is_some_and(|table| table.is_bag());
        let is_keyless = self.catalog.get(table).is_some_and(|it| it.columns.len() < layout.types().len());
        let tasks = shards.into_iter().filter(|parts| !parts.is_empty()).map(|parts| {
            let (store, trace) = (self.host.store.clone(), trace.clone());
            run_on(&self.host.foreground, async move {
                let rows = Changes::concat(&{ parts });
                Ok(match is_bag {
                    true => vec![persevere(|| put::add(&store, &trace, &rows, partition_count)).await?],
                    // Hidden keys are new, and replace nothing.
                    false if is_keyless => vec![Sorted::new(trace.layout(), &rows, partition_count)],
                    false => persevere(|| put::resolve(&store, &trace, &rows, partition_count, max_bytes)).await?,
                })
            })
        });
        let changes = try_join_all(Vec::from_iter(tasks)).await?.concat();
        // Hundreds of flows may read them, and each has a fixed cost for every part.
        let groups = batches::cut(changes.iter().map(Sorted::bytes), 4 * max_bytes);
        let joins = groups.map(|group| {
            let (layout, parts) = (layout.clone(), changes[group].to_vec());
            run_on(&self.host.foreground, async move { Ok(Sorted::merge(&layout, &parts)) })
        });
        try_join_all(Vec::from_iter(joins)).await
    }

    /// Takes away the tables' old rows. Returns those that are left to be [restarted](Written::restarted) instead.
    async fn truncate(&self, truncated: Vec<RelationId>, changes: &mut ByTable) -> Result<Vec<RelationId>> {
        let is_copying = |table: &RelationId| self.catalog.get(*table).is_some_and(|table| table.is_in_first_copy());
        let (restarted, truncated): (Vec<_>, Vec<_>) = truncated.into_iter().partition(is_copying);
        for table in truncated {
            let (trace, changes) = (self.state.trace(rows_of(table)), changes.entry(table).or_default());
            changes.extend(persevere(|| replay::undo(&self.host.store, &trace)).await?);
        }
        Ok(restarted)
    }

    async fn forget_offsets_of_dropped(&self, changes: &mut ByTable) -> Result<()> {
        if self.barrier.definitions.iter().any(|definition| matches!(definition, Definition::Drop(_))) {
            let offsets = self.state.trace(rows_of(RelationId::OFFSETS));
            match persevere(|| offsets::of_dropped(&self.host.store, &offsets, self.catalog)).await {
                // A drop must get through damage.
                Err(error) if error.is_damage() => {}
                removal => changes.entry(RelationId::OFFSETS).or_default().push(removal?),
            }
        }
        Ok(())
    }

    /// What finds an edit's rows here without a long scan, once all workers have one. The inner result is the statement's.
    async fn selector(&self, edit: &Edit, changes: &[Sorted], searches: &mut Searches) -> Result<Result<Selector>> {
        let (table, before) = (edit.table, self.state.trace(rows_of(edit.table)));
        let (layout, partition_count) = (before.layout().clone(), self.exchange.ownership.partition_count());
        if let Action::DeleteAmong { keys, selection } = &edit.action {
            let selector = Selector::new(selection, &layout, partition_count);
            return Ok(Ok(selector.among(Some(Changes::of(keys, 1)), &layout, partition_count)));
        }
        let (Action::Delete(selection) | Action::Update(selection, _)) = &edit.action else {
            return Ok(Ok(Selector::default()));
        };
        let (selector, filter) = (Selector::new(selection, &layout, partition_count), &selection.filter);
        if selector.keys.is_some() {
            return Ok(Ok(selector));
        }
        // A search would have a row pass the filter twice.
        let is_volatile = |code| self.host.compiler.compile(code).is_ok_and(|function| function.is_volatile());
        let is_large = before.stored_rows() > self.host.tuning.search_rows
            && !matches!(filter, Some(Expr::Call { code, .. }) if is_volatile(code));
        let is_ready =
            if is_large { searches.is_finished(self.host, (table, before), filter, self.barrier.at) } else { Ok(true) };
        Ok(match self.exchange.vote(is_ready.map(|is_ready| u64::from(!is_ready)), Vec::new()).await?.0 {
            Ok(0) => {
                let keys = is_large.then(|| searches.keys(self.host, table, filter, changes));
                Ok(selector.among(keys.flatten(), &layout, partition_count))
            }
            Ok(_) => {
                searches.renew(table, filter, self.barrier.at);
                Err(SqlState::POSTPONED.error("the statement's rows are being searched for"))
            }
            Err(error) => {
                searches.forget(table, filter);
                Err(error)
            }
        })
    }

    /// Adds an edit's changes to the table's, and their size to `edited_bytes`.
    async fn edit(
        &self,
        edit: &Edit,
        selector: Selector,
        changes: &mut Vec<Sorted>,
        edited_bytes: &mut usize,
    ) -> Result<Result<u64>> {
        let editor = Editor {
            selector,
            earlier_bytes: *edited_bytes,
            host: self.host,
            exchange: self.exchange,
            table: self.catalog.get(edit.table).expect("checked by its sender"),
            id: rows_of(edit.table),
            latest: changes.iter().fold(self.state.trace(rows_of(edit.table)), |trace, rows| trace.with(rows)),
        };
        let outcome = editor.apply(&edit.action).await?.and_then(|outcome| match edit.promised {
            Some(promised) if promised != outcome.0 => Err(SqlState::CONFLICT.error(format!(
                "the statement was to write {promised} rows, but other writes have made that {}; try again",
                outcome.0
            ))),
            _ => Ok(outcome),
        });
        Ok(outcome.map(|(row_count, mut edited)| {
            *edited_bytes += edited.bytes();
            // Parts of like sizes are merged, so that many small edits leave few, and a large part isn't copied for each.
            let limit = self.host.tuning.batch_bytes;
            while let Some(last) = changes.pop_if(|last| last.len() <= 2 * edited.len() && last.bytes() <= limit) {
                edited = Sorted::merge(editor.latest.layout(), &[last, edited]);
            }
            changes.push(edited);
            row_count
        }))
    }

    /// Puts go to their keys' owners, and edits to everyone.
    async fn dispatch(&self, writes: Vec<Write>) -> Result<Dispatched> {
        let (mut frames, mut outcomes, mut edit_places) = (self.exchange.frames(), Vec::new(), Vec::new());
        let (mut puts, mut rows_so_far) = (BTreeMap::<_, Puts>::new(), 0);
        let is_gone = |table| self.catalog.get(table).is_none();
        for write in writes {
            let table = write.table();
            if let Err(conflict) = write.binding().check(self.catalog) {
                outcomes.push(Err(conflict));
                continue;
            } else if ![RelationId::OFFSETS, RelationId::CLOCK].contains(&table) && is_gone(table) {
                outcomes.push(Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped")));
                continue;
            }
            if let Write::Replay(replay) = &write {
                puts.entry(table).or_default().prepare(replay);
            }
            match write {
                Write::Put(put) if table == RelationId::OFFSETS && offsets::tables(put.rows.columns()).any(is_gone) => {
                    outcomes.push(Ok(0));
                }
                Write::Put(put) | Write::Replay(Replay { put, .. }) => {
                    let rows = self.rows_of(put, rows_so_far);
                    rows_so_far += rows.len();
                    outcomes.push(Ok(rows.len() as u64));
                    puts.entry(table).or_default().parts.push(rows);
                }
                Write::Edit(edit) => {
                    let edit = Edit { binding: Default::default(), ..edit };
                    edit_places.push(outcomes.len());
                    outcomes.push(Ok(0));
                    frames.iter_mut().for_each(|frame| frame.edits.push(edit.clone()));
                }
            }
        }
        let (mut complete, mut incomplete) = (Vec::new(), BTreeMap::new());
        for (table, puts) in puts {
            frames.iter_mut().filter(|_| puts.truncates).for_each(|frame| frame.truncated.push(table));
            if puts.unchanged.is_empty() {
                complete.push((table, puts.parts));
            } else {
                // Even an empty share tells its worker of the extra rounds.
                let wanted = puts.wanted();
                for (frame, share) in frames.iter_mut().zip(self.by_owner(table, vec![wanted.clone()]).await?) {
                    frame.wanted.push((table, Changes::concat(share.iter().chain([&wanted.slice(0..0)]))));
                }
                incomplete.insert(table, puts);
            }
        }
        self.deal(complete, &mut frames).await?;
        Ok(Dispatched { frames, incomplete, outcomes, edit_places })
    }

    /// Adds each table's puts to the frames of their owners.
    async fn deal(&self, puts: Vec<(RelationId, Vec<Changes>)>, frames: &mut [Frame]) -> Result<()> {
        let (tables, dealing): (Vec<_>, Vec<_>) =
            puts.into_iter().map(|(table, parts)| (table, self.by_owner(table, parts))).unzip();
        for (table, shares) in tables.into_iter().zip(try_join_all(dealing).await?) {
            for (frame, share) in frames.iter_mut().zip(shares) {
                frame.puts.extend(share.into_iter().filter(|rows| !rows.is_empty()).map(|rows| (table, rows)));
            }
        }
        Ok(())
    }

    /// Each worker's share of some rows of a table, in the order that they came.
    async fn by_owner(&self, table: RelationId, parts: Vec<Changes>) -> Result<Vec<Vec<Changes>>> {
        let (ownership, trace) = (&self.exchange.ownership, self.state.trace(rows_of(table)));
        let owners = (0..ownership.partition_count()).map(|partition| ownership.owner(partition as Partition) as u32);
        shard::scatter(self.host, trace.layout(), parts, owners.collect(), self.exchange.workers).await
    }

    /// One round takes the rows that were wanted to those who `asked`, and another the puts that they complete to their
    /// owners. Returns the frames of the second.
    async fn complete(&self, incomplete: BTreeMap<RelationId, Puts>, asked: &[Frame]) -> Result<Vec<Frame>> {
        let mut answers = self.exchange.frames();
        for (answer, frame) in answers.iter_mut().zip(asked) {
            for (table, wanted) in &frame.wanted {
                let trace = self.state.trace(rows_of(*table));
                let keys = Sorted::new(trace.layout(), wanted, self.exchange.ownership.partition_count());
                let keys = keys.keys(trace.layout());
                answer.puts.push((*table, persevere(|| trace.lookup(&self.host.store, &keys)).await?.changes));
            }
        }
        let mut stored = BTreeMap::<_, Vec<_>>::new();
        for (table, rows) in self.exchange.peers.exchange(answers).await?.into_iter().flat_map(|answer| answer.puts) {
            stored.entry(table).or_default().push(rows);
        }
        let complete = |(table, puts): (RelationId, Puts)| {
            (table, vec![puts.complete(self.state.trace(rows_of(table)).layout(), &stored[&table])])
        };
        let (puts, mut frames) = (incomplete.into_iter().map(complete).collect(), self.exchange.frames());
        self.deal(puts, &mut frames).await?;
        self.exchange.peers.exchange(frames).await
    }

    /// A put's rows as the table stores them, at +1 to write and -1 to delete.
    fn rows_of(&self, put: Put, rows_before: usize) -> Changes {
        let upgraded = self.catalog.get(put.table).map(|table| table.upgrade(put.rows.clone()));
        let mut rows = Changes::of(&upgraded.unwrap_or(put.rows), 1);
        if !put.deletes.is_empty() {
            rows.weights = put.deletes.iter().map(|&delete| if delete { -1 } else { 1 }).collect();
        }
        if self.state.trace(rows_of(put.table)).layout().types().len() > rows.columns.len() {
            rows.columns.push(self.hidden_keys(rows_before, rows.len()));
        }
        rows
    }

    /// Keys that no committed row has: the epoch, the worker, and a count.
    fn hidden_keys(&self, rows_before: usize, count: usize) -> ArrayRef {
        let first = i128::from(self.barrier.epoch.0) << 64 | (self.exchange.me as i128) << 40 | rows_before as i128;
        Arc::new(Decimal128Array::from_iter_values(first..first + count as i128).with_data_type(HIDDEN_KEY))
    }
}

fn too_many_rows(host: &Host) -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!(
        "one statement can change at most {} MiB of rows on a worker with this --memory, counting the old and the new; \
         split it by a condition",
        host.tuning.edit_bytes >> 20
    ))
}
