//! `UPDATE`, `DELETE` and `ON CONFLICT`: statements that depend on the rows that are there.
//!
//! Every worker evaluates the statement against its latest rows, sends the new rows to their owners, and votes. It
//! takes effect only if no vote is an error. If it can change keys, a second vote says whether they are still unique.

use arrow::array::{RecordBatch, UInt32Array};
use seamline_core::catalog::Relation;
use seamline_core::expr::Expr;
use seamline_core::memory::metered;
use seamline_core::write::{
    Action, ConflictUpdate, Digest, Dml, NEW_ROWS_AT_ONCE, Operation, concurrent_update, duplicate_key,
    repeated_conflict,
};
use seamline_core::{Changes, Result, SqlState, batches};
use seamline_store::{ArrangementId, Key, Sorted, Trace, retry};

use super::outbox::BYTES_PER_ROW;
use super::put::one_for_each_key;
use super::rest::Turn;
use super::{Reservations, too_many_rows};
use crate::exchange::{Exchange, Piece};
use crate::host::pages;
use crate::selection::Selector;
use crate::{Host, Tuning};

pub(super) struct DmlExecutor<'a> {
    pub dml: &'a Dml,
    pub reservations: &'a Reservations,
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub table: &'a Relation,
    pub id: ArrangementId,
    /// This worker's rows, after all earlier writes.
    pub latest: Trace,
    /// What finds the rows of an `UPDATE` or a `DELETE`. No row is found by two.
    pub selectors: Vec<Selector>,
    pub turn: Turn,
    pub taken: BytesTaken,
}

/// The size of the changes that earlier DML statements have made here in this epoch.
#[derive(Clone, Copy, Default)]
pub(super) struct BytesTaken {
    pub by_others: usize,
    /// By those of the same transaction, which would take as much in any other epoch.
    pub own: usize,
}

/// One worker's part of a statement.
#[derive(Default)]
struct Proposal {
    old: Vec<Changes>,
    new: Vec<Changes>,
    row_count: u64,
}

