//! From writes, whose order matters, to changes, which add.
//!
//! An epoch's writes have one order that all workers know: the puts, then those with [`generated`] keys, then the DML statements and
//! [transactions](transaction), each by the worker that admitted them and then as it did; but DML statements that have been postponed are [fitted in](rest::in_turn) by how
//! long they have waited. A key's owner applies them in that order, looking up the rows that they replace.
//!
//! No size of a write, or of what it replaces, takes a worker past its memory. Puts are sent in passes ([`outbox`]), old rows
//! are read in slices, and changes that are too large are stored as they come ([`spill`]). A DML statement is refused instead.

pub mod offsets;

mod dml;
mod generated;
mod layers;
mod outbox;
mod put;
mod reads;
mod replay;
mod reservations;
mod rest;
mod search;
mod spill;
mod staging;
mod transaction;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::future::try_join_all;
use seamline_core::catalog::Definition;
use seamline_core::write::{Action, BulkWrite, Dml, Put, Replay, Transaction, Write, may_not_replace};
use seamline_core::{Barrier, Catalog, Changes, Epoch, Error, Partition, RelationId, Result, SqlState, batches};
use seamline_store::{Sorted, State, Trace, retry};
use tokio::time::Instant;

use self::dml::{BytesTaken, DmlExecutor};
use self::outbox::{Outbox, Pass};
pub(crate) use self::reservations::Reservations;
pub(crate) use self::rest::Rest;
use self::rest::Turn;
use self::search::Found;
pub(crate) use self::search::Searches;
pub(crate) use self::spill::ByTable;
use self::spill::{Changed, Spill};
pub(crate) use self::staging::Stages;
use self::staging::Staging;
use crate::exchange::{Delivery, Exchange, Share};
use crate::graph::rows_of;
use crate::host::quota::Demand;
use crate::host::run_on;
use crate::selection::Selector;
use crate::{Frame, Host, shard};

/// The memory for reading old rows is shared out by the number of keys, but into no more parts than this.
const MAX_SHARES: usize = 64;

/// One worker's part in applying one epoch's writes.
pub(crate) struct Writer<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub catalog: &'a Catalog,
    /// The tables as they were before this epoch.
    pub state: &'a State,
    pub stages: &'a Stages,
    pub reservations: &'a Reservations,
    /// The commit that this generation began with.
    pub start: Epoch,
    /// The views that lack changes of earlier epochs, as they are unfinished or trail.
    pub behind: BTreeSet<RelationId>,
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
    /// Those of all workers' puts, and one for each DML statement.
    pub demands: Vec<Demand>,
    /// The time until all puts had become changes.
    pub puts_took: Duration,
    /// The tables whose `changes` are still to be [diverted](Stages::divert).
    pub staging: Staging,
    /// What all workers' backfills have delivered to this one.
    pub deliveries: Vec<Delivery>,
}

/// One worker's writes, on their way out.
struct Dispatched<'a> {
    /// With its DML statements, truncations and demands.
    frames: Vec<Frame>,
    outbox: Outbox<'a>,
    /// The puts with generated keys, each with its place in `outcomes`.
    deferred: Vec<(usize, Put)>,
    /// Those of the DML statements, at `dml_places`, are yet to come, and so are those of the `transactions`.
    outcomes: Vec<Result<u64>>,
    dml_places: Vec<usize>,
    /// For each transaction that needs a vote, its place in `outcomes`. Its puts wait for the vote.
    transactions: Vec<(usize, Transaction)>,
}

/// A write that all workers vote on.
enum Voted {
    Dml(Dml),
    Transaction(Share),
}

impl Voted {
    fn postponements(&self) -> u32 {
        let (Self::Dml(Dml { postponements, .. }) | Self::Transaction(Share { postponements, .. })) = self;
        *postponements
    }
}

/// What an epoch's puts have done so far to this worker's partitions.
struct Resolved {
    /// The tables that are emptied before any put.
    truncated: Vec<RelationId>,
    changes: ByTable,
    spill: Spill,
}

