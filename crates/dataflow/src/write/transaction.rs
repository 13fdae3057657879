//! One worker's part in a [`Transaction`]: its share of the steps, and what they change.
//!
//! The worker that admitted a transaction sends every worker a [`Share`]. Each runs its steps on a copy of their rows, and votes.
//! Only if no vote is an error are the changes kept, and the transaction's puts sent like any others.

use std::collections::BTreeMap;

use seamline_core::memory::metered;
use seamline_core::write::{Action, BulkWrite, Operation, RowMap, Seen, Step, Transaction};
use seamline_core::{Changes, Error, RelationId, Result};
use seamline_store::{Key, Sorted, State, Trace, retry};

use super::dml::{BytesTaken, make_room};
use super::rest::Turn;
use super::search::Searches;
use super::{Resolved, Writer, generated};
use crate::Host;
use crate::exchange::{Exchange, Share};
use crate::graph::rows_of;
use crate::host::pages;
use crate::selection::Selector;

/// Each worker's share of a transaction.
pub(super) fn shares(transaction: &Transaction, state: &State, exchange: &Exchange) -> Vec<Share> {
    let Transaction { reads, bulk, puts, postponements, .. } = transaction;
    let blank = Share {
        reads: reads.clone(),
        has_puts: !puts.is_empty(),
        postponements: *postponements,
        ticket: transaction.ticket,
        reserve_for: transaction.reserve_for,
        steps: transaction.steps.keys().map(|&table| (table, Vec::new())).collect(),
        ..Share::default()
    };
    let mut shares = vec![blank; exchange.workers];
    let by_owner = |table: RelationId, rows: &Changes| {
        let partitions = state.trace(rows_of(table)).layout().partitions(rows, exchange.ownership.partition_count());
        let mut owned = BTreeMap::<_, Vec<u32>>::new();
        (0..).zip(partitions).for_each(|(row, it)| owned.entry(exchange.ownership.owner(it)).or_default().push(row));
        Vec::from_iter(owned.into_iter().map(|(owner, own)| (owner, rows.take(&own.into()))))
    };
    let steps_by_owner = |table: RelationId, steps: &[Step]| {
        let mut all = vec![Vec::new(); exchange.workers];
        for Step { rows, operation } in steps {
            for (owner, rows) in by_owner(table, rows) {
                all[owner].push(Step { rows, operation: operation.clone() });
            }
        }
        all
    };
    for write in bulk {
        if let &BulkWrite::Withdrawal(table, ref steps) = write {
            for (share, own) in shares.iter_mut().zip(steps_by_owner(table, steps)) {
                share.bulk.push(BulkWrite::Withdrawal(table, own));
            }
        } else {
            shares.iter_mut().for_each(|share| share.bulk.push(write.clone()));
        }
    }
    let mut row_counts = BTreeMap::<_, u64>::new();
    for (&table, steps) in &transaction.steps {
        let writes = steps.iter().filter(|step| !matches!(step.operation, Operation::Expect));
        row_counts.insert(table, writes.map(|step| step.rows.len() as u64).sum());
        for (share, own) in shares.iter_mut().zip(steps_by_owner(table, steps)) {
            share.steps.insert(table, own);
        }
    }
    for put in puts {
        *row_counts.entry(put.table).or_default() += put.rows.num_rows() as u64;
        if !put.generated.is_empty() {
            let keys = generated::proposal(put, state.trace(rows_of(put.table)).layout(), 1);
            by_owner(put.table, &keys)
                .into_iter()
                .for_each(|(owner, it)| _ = shares[owner].proposed.insert(put.table, it));
        }
    }
    shares.iter_mut().for_each(|share| share.row_counts.clone_from(&row_counts));
    shares
}