impl DmlExecutor<'_> {
    /// The inner result is the statement's, and the same on all workers: the rows that it wrote in all, and the changes
    /// here. The outer one is the exchange's.
    pub async fn apply(&self) -> Result<Result<(u64, Sorted)>> {
        let (layout, action) = (self.latest.layout(), &self.dml.action);
        let sorted = |rows: &Changes| Sorted::new(layout, rows, self.partition_count());
        let propose = || self.turn.run(async { self.checked(self.propose(action).await?) });
        let (vote, (proposal, digest)) = match retry(propose).await {
            Ok(checked) => (Ok(checked.0.row_count), checked),
            Err(error) => (Err(error), Default::default()),
        };
        let new = proposal
            .new
            .iter()
            .flat_map(|rows| Piece::deal(self.id, &sorted(rows), &self.exchange.ownership))
            .collect();
        let old: Vec<_> = proposal.old.into_iter().map(|rows| sorted(&rows.negated())).collect();
        drop(proposal.new);
        let (mut verdict, new) = self.exchange.vote(vote, new).await?;

        let new = new.into_iter().map(|piece| piece.unpack(layout));
        let changes = Sorted::merge(layout, &old.into_iter().chain(new).collect::<Vec<_>>());
        if verdict.is_ok() && self.may_change_keys(action) {
            let vote = retry(|| self.check_unique(&changes)).await.map(|()| proposal.row_count);
            (verdict, _) = self.exchange.vote(vote, Vec::new()).await?;
        }
        if let (Ok(row_count), Some(expected)) = (verdict.clone(), self.dml.digest) {
            let (sum, _) = self.exchange.vote(Ok(digest.vote()), Vec::new()).await?;
            verdict = if Digest::of_votes(sum?) == expected { Ok(row_count) } else { Err(concurrent_update()) };
        }
        Ok(verdict.map(|row_count| (row_count, changes)))
    }

    /// Fails if a proposal has rows that are reserved. Returns it with the digest of its new rows, if that is asked for.
    fn checked(&self, proposal: Proposal) -> Result<(Proposal, Digest)> {
        for rows in proposal.old.iter().chain(&proposal.new) {
            self.reservations.check_rows(self.dml.ticket, self.dml.table, rows)?;
        }
        let mut digest = Digest::default();
        for rows in proposal.new.iter().filter(|_| self.dml.digest.is_some()) {
            digest.add(rows, self.table.columns.len())?;
        }
        Ok((proposal, digest))
    }

    async fn propose(&self, action: &Action) -> Result<Proposal> {
        let count = |rows: &[Changes]| rows.iter().map(|rows| rows.len() as u64).sum();
        Ok(match action {
            Action::Delete(_) | Action::DeleteAmong { .. } => {
                let old = self.select(1).await?;
                Proposal { row_count: count(&old), old, new: Vec::new() }
            }
            Action::Update(_, row) => {
                let (old, update) = (self.select(2).await?, Operation::Update(None, row.clone()));
                let (mut new, mut bytes) = (Vec::new(), old.iter().map(Changes::bytes).sum());
                for old in old.iter().flat_map(|old| slices(old, NEW_ROWS_AT_ONCE)) {
                    new.push(self.results(&update, &old, &old)?.1);
                    bytes += new.last().map_or(0, Changes::bytes);
                    self.make_room(bytes)?;
                }
                let new = Vec::from_iter((!new.is_empty()).then(|| Changes::concat(&new)));
                Proposal { row_count: count(&old), old, new }
            }
            Action::Insert { rows, on_conflict } => {
                let (old, new) = self.insert(rows, on_conflict.as_ref()).await?;
                Proposal { row_count: count(&new), old, new }
            }
        })
    }

    /// The selected rows, if there is room for this many `copies` of them.
    async fn select(&self, copies: usize) -> Result<Vec<Changes>> {
        let mut rows = Vec::new();
        for selector in self.selectors.iter().filter(|it| it.keys.as_ref().is_none_or(|keys| keys.rows() > 0)) {
            let mut next = Some(Key::default());
            while let Some(from) = next {
                let page = selector.page(self.host, &self.latest, from, pages::MOST_BYTES, None).await?;
                rows.extend(page.rows);
                self.make_room(copies * rows.iter().map(Changes::bytes).sum::<usize>())?;
                next = page.next;
            }
        }
        Ok(rows)
    }

    fn make_room(&self, bytes: usize) -> Result<()> {
        make_room(self.host, self.taken, bytes)
    }

    /// The rows that go, and those that come.
    async fn insert(
        &self,
        rows: &RecordBatch,
        on_conflict: Option<&ConflictUpdate>,
    ) -> Result<(Vec<Changes>, Vec<Changes>)> {
        // Narrow rows take far more to sort than they did to send.
        self.make_room(rows.num_rows() * BYTES_PER_ROW)?;
        let (layout, rows) = (self.latest.layout(), &Changes::of(rows, 1));
        let proposed = one_for_each_key(layout, rows, self.partition_count(), |rows| rows[0]);
        if on_conflict.is_some() && proposed.len() < rows.len() {
            return Err(repeated_conflict());
        }
        let is_here = |&partition| self.exchange.ownership.owner(partition) == self.exchange.me;
        let proposed = proposed.filter(&proposed.partitions().iter().map(is_here).collect());
        let (keys, Tuning { put_bytes, batch_bytes, .. }) = (proposed.keys(layout), self.host.tuning);
        let operation = Operation::Insert(on_conflict.cloned());
        let mut slices = self.latest.slices(&self.host.store, &keys, put_bytes);
        let (mut old, mut new, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((slice, located)) = slices.next().await? {
            let proposed = proposed.changes().slice(slice);
            new.push(proposed.filter(&located.weights().into_iter().map(|weight| weight <= 0).collect()));
            if on_conflict.is_none() {
                continue;
            }
            for keys in batches::cut(located.bytes_by_key(usize::MAX), batch_bytes) {
                let existing = located.slice(keys.clone()).all(None).await?;
                let excluded = proposed.slice(keys).take(&UInt32Array::from(existing.keys));
                let (before, after) = self.results(&operation, &excluded, &existing.changes)?;
                bytes += before.bytes() + after.bytes();
                self.make_room(bytes)?;
                old.push(before);
                new.push(after);
            }
        }
        Ok((old, new))
    }

    /// What each key that an `operation` writes has before and after. A session computes a transaction's rows in the same way.
    fn results(&self, operation: &Operation, rows: &Changes, old: &Changes) -> Result<(Changes, Changes)> {
        metered(|| operation.results(rows, old, &*self.host.compiler))?
    }

    fn may_change_keys(&self, action: &Action) -> bool {
        let (Action::Update(_, row) | Action::Insert { on_conflict: Some(ConflictUpdate { row, .. }), .. }) = action
        else {
            return false;
        };
        self.latest
            .layout()
            .key()
            .iter()
            .any(|by| row.get(by.column).is_some_and(|expr| *expr != Expr::Column(by.column)))
    }

    async fn check_unique(&self, changes: &Sorted) -> Result<()> {
        let keys = changes.keys(self.latest.layout());
        let copies = self.latest.with(changes).weights(&self.host.store, &keys, self.host.tuning.put_bytes).await?;
        if copies.into_iter().any(|copies| copies > 1) {
            return Err(duplicate_key(self.table));
        }
        Ok(())
    }

    fn partition_count(&self) -> usize {
        self.exchange.ownership.partition_count()
    }
}

/// Fails unless a DML statement's changes may take `bytes` on this worker, beside those that are `taken`.
pub(super) fn make_room(host: &Host, taken: BytesTaken, bytes: usize) -> Result<()> {
    if taken.own + bytes > host.tuning.dml_bytes {
        return Err(too_many_rows(host));
    } else if taken.by_others + taken.own + bytes > host.tuning.dml_bytes {
        return Err(SqlState::POSTPONED.error("the statement waits for an epoch with room for it"));
    }
    Ok(())
}

fn slices(rows: &Changes, len: usize) -> impl Iterator<Item = Changes> {
    (0..rows.len()).step_by(len).map(move |start| rows.slice(start..rows.len().min(start + len)))
}