impl<'a> Writer<'a> {
    /// Every epoch has the first round of its writes, so that also carries the `outgoing` deliveries for each worker.
    pub async fn apply(
        &self,
        writes: Vec<Write>,
        outgoing: Vec<Vec<Delivery>>,
        searches: &mut Searches,
        rest: &mut Rest,
    ) -> Result<Written> {
        let began = Instant::now();
        let only_adding = Vec::from_iter((0..writes.len()).filter(|&place| writes[place].binding().only_adds()));
        let Dispatched { mut frames, mut outbox, deferred, mut outcomes, dml_places, mut transactions } =
            self.dispatch(writes);
        self.propose(&deferred, &mut frames).await?;
        let waiting = self.offer(&mut outbox, &mut frames).await?;
        frames.iter_mut().zip(outgoing).for_each(|(frame, deliveries)| frame.deliveries = deliveries);
        let mut frames = self.exchange.peers.exchange(frames).await?;
        let deliveries = Vec::from_iter(frames.iter_mut().flat_map(|frame| take(&mut frame.deliveries)));
        let (mut truncated, mut proposed, mut dmls) = (Vec::new(), Vec::new(), Vec::new());
        let mut demands = Vec::from_iter(frames.iter_mut().flat_map(|frame| take(&mut frame.demands)));
        let staging = Staging::from_iter(frames.iter_mut().flat_map(|frame| take(&mut frame.staging)));
        for (sender, frame) in frames.iter_mut().enumerate() {
            truncated.append(&mut frame.truncated);
            proposed.append(&mut frame.proposed);
            let own_dmls = frame.dmls.drain(..).map(Voted::Dml).enumerate();
            let shares = frame.transactions.drain(..).map(Voted::Transaction).enumerate();
            dmls.extend(own_dmls.chain(shares).map(|(index, voted)| (sender, index, voted)));
        }

        let mut resolved = Resolved { truncated, changes: ByTable::new(), spill: Spill::new(self.host, self.state) };
        self.take_turns(frames, &mut outbox, waiting, &mut resolved).await?;
        if !proposed.is_empty() {
            let refused = self.refused(proposed, &resolved).await?;
            for (place, put) in deferred {
                if refused.contains(&generated::ticket(self.exchange.me, place)) {
                    outcomes[place] = Err(generated::taken());
                } else {
                    outbox.push(put.into());
                }
            }
            self.send_rest(&mut outbox, &mut resolved).await?;
        }
        let restarted = self.truncate(&staging, &mut resolved).await?;
        self.forget_offsets_of_dropped(&mut resolved.changes).await?;
        searches.forget_bulk(&resolved.changes);

        let (dmls_began, count, mut dml_changed_bytes, mut is_overdue) = (Instant::now(), dmls.len(), 0, false);
        for (sender, index, voted) in rest::in_turn(dmls, |(.., voted)| voted.postponements()) {
            let (turn, is_own) = (rest.turn(count, is_overdue), sender == self.exchange.me);
            match voted {
                Voted::Dml(dml) => {
                    let changes = resolved.changes.entry(dml.table).or_default();
                    let taken = BytesTaken { by_others: dml_changed_bytes, own: 0 };
                    let outcome = self.dml(&dml, turn, changes, searches, taken).await?.map(|(rows, edited)| {
                        dml_changed_bytes += edited.bytes();
                        self.keep(dml.table, edited, changes);
                        demands.push(Demand { table: dml.table, rows, largest: rows });
                        rows
                    });
                    self.reservations.conclude(dml.ticket, &outcome);
                    if is_own {
                        outcomes[dml_places[index]] = outcome;
                    }
                }
                Voted::Transaction(share) => {
                    let verdict = self.transact(&share, turn, &mut resolved, searches, &mut dml_changed_bytes).await?;
                    self.reservations.conclude(share.ticket, &verdict);
                    if verdict.as_ref().is_err_and(|error| error.state == SqlState::CONFLICT) {
                        self.reservations.reserve(&share, self.state, self.catalog)?;
                    } else if let Ok(counts) = &verdict {
                        let mut all = share.row_counts.clone();
                        let statements = share.bulk.iter().filter(|write| matches!(write, BulkWrite::Dml(_)));
                        statements.zip(counts).for_each(|(dml, rows)| *all.entry(dml.table()).or_default() += rows);
                        demands.extend(all.into_iter().map(|(table, rows)| Demand { table, rows, largest: rows }));
                    }
                    if verdict.is_ok() && share.has_puts {
                        let puts = if is_own { take(&mut transactions[index].1.puts) } else { Vec::new() };
                        puts.into_iter().for_each(|put| outbox.push(put.into()));
                        self.send_rest(&mut outbox, &mut resolved).await?;
                        searches.forget_bulk(&resolved.changes);
                    }
                    if is_own {
                        let (place, Transaction { bulk_counts, .. }) = &transactions[index];
                        outcomes[*place] =
                            verdict.map(|counts| *bulk_counts.lock().expect("never poisoned") = counts).map(|()| 0);
                    }
                }
            }
            is_overdue = dmls_began.elapsed() > self.host.tuning.timeout;
        }
        for place in only_adding {
            if outcomes[place] == Err(generated::taken()) {
                outcomes[place] = Err(may_not_replace());
            }
        }
        self.reservations.end_epoch(self.barrier.commit);
        rest.end_epoch(self.barrier.commit, is_overdue);
        let changes = resolved.changes;
        searches.follow(self.host, self.barrier, &changes);
        // No view works on staged rows, so their time says nothing of what the table can take.
        demands.retain(|demand| self.catalog.get(demand.table).is_some() && !staging.contains_key(&demand.table));
        Ok(Written { changes, outcomes, restarted, demands, staging, deliveries, puts_took: dmls_began - began })
    }

