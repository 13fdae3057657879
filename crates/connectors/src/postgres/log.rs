//! Which of the log's transactions each table takes. No I/O.
//!
//! > A table with the offset X holds exactly the transactions that committed before X.
//!
//! A copy gives a table its first offset. The log is read from the least offset of all, and a table takes a transaction
//! only if that committed at or after its own. So there is neither gap nor overlap, whenever a table joins; and once
//! the log has passed the greatest offset, all tables stand at the same one, and are *level*.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use seamline_core::inlet::Batch;
use seamline_core::source::SourceState;
use seamline_core::write::RowSizes;
use seamline_core::{RelationId, Result};

use super::link::Link;
use super::mirror::{Mirror, PRODUCER};
use super::shape::Reason;
use super::wire::{Event, Lsn, Value, violation};

struct Follower {
    link: Link,
    mirror: Mirror,
    offset: Lsn,
    /// Where its columns lie in the rows of each member, as of the last description of that. It may be from before the
    /// copy, so a misfit counts only when used.
    places: BTreeMap<u32, Result<Vec<usize>, Reason>>,
}

pub struct Log {
    followers: Vec<Follower>,
    /// The followers of each table or partition upstream, by its OID.
    routes: BTreeMap<u32, Vec<usize>>,
    /// All transactions that committed before this have been taken.
    position: Lsn,
    /// The same, of those that have been cut into batches.
    cut_at: Lsn,
    level_at: Lsn,
    /// Where the transaction that is under way commits.
    transaction: Option<Lsn>,
    bytes: usize,
    evidence: Evidence,
}

/// What must be checked against upstream's catalog before some transactions are admitted.
#[derive(Default)]
pub struct Evidence {
    /// The ids of the transactions.
    pub transactions: Vec<u32>,
    /// The enum labels in their rows that the links lack, by table and column.
    pub new_labels: BTreeSet<(RelationId, usize, String)>,
}

/// A table that can't follow the log any further, and the state that it must be put in.
pub struct Misfit(pub RelationId, pub SourceState);

impl Misfit {
    /// It no longer fits upstream.
    pub fn stop(table: RelationId, reason: Reason) -> Self {
        Self(table, SourceState::Stopped(reason))
    }

    /// Its rows may be wrong, which a new copy mends.
    pub fn recopy(table: RelationId, reason: Reason) -> Self {
        Self(table, SourceState::Recopying { reason, has_copy: false })
    }
}

impl Log {
    /// Of tables that each have an offset. There must be one at least.
    pub fn new(tables: impl Iterator<Item = (Mirror, Link, Lsn)>) -> Self {
        let follower = |(mirror, link, offset)| Follower { link, mirror, offset, places: BTreeMap::new() };
        let followers = Vec::from_iter(tables.map(follower));
        let offsets = || followers.iter().map(|follower| follower.offset);
        let (position, level_at) = offsets().min().zip(offsets().max()).expect("a table");
        let (routes, evidence) = (routes(&followers), Evidence::default());
        Self { followers, routes, position, cut_at: position, level_at, transaction: None, bytes: 0, evidence }
    }

    /// Whether `event` describes a table that no link has: perhaps a new partition, of which [`Self::relink`] must tell first.
    pub fn is_unknown(&self, event: &Event) -> bool {
        matches!(event, Event::Relation(oid, _) if !self.routes.contains_key(oid))
    }

    /// Takes up links that have been shown to leave the tables' rows as they are.
    pub fn relink(&mut self, links: &BTreeMap<RelationId, Link>) {
        if self.followers.iter().any(|follower| follower.link != links[&follower.mirror.table()]) {
            self.followers.iter_mut().for_each(|follower| follower.link = links[&follower.mirror.table()].clone());
            self.routes = routes(&self.followers);
        }
    }

    pub fn position(&self) -> Lsn {
        self.position
    }

    pub fn is_level(&self) -> bool {
        self.position >= self.level_at
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    /// Whether there is anything to cut.
    pub fn has_moved(&self) -> bool {
        self.position > self.cut_at
    }

    /// About how many bytes there are, counting each row for no less than the one that it may displace.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// After a misfit, nothing more may be cut.
    pub fn take(&mut self, event: Event, sizes: &RowSizes) -> Result<Option<Misfit>> {
        match (event, self.transaction) {
            (Event::Begin(commit, id), None) => {
                self.transaction = Some(commit);
                self.evidence.transactions.push(id);
            }
            (Event::Commit(end), Some(_)) | (Event::Passed(end), None) => {
                (self.position, self.transaction) = (self.position.max(end), None);
            }
            (Event::Passed(_) | Event::Other, _) => {}
            (Event::Relation(table, layout), _) => {
                for &index in self.routes.get(&table).into_iter().flatten() {
                    let follower = &mut self.followers[index];
                    follower.places.insert(table, follower.link.places(&layout));
                }
            }
            (Event::Truncate(tables), Some(commit)) => {
                for Follower { link, mirror, .. } in self.followers.iter_mut().filter(|it| commit >= it.offset) {
                    let (emptied, kept): (Vec<_>, Vec<_>) =
                        link.shape.leaves().partition(|(oid, _)| tables.contains(oid));
                    match emptied.first() {
                        None => {}
                        Some(_) if kept.is_empty() => mirror.truncate(),
                        // Nothing here says which rows were that partition's.
                        Some((_, leaf)) => {
                            return Ok(Some(Misfit::recopy(mirror.table(), format!("{} was truncated", leaf.name))));
                        }
                    }
                }
            }
            (Event::Change { table, old, new }, Some(commit)) => {
                let width = old.iter().chain(&new).map(Vec::len).min().unwrap_or(0);
                for &index in self.routes.get(&table).into_iter().flatten() {
                    let Follower { link, mirror, offset, places } = &mut self.followers[index];
                    let places = match places.get(&table) {
                        _ if commit < *offset => continue,
                        Some(Ok(places)) if places.iter().all(|&place| place < width) => places,
                        Some(Err(reason)) => return Ok(Some(Misfit::recopy(mirror.table(), reason.clone()))),
                        _ => return Err(violation()),
                    };
                    for (index, (column, &place)) in link.shape.columns.iter().zip(places).enumerate() {
                        if let (Some(labels), Some(Value::Text(label))) =
                            (&column.labels, new.as_ref().map(|it| it[place]))
                            && !labels.contains_key(label)
                        {
                            self.evidence.new_labels.insert((mirror.table(), index, label.to_owned()));
                        }
                    }
                    let before = mirror.bytes();
                    mirror.change(places, old.as_deref(), new.as_deref());
                    self.bytes += (mirror.bytes() - before).max(sizes.displaced_by(mirror.table(), 1));
                }
            }
            _ => return Err(violation()),
        }
        Ok(None)
    }

    /// About the transactions that have been taken since the last call.
    pub fn take_evidence(&mut self) -> Evidence {
        take(&mut self.evidence)
    }

    /// All that has been taken since the last call. Inside a transaction it has no offsets, and must not commit alone.
    pub fn cut(&mut self) -> Result<Batch> {
        let mut batch = Batch::default();
        for Follower { mirror, offset, .. } in &mut self.followers {
            batch.writes.extend(mirror.cut()?);
            if self.transaction.is_none() && self.position > *offset {
                *offset = self.position;
                batch.offsets.push((mirror.table(), PRODUCER.into(), *offset));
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
