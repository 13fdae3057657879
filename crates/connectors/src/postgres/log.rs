//! Which of the log's transactions each table takes. No I/O.
//!
//! > A table with the offset X holds exactly the transactions that committed before X.
//!
//! A copy gives a table its first offset. The log is read from the slot's start, and a table takes a transaction
//! only if that committed at or after its own. So there is neither gap nor overlap, whenever a table joins; and once
//! the log has passed the greatest offset, all tables stand at the same one, and are *level*.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use seamline_core::source::SourceState;
use seamline_core::source_writer::Batch;
use seamline_core::write::RowSizes;
use seamline_core::{RelationId, Result};

use super::link::Link;
use super::mirror::Mirror;
use super::names::Use;
use super::position::{DIVERGED, HistoryToken, LsnWithToken};
use super::shape::Reason;
use super::wire::{Event, Lsn, Value, violation};

/// The bytes of log between two markers, while the slot can't pass the last transaction. It keeps about so much more log then.
const MARKER_SPACING_BYTES: u64 = 16 << 20;

struct Follower {
    link: Link,
    mirror: Mirror,
    position: LsnWithToken,
    /// Whether the log has been read up to its offset, and agrees with its history token.
    is_reached: bool,
    /// See [`HistoryToken::Copy`]. Until that truncation it takes nothing, and keeps its offset.
    truncated_by: Option<Lsn>,
    /// The ids of the transactions that have truncated it in this batch.
    truncations: BTreeSet<u32>,
    /// The members whose places are in the evidence.
    noted: BTreeSet<u32>,
    /// Where its columns lie in the rows of each member, as of the last description of that. It may be from before the
    /// copy, so a misfit counts only when used.
    places: BTreeMap<u32, Result<Vec<usize>, Reason>>,
}

impl Follower {
    fn is_under_way(&self) -> bool {
        self.is_reached && self.truncated_by.is_none()
    }
}

pub struct Log {
    followers: Vec<Follower>,
    /// The followers of each table or partition upstream, by its OID.
    routes: BTreeMap<u32, Vec<usize>>,
    /// All transactions that committed before this have been taken.
    position: Lsn,
    /// The same, of those that have been cut into batches.
    cut_at: Lsn,
    /// The history token for that position.
    last: HistoryToken,
    /// The transaction that is under way.
    transaction: Option<HistoryToken>,
    /// The id of the latest transaction.
    transaction_id: u32,
    /// Whether the tables may rest on a copy or a check that no [marker](super::position) has been written after.
    needs_marker: bool,
    /// The transaction ids of the markers that have been written and not yet read.
    markers: BTreeSet<u32>,
    /// The position when the last marker was written.
    marked_at: Lsn,
    /// The greatest [`Link::abandoned_offset`].
    abandoned_offset: Lsn,
    bytes: usize,
    evidence: Evidence,
}

/// What must be checked against upstream's catalog before some transactions are admitted.
#[derive(Default)]
pub struct Evidence {
    /// The ids of the transactions.
    pub transactions: Vec<u32>,
    /// The offset that they would give the tables.
    pub end: Option<Lsn>,
    /// What each table has taken their rows to mean, with the first place at which it has.
    pub uses: BTreeMap<(RelationId, Use), Lsn>,
}

impl Evidence {
    fn note(&mut self, table: RelationId, used: Use, at: Lsn) {
        self.uses.entry((table, used)).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }
}

/// A table that can't follow the log any further, and what must be committed before the next session.
pub struct Misfit(pub RelationId, pub Remedy);

pub enum Remedy {
    /// A state in which the table is unreadable.
    Suspend(SourceState),
    /// A link with which it can go on from its offset.
    Relink(Box<Link>),
}

impl Misfit {
    /// It no longer fits upstream.
    pub fn stop(table: RelationId, reason: Reason) -> Self {
        Self(
            table,
            Remedy::Suspend(SourceState::Stopped(format!(
                "{reason}. Once the cause is gone, REFRESH TABLE copies it again"
            ))),
        )
    }

    /// Its rows may be wrong, which a new copy mends.
    pub fn recopy(table: RelationId, reason: Reason) -> Self {
        Self(table, Remedy::Suspend(SourceState::Recopying { reason, has_copy: false }))
    }

    pub fn is_stop(&self) -> bool {
        matches!(self.1, Remedy::Suspend(SourceState::Stopped(_)))
    }

    /// It has lost columns.
    pub fn relink(table: RelationId, link: Link) -> Self {
        Self(table, Remedy::Relink(link.into()))
    }
}