    /// Applies the puts that have entered any worker's outbox since the epoch's first ones.
    async fn send_rest(&self, outbox: &mut Outbox<'_>, resolved: &mut Resolved) -> Result<()> {
        let mut frames = self.exchange.frames();
        let waiting = self.offer(outbox, &mut frames).await?;
        self.take_turns(self.exchange.peers.exchange(frames).await?, outbox, waiting, resolved).await
    }

    /// Applies all workers' puts, given the `first` frame of each. One that has more sends the rest, a pass in each round,
    /// before the next one's count. So the order of the puts doesn't depend on how they were cut.
    async fn take_turns(
        &self,
        first: Vec<Frame>,
        outbox: &mut Outbox<'_>,
        mut waiting: Option<Pass>,
        resolved: &mut Resolved,
    ) -> Result<()> {
        let mut puts = Vec::new();
        for (sender, mut frame) in first.into_iter().enumerate() {
            puts.append(&mut frame.puts);
            while frame.has_more {
                self.resolve(take(&mut puts), resolved).await?;
                let (mut answers, mut frames) = (Vec::new(), self.exchange.frames());
                if !frame.wanted.is_empty() {
                    let mut own = self.exchange.frames();
                    own[sender].found = self.find(&frame.wanted, resolved).await?;
                    answers = self.exchange.peers.exchange(own).await?;
                }
                if sender == self.exchange.me {
                    waiting = match waiting {
                        Some(pass) => self.complete(pass, answers, outbox, &mut frames).await?,
                        None => self.offer(outbox, &mut frames).await?,
                    };
                }
                frame = self.exchange.peers.exchange(frames).await?.swap_remove(sender);
                puts.append(&mut frame.puts);
            }
        }
        self.resolve(puts, resolved).await
    }

    /// Adds the keys of the `deferred` puts to their owners' frames. Even an empty share tells its worker of the rounds.
    async fn propose(&self, deferred: &[(usize, Put)], frames: &mut [Frame]) -> Result<()> {
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for (place, put) in deferred {
            let (trace, ticket) = (self.state.trace(rows_of(put.table)), generated::ticket(self.exchange.me, *place));
            tables.entry(put.table).or_default().push(generated::proposal(put, trace.layout(), ticket));
        }
        for (table, keys) in tables {
            let none = keys[0].slice(0..0);
            for (frame, share) in frames.iter_mut().zip(self.by_owner(table, keys).await?) {
                frame.proposed.push((table, Changes::concat(share.iter().chain([&none]))));
            }
        }
        Ok(())
    }

    /// The tickets of the puts that any worker refuses, given the keys that have been `proposed` to this one.
    async fn refused(&self, proposed: Vec<(RelationId, Changes)>, resolved: &Resolved) -> Result<BTreeSet<i64>> {
        let (mut tables, mut own) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        proposed.into_iter().for_each(|(table, keys)| tables.entry(table).or_default().push(keys));
        let (partition_count, read_bytes) = (self.exchange.ownership.partition_count(), self.host.tuning.put_bytes);
        for (table, keys) in tables {
            let (latest, keys) = (self.latest(table, resolved), Changes::concat(&{ keys }));
            own.extend(generated::refused(&self.host.store, &latest, &keys, partition_count, read_bytes).await?);
        }
        let mut frames = self.exchange.frames();
        frames.iter_mut().for_each(|frame| frame.refused.clone_from(&own));
        Ok(self.exchange.peers.exchange(frames).await?.into_iter().flat_map(|frame| frame.refused).collect())
    }

