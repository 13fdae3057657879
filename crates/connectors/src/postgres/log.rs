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
    /// As of the last description of its table. That may be from before its copy, so a misfit counts only when used.
    places: Option<Result<Vec<usize>, Reason>>,
}

pub struct Log {
    /// By the OID upstream.
    followers: BTreeMap<u32, Vec<Follower>>,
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

/// A table that can't follow any further, and why.
pub struct Misfit(pub RelationId, pub Reason);

impl Log {
    /// Of tables that each have an offset. There must be one at least.
    pub fn new(tables: impl Iterator<Item = (Mirror, Link, Lsn)>) -> Self {
        let (mut followers, mut position, mut level_at) = (BTreeMap::<_, Vec<_>>::new(), Lsn::MAX, 0);
        for (mirror, link, offset) in tables {
            (position, level_at) = (position.min(offset), level_at.max(offset));
            followers.entry(link.shape.oid).or_default().push(Follower { link, mirror, offset, places: None });
        }
        Self {
            followers,
            position,
            cut_at: position,
            level_at,
            transaction: None,
            bytes: 0,
            evidence: Evidence::default(),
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
                for follower in self.followers.get_mut(&table).into_iter().flatten() {
                    follower.places = Some(follower.link.places(&layout));
                }
            }
            (Event::Truncate(tables), Some(commit)) => {
                for table in tables {
                    takers(&mut self.followers, table, commit).for_each(|follower| follower.mirror.truncate());
                }
            }
            (Event::Change { table, old, new }, Some(commit)) => {
                let width = old.iter().chain(&new).map(Vec::len).min().unwrap_or(0);
                for Follower { link, mirror, places, .. } in takers(&mut self.followers, table, commit) {
                    let places = match places {
                        Some(Ok(places)) if places.iter().all(|&place| place < width) => places,
                        Some(Err(reason)) => return Ok(Some(Misfit(mirror.table(), reason.clone()))),
                        _ => return Err(violation()),
                    };
                    for (index, (column, &place)) in link.shape.columns.iter().zip(&*places).enumerate() {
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
        for Follower { mirror, offset, .. } in self.followers.values_mut().flatten() {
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

fn takers(
    followers: &mut BTreeMap<u32, Vec<Follower>>,
    table: u32,
    commit: Lsn,
) -> impl Iterator<Item = &mut Follower> {
    followers.get_mut(&table).into_iter().flatten().filter(move |follower| commit >= follower.offset)
}