impl Log {
    /// The log from a slot's `start`, for tables whose offsets are no earlier, and whose links are all from one check.
    pub fn new(start: Lsn, tables: impl Iterator<Item = (Mirror, Link, LsnWithToken)>) -> Self {
        let followers = Vec::from_iter(tables.map(|(mirror, link, position)| Follower {
            link,
            mirror,
            position,
            is_reached: position.offset == start,
            truncated_by: if let HistoryToken::Copy { truncated_by, .. } = position.history_token {
                truncated_by
            } else {
                None
            },
            truncations: BTreeSet::new(),
            noted: BTreeSet::new(),
            places: BTreeMap::new(),
        }));
        let last = HistoryToken::before(start, followers.iter().map(|follower| follower.position.history_token));
        let (routes, evidence) = (routes(&followers), Evidence::default());
        Self {
            abandoned_offset: followers.iter().map(|it| it.link.abandoned_offset).max().unwrap_or_default(),
            followers,
            routes,
            position: start,
            cut_at: start,
            last,
            transaction: None,
            transaction_id: 0,
            needs_marker: true,
            markers: BTreeSet::new(),
            marked_at: start,
            bytes: 0,
            evidence,
        }
    }

    /// Whether `event` describes a table that no link has: perhaps a new partition, of which [`Self::relink`] must tell first.
    pub fn is_unknown(&self, event: &Event) -> bool {
        matches!(event, Event::Relation(oid, _) if !self.routes.contains_key(oid))
    }

    /// Takes up links that have been shown to leave the tables' rows as they are.
    pub fn relink(&mut self, links: &BTreeMap<RelationId, Link>) {
        if self.followers.iter().any(|follower| follower.link != links[&follower.mirror.table()]) {
            self.followers.iter_mut().for_each(|follower| follower.link = links[&follower.mirror.table()].clone());
            (self.routes, self.needs_marker) = (routes(&self.followers), true);
        }
    }

    pub fn needs_marker(&self) -> bool {
        self.needs_marker || self.position > self.confirmable().max(self.marked_at) + MARKER_SPACING_BYTES
    }

    /// The place that the slot may move to, once all that has been taken is committed. See [`super::position`].
    pub fn confirmable(&self) -> Lsn {
        match self.last {
            HistoryToken::Commit { at, .. } if self.position <= self.abandoned_offset => at,
            _ => self.position,
        }
    }

    /// Notes the transaction id of the marker that has just been written, if the user may write one.
    pub fn expect_marker(&mut self, id: Option<u32>) {
        self.markers.extend(id);
        (self.needs_marker, self.marked_at) = (false, self.position);
    }

    pub fn position(&self) -> Lsn {
        self.position
    }

    /// The tables' offsets that it has yet to reach.
    pub fn offsets_ahead(&self) -> BTreeSet<Lsn> {
        self.followers.iter().map(|it| it.position.offset).filter(|&offset| offset > self.position).collect()
    }

    /// Whether `event` shows that all transactions that commit before `offset` have been taken.
    pub fn would_pass(&self, event: &Event, offset: Lsn) -> bool {
        !self.in_transaction() && matches!(*event, Event::Begin(at, ..) | Event::Passed(at) if at >= offset)
    }