    /// This worker's rows of a table, after the puts so far.
    fn latest(&self, table: RelationId, resolved: &Resolved) -> Trace {
        let before = self.stages.applied_to(self.state, table);
        let before = if resolved.truncated.contains(&table) { before.blank() } else { before };
        resolved.changes.get(&table).map(|changed| changed.applied_to(&before)).unwrap_or(before)
    }

    /// Adds what some puts to this worker's partitions change, given the rows that they replace.
    async fn resolve(&self, puts: Vec<(RelationId, Changes)>, resolved: &mut Resolved) -> Result<()> {
        let (all_rows, mut tables) = (puts.iter().map(|(_, rows)| rows.len()).sum(), BTreeMap::<_, Vec<_>>::new());
        puts.into_iter().for_each(|(table, rows)| tables.entry(table).or_default().push(rows));
        let (ids, so_far) = (Vec::from_iter(tables.keys().copied()), &*resolved);
        let resolving = tables.into_iter().map(|(table, parts)| self.resolve_table(table, parts, all_rows, so_far));
        for (table, changed) in ids.into_iter().zip(try_join_all(Vec::from_iter(resolving)).await?) {
            resolved.changes.entry(table).or_default().extend(changed);
        }
        resolved.spill.make_room(self.host, self.state, &mut resolved.changes).await
    }

    /// The same for one table, in [shards](shard). All tables have got `all_rows`.
    async fn resolve_table(
        &self,
        table: RelationId,
        parts: Vec<Changes>,
        all_rows: usize,
        so_far: &Resolved,
    ) -> Result<Changed> {
        let (ownership, before) = (&self.exchange.ownership, self.state.trace(rows_of(table)));
        let (partition_count, layout) = (ownership.partition_count(), before.layout());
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
        // Hidden keys are new, and replace nothing.
        let latest = (is_bag || !is_keyless).then(|| self.latest(table, so_far));
        let tasks = shards.into_iter().filter(|parts| !parts.is_empty()).map(|parts| {
            let (host, layout, latest, spill) =
                (self.host.clone(), layout.clone(), latest.clone(), so_far.spill.clone());
            run_on(&self.host.foreground, async move {
                let (rows, mut changed) = (Changes::concat(&{ parts }), Changed::default());
                let changes = match latest {
                    None => Sorted::new(&layout, &{ rows }, partition_count),
                    Some(table) if is_bag => retry(|| put::add(&host, &table, &rows, partition_count)).await?,
                    Some(table) => {
                        // All shards of all tables read at once.
                        let read_bytes = host.tuning.put_bytes / all_rows.div_ceil(rows.len()).min(MAX_SHARES);
                        return put::resolve(&host, &table, rows, partition_count, read_bytes, &spill).await;
                    }
                };
                spill.add(&layout, &mut changed, changes).await.map(|()| changed)
            })
        });
        let mut changed = Changed::default();
        try_join_all(Vec::from_iter(tasks)).await?.into_iter().for_each(|shard| changed.extend(shard));
        // Hundreds of flows may read them, and each has a fixed cost for every part.
        let groups =
            Vec::from_iter(batches::cut(changed.held.iter().map(Sorted::bytes), 4 * self.host.tuning.batch_bytes));
        let mut parts = take(&mut changed.held).into_iter();
        let joins = groups.into_iter().map(|group| {
            let (layout, parts) = (layout.clone(), Vec::from_iter(parts.by_ref().take(group.len())));
            run_on(&self.host.foreground, async move { Ok(Sorted::merge(&layout, &parts)) })
        });
        changed.held = try_join_all(Vec::from_iter(joins)).await?;
        Ok(changed)
    }

    /// Takes away the tables' old rows. Returns those that are left to be [restarted](Written::restarted) instead.
    async fn truncate(&self, staging: &Staging, resolved: &mut Resolved) -> Result<Vec<RelationId>> {
        let mut restarted = Vec::new();
        for &table in &resolved.truncated {
            let (changed, rows) = (resolved.changes.entry(table).or_default(), self.state.trace(rows_of(table)));
            if staging.contains_key(&table) {
                changed.truncates = true;
            } else if self.catalog.get(table).is_some_and(|table| table.is_in_first_copy()) {
                restarted.push(table);
            } else {
                match replay::undo(self.host, &rows).await? {
                    Some(undone) => changed.held.push(undone),
                    None => changed.truncates = true,
                }
            }
        }
        Ok(restarted)
    }

