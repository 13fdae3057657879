//! Validating a serializable transaction's reads, as in optimistic concurrency control.
//!
//! > A transaction takes effect only if each of its reads would give the same rows just before its writes.
//!
//! So it might as well have run at that instant. A relation that no epoch has changed since the read passes unread. Otherwise the owners
//! repeat the read and compare digests. If it is too large for that, it counts as a read of the whole relation, and fails.
//!
//! A view's rows may stay the same while it becomes unreadable, as when a new row fails its query. That is a conflict too.

use std::collections::BTreeMap;

use seamline_core::expr::Read;
use seamline_core::write::{Action, Digest, Dml, Seen, concurrent_update};
use seamline_core::{Epoch, RelationId, Result, SqlState};
use seamline_store::{ArrangementId, Key, Trace, retry};

use super::rest::Turn;
use super::search::Searches;
use super::{Resolved, Writer};
use crate::graph::{Finalizer, errors_of, pending_of, rows_of};
use crate::host::pages;
use crate::selection::Selector;

/// What finds this worker's rows of one read. No row is found by two selectors.
type Finder = (Trace, Vec<Selector>);

impl Writer<'_> {
    /// The inner result is the transaction's, and the same on all workers.
    pub(super) async fn check_reads(
        &self,
        reads: &[Seen],
        turn: Turn,
        resolved: &Resolved,
        searches: &mut Searches,
    ) -> Result<Result<()>> {
        let (mut groups, mut verdict) = (BTreeMap::<_, Vec<_>>::new(), Ok(()));
        reads.iter().for_each(|seen| groups.entry((seen.read.relation, seen.epoch)).or_default().push(seen));
        // All are tried, so that their searches run at the same time.
        for ((relation, epoch), reads) in groups {
            let is_readable = self.check_readable(relation, &reads, turn, resolved).await;
            let vote = is_readable.map(|()| self.has_changed(relation, epoch, resolved).into());
            let outcome = match self.exchange.vote(vote, Vec::new()).await?.0 {
                Ok(1..) => self.repeat(&reads, turn, resolved, searches).await?,
                sum => sum.map(drop),
            };
            verdict = verdict.and(outcome);
        }
        for Seen { read, .. } in reads {
            searches.conclude(read.relation, &read.selection.filter, &verdict, self.barrier.at);
        }
        // A read that fails now would not give the same rows.
        Ok(verdict.map_err(|error| if error.state == SqlState::POSTPONED { error } else { concurrent_update() }))
    }

    /// Whether a relation may have other rows here than it had at `epoch`.
    fn has_changed(&self, relation: RelationId, epoch: Epoch, resolved: &Resolved) -> bool {
        self.state.last_change_of(relation).unwrap_or(self.start) > epoch || self.is_outdated(relation, resolved)
    }

    /// Fails if this worker knows why these `reads` of a relation would: it, or one beneath it, is not ready, or has errors or rejects.
    async fn check_readable(
        &self,
        relation: RelationId,
        reads: &[&Seen],
        turn: Turn,
        resolved: &Resolved,
    ) -> Result<()> {
        if let Some(read) = self.catalog.get(relation) {
            self.catalog.upstream_types(read)?;
            read.check_followed(reads.iter().flat_map(|it| it.read.used_columns()))?;
        }
        for id in self.catalog.with_all_upstream(relation) {
            let Some(beneath) = self.catalog.get(id) else { continue };
            let faults = if !beneath.is_ready() {
                return Err(concurrent_update());
            } else if beneath.view().is_some() {
                self.state.trace(errors_of(id))
            } else if beneath.is_blocked_by_rejects() {
                let (rejects, none) = (beneath.rejects_id(id), Default::default());
                resolved.changes.get(&rejects).unwrap_or(&none).applied_to(&self.state.trace(rows_of(rejects)))
            } else {
                continue;
            };
            if !faults.is_blank() && turn.run(self.has_rows(&faults)).await? {
                return Err(concurrent_update());
            }
        }
        Ok(())
    }

    /// Whether any rows remain of a trace whose runs may cancel each other.
    async fn has_rows(&self, trace: &Trace) -> Result<bool> {
        let (all, mut next) = (Selector::default(), Some(Key::default()));
        while let Some(from) = next {
            let page = retry(|| all.page(self.host, trace, from.clone(), pages::MOST_BYTES, None)).await?;
            if page.rows.iter().any(|rows| !rows.is_empty()) {
                return Ok(true);
            }
            next = page.next;
        }
        Ok(false)
    }

    /// Whether a relation's stored rows may lack the effect of a write.
    fn is_outdated(&self, relation: RelationId, resolved: &Resolved) -> bool {
        let is_written =
            |id| resolved.truncated.contains(id) || resolved.changes.get(id).is_some_and(|it| it.rows() > 0);
        self.catalog.with_all_upstream(relation).iter().any(|id| self.behind.contains(id) || is_written(id))
    }

    /// Has all workers repeat some reads of one relation.
    async fn repeat(
        &self,
        reads: &[&Seen],
        turn: Turn,
        resolved: &Resolved,
        searches: &mut Searches,
    ) -> Result<Result<()>> {
        let Some(expected) = reads.iter().try_fold(Digest::default(), |all, it| Some(all.followed_by(it.digest?)))
        else {
            return Ok(Err(concurrent_update()));
        };
        let mut finders = Vec::new();
        for Seen { read, .. } in reads {
            finders.push(match self.catalog.get(read.relation).is_some_and(|it| it.view().is_some()) {
                true => self.in_view(read, resolved),
                false => self.in_table(read, turn, resolved, searches).await?,
            });
        }
        let digest_all = async {
            let mut all = Digest::default();
            for (seen, finder) in reads.iter().zip(finders) {
                all = all.followed_by(self.digest(finder?, &seen.read.columns).await?);
            }
            Ok(all.vote())
        };
        let (sum, _) = self.exchange.vote(turn.run(digest_all).await, Vec::new()).await?;
        Ok(sum.and_then(|sum| if Digest::of_votes(sum) == expected { Ok(()) } else { Err(concurrent_update()) }))
    }

    async fn in_table(
        &self,
        read: &Read,
        turn: Turn,
        resolved: &Resolved,
        searches: &mut Searches,
    ) -> Result<Result<Finder>> {
        let (table, none) = (read.relation, Default::default());
        let changes = resolved.changes.get(&table).unwrap_or(&none);
        let search = Dml::new(table, Default::default(), Action::Delete(read.selection.clone()));
        let selectors = self.selectors(&search, turn, changes, searches).await?;
        // A source's transaction may be released in this epoch, and no search knows its rows.
        if self.stages.has(table) {
            return Ok(Err(concurrent_update()));
        }
        Ok(selectors.map(|selectors| (changes.applied_to(&self.state.trace(rows_of(table))), selectors)))
    }

    /// No search follows a view's changes, so it is scanned, if it has no more rows than one statement may change.
    fn in_view(&self, &Read { relation, ref selection, .. }: &Read, resolved: &Resolved) -> Result<Finder> {
        let mut trace = self.state.trace(rows_of(relation));
        let mut selector = Selector::new(selection, trace.layout(), self.exchange.ownership.partition_count());
        if self.state.with_runs_in(pending_of(relation).index).contains(&relation)
            && let Some(finalizer) = Finalizer::of(self.catalog, relation)
        {
            let stored = self.state.trace(ArrangementId { relation, index: finalizer.totals });
            trace = self.state.trace(pending_of(relation)).plus(&[stored]);
            selector = selector.finalizing(Some(finalizer));
        }
        let is_large =
            selector.keys.is_none() && trace.stored_rows() > trace.rows_in(self.host.tuning.dml_bytes) as u64;
        if is_large || self.is_outdated(relation, resolved) {
            Err(concurrent_update())
        } else {
            Ok((trace, vec![selector]))
        }
    }

    async fn digest(&self, (trace, selectors): Finder, columns: &[usize]) -> Result<Digest> {
        let mut digest = Digest::default();
        for selector in selectors.iter().filter(|it| it.keys.as_ref().is_none_or(|keys| keys.rows() > 0)) {
            let mut next = Some(Key::default());
            while let Some(from) = next {
                let page =
                    retry(|| selector.page(self.host, &trace, from.clone(), pages::MOST_BYTES, Some(columns))).await?;
                page.rows.iter().try_for_each(|rows| digest.add(rows, columns.len()))?;
                next = page.next;
            }
        }
        Ok(digest)
    }
}