    pub fn is_level(&self) -> bool {
        self.followers.iter().all(Follower::is_under_way)
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    /// For the end of a batch: the tables whose links have taken new files for a truncation that the batch doesn't have.
    pub fn settle_truncations(&mut self) -> Vec<Misfit> {
        let misfit = |Follower { link, mirror, position, truncations, .. }: &mut Follower| {
            let (seen, batch) = (take(truncations), position.offset + 1..=self.position);
            link.truncations.iter().find(|(id, by)| batch.contains(by) && !seen.contains(id))?;
            let reason = format!("a partition of {} was rewritten, and may have been unlogged", link.shape.name);
            Some(Misfit::recopy(mirror.table(), reason))
        };
        self.followers.iter_mut().filter_map(misfit).collect()
    }

    /// Whether there is anything to cut.
    pub fn has_moved(&self) -> bool {
        self.position > self.cut_at
            || self
                .followers
                .iter()
                .any(|it| it.is_under_way() && it.position != it.position.advanced(self.position, self.last))
    }

    pub fn tables(&self) -> Vec<RelationId> {
        self.followers.iter().map(|follower| follower.mirror.table()).collect()
    }

    /// About how many bytes there are, counting each row for no less than the one that it may displace.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes that all transactions that commit before `end` have been seen, and returns the tables that expected others.
    fn reach(&mut self, end: Lsn) -> Vec<Misfit> {
        let mut misfits = Vec::new();
        for follower in self.followers.iter_mut().filter(|follower| follower.position.offset <= end) {
            follower.is_reached |= follower.position.history_token.agrees_with(self.last);
            if !follower.is_reached {
                misfits.push(Misfit::recopy(follower.mirror.table(), DIVERGED.into()));
            } else if follower.truncated_by.is_some_and(|by| by <= end) {
                let reason = format!("{} was rewritten during its copy", follower.link.shape.name);
                misfits.push(Misfit::recopy(follower.mirror.table(), reason));
            }
        }
        misfits
    }

    /// After a misfit, nothing more may be cut.
    pub fn take(&mut self, event: Event, sizes: &RowSizes) -> Result<Vec<Misfit>> {
        match (event, self.transaction) {
            (Event::Begin(at, time, id), None) => {
                let (transaction, misfits) = (HistoryToken::Commit { at, time }, self.reach(at));
                (self.transaction, self.transaction_id) = (Some(transaction), id);
                self.evidence.transactions.push(id);
                // An earlier session's marker matters only if it is a table's history token.
                if self.markers.remove(&id) || self.followers.iter().any(|it| it.position.history_token == transaction)
                {
                    self.last = transaction;
                }
                return Ok(misfits);
            }
            (Event::Commit(end), Some(_)) | (Event::Passed(end), None) => {
                (self.position, self.transaction) = (self.position.max(end), None);
                return Ok(self.reach(self.position));
            }
            (Event::Passed(_) | Event::Other, _) => {}
            (Event::Relation(table, layout), _) => {
                for &index in self.routes.get(&table).into_iter().flatten() {
                    let follower = &mut self.followers[index];
                    follower.places.insert(table, follower.link.places(&layout));
                    follower.noted.remove(&table);
                }
            }
            (Event::Truncate(tables), Some(transaction)) => {
                self.last = transaction;
                for Follower { link, mirror, truncated_by, truncations, .. } in
                    self.followers.iter_mut().filter(|it| it.is_reached)
                {
                    let (emptied, kept): (Vec<_>, Vec<_>) =
                        link.shape.leaves().partition(|(oid, _)| tables.contains(oid));
                    match emptied.first() {
                        None => {}
                        Some(_) if kept.is_empty() => {
                            mirror.truncate();
                            truncations.insert(self.transaction_id);
                            *truncated_by = None;
                        }
                        // Nothing here says which rows were that partition's.
                        Some((_, leaf)) => {
                            return Ok(vec![Misfit::recopy(mirror.table(), format!("{} was truncated", leaf.name))]);
                        }
                    }
                }
            }
            (Event::Change { at, table, old, new }, Some(transaction)) => {
                self.last = transaction;
                let width = old.iter().chain(&new).map(Vec::len).min().unwrap_or(0);
                for &index in self.routes.get(&table).into_iter().flatten() {
                    if !self.followers[index].is_under_way() {
                        continue;
                    }
                    let Follower { link, mirror, noted, places, .. } = &mut self.followers[index];
                    let places = match places.get(&table) {
                        Some(Ok(places)) if places.iter().all(|&place| place < width) => places,
                        Some(Err(reason)) => return Ok(vec![Misfit::recopy(mirror.table(), reason.clone())]),
                        _ => return Err(violation()),
                    };
                    if noted.insert(table) {
                        self.evidence.note(mirror.table(), Use::Places(table, places.clone()), at);
                    }
                    for (column, &place) in places.iter().enumerate() {
                        if let Some(Value::Text(label)) = new.as_ref().map(|new| new[place])
                            && link.is_new_label(column, label, at)
                        {
                            self.evidence.note(mirror.table(), Use::Label(column, label.to_owned()), at);
                        }
                    }
                    let before = mirror.bytes();
                    mirror.change(places, old.as_deref(), new.as_deref());
                    self.bytes += (mirror.bytes() - before).max(sizes.displaced_by(mirror.table(), 1));
                }
            }
            _ => return Err(violation()),
        }
        Ok(Vec::new())
    }

    /// Like [`Self::take`], but only checks the tables' history tokens. Nothing may be cut afterwards.
    pub fn skim(&mut self, event: Event) -> Result<Vec<Misfit>> {
        if let (Event::Change { .. } | Event::Truncate(_), Some(transaction)) = (&event, self.transaction) {
            self.last = transaction;
            return Ok(Vec::new());
        }
        self.take(event, &RowSizes::default())
    }

    /// Whether the log has been found to agree with every table's history token.
    pub fn has_reached_all(&self) -> bool {
        self.followers.iter().all(|follower| follower.is_reached)
    }

    /// About the transactions that have been taken since the last call.
    pub fn take_evidence(&mut self) -> Evidence {
        self.followers.iter_mut().for_each(|follower| follower.noted.clear());
        Evidence { end: (!self.in_transaction()).then_some(self.position), ..take(&mut self.evidence) }
    }

    /// All that has been taken since the last call. Inside a transaction it has no offsets, and must not commit alone.
    pub fn cut(&mut self) -> Result<Batch> {
        let mut batch = Batch::default();
        for follower in &mut self.followers {
            batch.writes.extend(follower.mirror.cut()?);
            let reached = follower.position.advanced(self.position, self.last);
            if self.transaction.is_none() && follower.is_under_way() && follower.position != reached {
                follower.position = reached;
                batch.offsets.push(reached.of_table(follower.mirror.table()));
            }
        }
        (self.bytes, self.cut_at) = (0, self.position);
        Ok(batch)
    }
}

fn routes(followers: &[Follower]) -> BTreeMap<u32, Vec<usize>> {
    let mut routes = BTreeMap::<_, Vec<_>>::new();
    for (index, follower) in followers.iter().enumerate() {
        follower.link.shape.members.keys().for_each(|&oid| routes.entry(oid).or_default().push(index));
    }
    routes
}