    async fn forget_offsets_of_dropped(&self, changes: &mut ByTable) -> Result<()> {
        if self.barrier.definitions.iter().any(|definition| matches!(definition, Definition::Drop(_))) {
            for built_in in RelationId::OF_PRODUCERS {
                let offsets = self.state.trace(rows_of(built_in));
                match retry(|| offsets::of_dropped(&self.host.store, &offsets, self.catalog)).await {
                    // A drop must get through damage.
                    Err(error) if error.is_damage() => {}
                    removal => changes.entry(built_in).or_default().held.push(removal?),
                }
            }
        }
        Ok(())
    }

    /// What finds a DML statement's rows here without a long scan, once all workers have one. The inner result is the
    /// statement's.
    async fn selectors(
        &self,
        dml: &Dml,
        turn: Turn,
        changes: &Changed,
        searches: &mut Searches,
    ) -> Result<Result<Vec<Selector>>> {
        // A search takes all of a delta's layers, as it may serve statements on any number of them.
        let (table, before) =
            (dml.table, self.state.trace(rows_of(dml.table)).plus(&changes.spilled).plus(&changes.layers.traces));
        let base =
            changes.layers.tables.first().map(|&base| (base, self.state.trace(rows_of(base)).layout().key_columns()));
        let (layout, partition_count) = (before.layout().clone(), self.exchange.ownership.partition_count());
        if let Action::DeleteAmong { keys, selection } = &dml.action {
            let selector = Selector::new(selection, &layout, partition_count);
            return Ok(Ok(vec![selector.among(Some(Changes::of(keys, 1)), &layout, partition_count)]));
        }
        let (Action::Delete(selection) | Action::Update(selection, _)) = &dml.action else {
            return Ok(Ok(Vec::new()));
        };
        let (selector, filter) = (Selector::new(selection, &layout, partition_count), &selection.filter);
        if selector.keys.is_some() {
            return Ok(Ok(vec![selector]));
        }
        // A prepared write spills the same changes at each attempt, and no search can follow those.
        let can_search = self.barrier.prepared.is_none() || changes.spilled.is_empty();
        let is_large = can_search && before.stored_rows() > self.host.tuning.search_rows;
        let is_found = if is_large {
            searches.is_finished(self.host, (table, before), base, filter, self.barrier.at)
        } else {
            Ok(true)
        };
        let must_wait = is_found.map(|is_found| u64::from(!is_found || turn == Turn::Postponed));
        Ok(match self.exchange.vote(must_wait, Vec::new()).await?.0 {
            Ok(0) => match is_large
                .then(|| searches.found(self.host, table, filter, &changes.held, partition_count))
                .flatten()
            {
                Some(Found { passed, untested }) => Ok(vec![
                    Selector::default().among(Some(passed), &layout, partition_count),
                    selector.among(Some(untested), &layout, partition_count),
                ]),
                None => Ok(vec![selector]),
            },
            Ok(_) => Err(SqlState::POSTPONED.error("the statement's rows are being searched for")),
            Err(error) => {
                searches.forget(table, filter);
                Err(error)
            }
        })
    }

    /// Has all workers evaluate a DML statement. The inner result is the statement's: the rows that it writes in all, and its changes here.
    async fn dml(
        &self,
        dml: &Dml,
        turn: Turn,
        changes: &Changed,
        searches: &mut Searches,
        taken: BytesTaken,
    ) -> Result<Result<(u64, Sorted)>> {
        let executor = |selectors| DmlExecutor {
            turn,
            selectors,
            taken,
            dml,
            reservations: self.reservations,
            host: self.host,
            exchange: self.exchange,
            table: self.catalog.get(dml.table).expect("checked by its sender"),
            id: rows_of(dml.table),
            latest: changes.applied_to(&self.state.trace(rows_of(dml.table))),
        };
        let outcome = match self.selectors(dml, turn, changes, searches).await? {
            Ok(selectors) => executor(selectors).apply().await?,
            Err(error) => Err(error),
        };
        if let Action::Delete(selection) | Action::Update(selection, _) = &dml.action {
            searches.conclude(dml.table, &selection.filter, &outcome, self.barrier.at);
        }
        Ok(outcome.and_then(|outcome| match dml.promised {
            Some(promised) if promised != outcome.0 => Err(SqlState::CONFLICT.error(format!(
                "the statement was to write {promised} rows, but other writes have made that {}; try again",
                outcome.0
            ))),
            _ => Ok(outcome),
        }))
    }