impl Writer<'_> {
    /// Has all workers vote on a transaction. If it passes, keeps its changes, and adds their size to `dml_changed_bytes`.
    /// The inner result has the count of each bulk statement.
    pub(super) async fn transact(
        &self,
        share: &Share,
        turn: Turn,
        resolved: &mut Resolved,
        searches: &mut Searches,
        dml_changed_bytes: &mut usize,
    ) -> Result<Result<Vec<u64>>> {
        let mut tried = self.check_reads(&share.reads, turn, resolved, searches).await?;
        if let Err(error) = tried {
            return Ok(Err(error));
        }
        let mut counts = Vec::new();
        // Each bulk statement adds one part to its table's changes, which the rest of the transaction reads.
        let (mut parts, mut taken) = (Vec::new(), BytesTaken { by_others: *dml_changed_bytes, own: 0 });
        for write in &share.bulk {
            if let BulkWrite::Layer(layer) = write {
                self.expect_layer(layer, resolved);
            }
        }
        let (mut may_have_new_keys, mut withdrawn_bytes) = (false, 0);
        for write in &share.bulk {
            tried = match write {
                BulkWrite::Layer(layer) => {
                    self.add_layer(layer, resolved, (!may_have_new_keys).then_some(searches)).await?
                }
                &BulkWrite::Withdrawal(table, ref steps) => {
                    // It has the room that the old rows of its keys would have taken as those of puts.
                    let taken = BytesTaken { own: withdrawn_bytes, ..taken };
                    let own =
                        Share { steps: [(table, steps.clone())].into(), ticket: share.ticket, ..Share::default() };
                    self.run_steps(&own, turn, resolved, taken).await?.map(|changes| {
                        for edited in changes.into_values() {
                            withdrawn_bytes += edited.bytes();
                            resolved.changes.entry(table).or_default().held.push(edited);
                            parts.push(table);
                        }
                    })
                }
                BulkWrite::Dml(dml) => {
                    may_have_new_keys |= !matches!(dml.action, Action::Delete(_));
                    let changes = resolved.changes.entry(dml.table).or_default();
                    self.dml(dml, turn, changes, searches, taken).await?.map(|(rows, edited)| {
                        counts.push(rows);
                        taken.own += edited.bytes();
                        changes.held.push(edited);
                        parts.push(dml.table);
                    })
                }
            };
            if tried.is_err() {
                break;
            }
        }
        if tried.is_ok() {
            tried = self.run_steps(share, turn, resolved, taken).await?.map(|changes| {
                *dml_changed_bytes += taken.own + withdrawn_bytes + changes.values().map(Sorted::bytes).sum::<usize>();
                for (table, edited) in changes {
                    self.keep(table, edited, resolved.changes.entry(table).or_default());
                }
            });
        }
        if tried.is_ok() {
            return Ok(Ok(counts));
        }
        if self.barrier.prepared.is_some() {
            // It is its epoch's only write, and its layers may have had any of its changes spilled.
            resolved.changes.clear();
        } else {
            parts.into_iter().for_each(|table| drop(resolved.changes.entry(table).or_default().held.pop()));
        }
        // A postponed transaction needs its finished searches again, however long the others take.
        for Seen { read, .. } in &share.reads {
            searches.conclude(read.relation, &read.selection.filter, &tried, self.barrier.at);
        }
        for write in &share.bulk {
            if let BulkWrite::Dml(dml) = write
                && let Action::Delete(selection) | Action::Update(selection, _) = &dml.action
            {
                searches.conclude(dml.table, &selection.filter, &tried, self.barrier.at);
            } else if let BulkWrite::Layer(layer) = write {
                searches.keep_overlap(layer.table, self.barrier.at);
            }
        }
        Ok(tried.map(|()| counts))
    }

    /// Has all workers vote on a transaction's steps. The inner result has their changes here.
    async fn run_steps(
        &self,
        share: &Share,
        turn: Turn,
        resolved: &Resolved,
        taken: BytesTaken,
    ) -> Result<Result<BTreeMap<RelationId, Sorted>>> {
        let partition_count = self.exchange.ownership.partition_count();
        let latest = |table| self.latest(table, resolved);
        let run = || turn.run(changes(self.host, share, latest, partition_count, taken));
        let free = share.steps.iter().try_for_each(|(&table, steps)| {
            steps.iter().try_for_each(|step| self.reservations.check_rows(share.ticket, table, &step.rows))
        });
        let own = if let Err(reserved) = free { Err(reserved) } else { retry(run).await };
        let (verdict, _) = self.exchange.vote(own.as_ref().map(|_| 0).map_err(Error::clone), Vec::new()).await?;
        Ok(verdict.and(own))
    }
}

/// The changes that a share makes to each table, given the `latest` rows of each.
async fn changes(
    host: &Host,
    share: &Share,
    latest: impl Fn(RelationId) -> Trace,
    partition_count: usize,
    taken: BytesTaken,
) -> Result<BTreeMap<RelationId, Sorted>> {
    let (mut changes, mut bytes) = (BTreeMap::new(), 0);
    let mut count = |rows: &Changes| {
        bytes += rows.bytes();
        make_room(host, taken, bytes)
    };
    for (&table, steps) in share.steps.iter().filter(|(_, steps)| !steps.is_empty()) {
        let trace = latest(table);
        let (layout, key) = (trace.layout(), trace.layout().key_columns());
        let mut rows = RowMap::new(layout.types(), key.clone())?;
        for step in steps {
            let columns = step.rows.columns[..layout.types().len()].to_vec();
            metered(|| rows.put(&Changes { columns, weights: vec![-1; step.rows.len()].into() }))??;
        }
        let keys = rows.select(|_| true)?.project(&key).negated();
        let selector = Selector::default().among(Some(keys), layout, partition_count);
        let (mut parts, mut next) = (Vec::new(), Some(Key::default()));
        while let Some(from) = next {
            let page = selector.page(host, &trace, from, pages::MOST_BYTES, None).await?;
            if let Some(old) = page.rows {
                count(&old)?;
                metered(|| rows.put(&old))??;
                parts.push(old.negated());
            }
            next = page.next;
        }
        metered(|| steps.iter().try_for_each(|step| step.apply(&mut rows, &*host.compiler)))??;
        let new = rows.select(|_| true)?.added();
        count(&new)?;
        parts.push(new);
        changes.insert(table, Sorted::new(layout, &Changes::concat(&parts), partition_count));
    }
    for (&table, keys) in &share.proposed {
        let trace = changes.get(&table).map_or_else(|| latest(table), |changes| latest(table).with(changes));
        if !generated::refused(&host.store, &trace, keys, partition_count, host.tuning.put_bytes).await?.is_empty() {
            return Err(generated::taken());
        }
    }
    Ok(changes)
}