    /// Adds to a table's `changes`. Parts of like sizes are merged, so that many small DML statements leave few, and a large part isn't
    /// copied for each.
    fn keep(&self, table: RelationId, mut edited: Sorted, changes: &mut Changed) {
        let (trace, limit) = (self.state.trace(rows_of(table)), self.host.tuning.batch_bytes);
        while let Some(last) = changes.held.pop_if(|last| last.len() <= 2 * edited.len() && last.bytes() <= limit) {
            edited = Sorted::merge(trace.layout(), &[last, edited]);
        }
        changes.held.push(edited);
    }

    /// Puts go to their keys' owners, and DML statements and transactions to everyone.
    fn dispatch(&self, writes: Vec<Write>) -> Dispatched<'a> {
        let (mut frames, mut outcomes, mut dml_places) = (self.exchange.frames(), Vec::new(), Vec::new());
        // Keys that no committed row has: the epoch, the worker, and a count.
        let first_key = i128::from(self.barrier.epoch.0) << 64 | (self.exchange.me as i128) << 40;
        let mut outbox = Outbox::new(self.catalog, self.state, first_key, self.host.tuning.put_bytes);
        let (mut deferred, is_gone) = (Vec::new(), |table| self.catalog.get(table).is_none());
        let mut demands = BTreeMap::new();
        let mut staging = Staging::new();
        let mut transactions = Vec::new();
        let mut demand = |&Put { table, ref rows, .. }: &Put| {
            let (demand, rows) =
                (demands.entry(table).or_insert(Demand { table, rows: 0, largest: 0 }), rows.num_rows() as u64);
            (demand.rows, demand.largest) = (demand.rows + rows, demand.largest.max(rows));
        };
        for write in writes {
            let tables = write.tables();
            if let Err(error) =
                write.binding().check(self.catalog).and_then(|()| self.reservations.check_tables(&write))
            {
                outcomes.push(Err(error));
                continue;
            } else if tables
                .iter()
                .any(|&it| ![RelationId::OFFSETS, RelationId::DIGESTS, RelationId::CLOCK].contains(&it) && is_gone(it))
            {
                outcomes.push(Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped")));
                continue;
            } else if tables.iter().any(|&it| self.stages.has(it)) && !matches!(write, Write::Replay(_)) {
                outcomes.push(Err(SqlState::CONFLICT.error("the table's source is in a transaction; try again")));
                continue;
            }
            if let Write::Put(put) | Write::Replay(Replay { put, .. }) = &write {
                demand(put);
            }
            match write {
                Write::Put(put)
                    if RelationId::OF_PRODUCERS.contains(&put.table)
                        && offsets::are_orphans(put.rows.columns(), self.catalog).any(|it| it) =>
                {
                    outcomes.push(Ok(0));
                }
                Write::Put(put) if !put.generated.is_empty() => {
                    outcomes.push(Ok(put.rows.num_rows() as u64));
                    deferred.push((outcomes.len() - 1, put));
                }
                Write::Put(put) => {
                    outcomes.push(Ok(put.rows.num_rows() as u64));
                    outbox.push(put.into());
                }
                Write::Replay(replay) => {
                    let table = replay.put.table;
                    outcomes.push(Ok(replay.put.rows.num_rows() as u64));
                    if replay.truncates && !frames[0].truncated.contains(&table) {
                        frames.iter_mut().for_each(|frame| frame.truncated.push(table));
                    }
                    if replay.is_staged || self.stages.has(table) || staging.contains_key(&table) {
                        staging.insert(table, replay.is_staged);
                    }
                    outbox.push(replay);
                }
                Write::Dml(dml) => {
                    let dml = Dml { binding: Default::default(), ..dml };
                    dml_places.push(outcomes.len());
                    outcomes.push(Ok(0));
                    frames.iter_mut().for_each(|frame| frame.dmls.push(dml.clone()));
                }
                // Nothing can refuse it any more.
                Write::Transaction(Transaction { reads, bulk, steps, puts, .. })
                    if reads.is_empty()
                        && bulk.is_empty()
                        && steps.is_empty()
                        && puts.iter().all(|put| put.generated.is_empty()) =>
                {
                    outcomes.push(Ok(0));
                    puts.iter().for_each(&mut demand);
                    puts.into_iter().for_each(|put| outbox.push(put.into()));
                }
                Write::Transaction(transaction) => {
                    let shares = transaction::shares(&transaction, self.state, self.exchange);
                    frames.iter_mut().zip(shares).for_each(|(frame, share)| frame.transactions.push(share));
                    transactions.push((outcomes.len(), Transaction { steps: BTreeMap::new(), ..transaction }));
                    outcomes.push(Ok(0));
                }
            }
        }
        frames.iter_mut().for_each(|frame| frame.demands.extend(demands.values()));
        frames.iter_mut().for_each(|frame| frame.staging.extend(staging.clone()));
        Dispatched { frames, outbox, deferred, outcomes, dml_places, transactions }
    }

    /// Adds the next pass to the frames. If it lacks stored values, it asks for those instead, and returns the pass.
    async fn offer(&self, outbox: &mut Outbox<'_>, frames: &mut [Frame]) -> Result<Option<Pass>> {
        let pass = outbox.pass();
        if pass.tables.values().all(|puts| puts.unchanged.is_empty()) {
            return self.send(pass, outbox, frames).await.map(|()| None);
        }
        for (&table, puts) in pass.tables.iter().filter(|(_, puts)| !puts.unchanged.is_empty()) {
            // Even an empty share tells its worker of the round of answers.
            let wanted = puts.wanted();
            for (frame, share) in frames.iter_mut().zip(self.by_owner(table, vec![wanted.clone()]).await?) {
                frame.wanted.push((table, Changes::concat(share.iter().chain([&wanted.slice(0..0)]))));
                frame.has_more = true;
            }
        }
        Ok(Some(pass))
    }

    /// The rows of the keys that are `wanted`, unless they take more than this worker's share of a pass.
    async fn find(
        &self,
        wanted: &[(RelationId, Changes)],
        resolved: &Resolved,
    ) -> Result<Option<Vec<(RelationId, Changes)>>> {
        let (max_bytes, mut found) = (self.host.tuning.put_bytes / self.exchange.workers / wanted.len(), Vec::new());
        for (table, wanted) in wanted {
            let trace = self.latest(*table, resolved);
            let keys = Sorted::new(trace.layout(), wanted, self.exchange.ownership.partition_count());
            let keys = keys.keys(trace.layout());
            let located = retry(|| trace.locate_within(&self.host.store, &keys, max_bytes)).await?;
            let Some(located) = located.filter(|it| keys.len() <= 1 || it.bytes() <= max_bytes) else {
                return Ok(None);
            };
            found.push((*table, retry(|| located.all(None)).await?.changes));
        }
        Ok(Some(found))
    }

    /// Adds a pass to the frames, with the stored values that the `answers` have; or else offers a smaller one.
    async fn complete(
        &self,
        mut pass: Pass,
        answers: Vec<Frame>,
        outbox: &mut Outbox<'_>,
        frames: &mut [Frame],
    ) -> Result<Option<Pass>> {
        let Some(answers) = answers.into_iter().map(|answer| answer.found).collect::<Option<Vec<_>>>() else {
            outbox.shrink(&{ pass });
            return self.offer(outbox, frames).await;
        };
        let mut stored = BTreeMap::<_, Vec<_>>::new();
        answers.into_iter().flatten().for_each(|(table, rows)| stored.entry(table).or_default().push(rows));
        for (table, stored) in stored {
            let puts = pass.tables.get_mut(&table).expect("a table that was asked for");
            puts.parts = vec![puts.complete(self.state.trace(rows_of(table)).layout(), &stored)];
        }
        self.send(pass, outbox, frames).await.map(|()| None)
    }

    /// Adds each table's puts to the frames of their owners.
    async fn send(&self, pass: Pass, outbox: &mut Outbox<'_>, frames: &mut [Frame]) -> Result<()> {
        outbox.advance(&pass);
        frames.iter_mut().for_each(|frame| frame.has_more = !outbox.is_empty());
        let (tables, dealing): (Vec<_>, Vec<_>) =
            pass.tables.into_iter().map(|(table, puts)| (table, self.by_owner(table, puts.parts))).unzip();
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
}

fn too_many_rows(host: &Host) -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!(
        "one statement or transaction can change at most {} MiB of rows on a worker with this --memory, counting the old and the new; \
         split it by a condition",
        host.tuning.dml_bytes >> 20
    ))
}
