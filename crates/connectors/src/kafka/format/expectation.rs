//! What a change event shows of the row that it meets, where its key alone may name the wrong one.
//!
//! Under `REPLICA IDENTITY USING INDEX`, a deletion has the columns of that index, and Debezium makes up a key of zeros. And under a
//! `DEFERRABLE` key, two rows may share a key until their transaction ends.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::debezium::Event;
use super::history::History;
use super::options::Identity;
use super::position::Position;
use super::record::{Presence, Reason, Record, set_option};

/// The most keys of one transaction's insertions that are remembered.
const MAX_INSERTED: usize = 64 << 10;

pub enum Expectation {
    /// Its key is free.
    NoRow,
    /// The row with its key has these values, by column. It `is_new` if this transaction may have inserted one.
    /// The values `may_be_defaults`, which Debezium makes up for columns that the log lacks, and which only a schema shows.
    Row { values: Vec<(usize, String)>, may_be_absent: bool, may_be_defaults: bool, is_new: bool },
}

/// Finds the expectations of one table's events.
pub struct Expectations {
    /// The table's replica identity upstream, if that is declared.
    identity: Option<Identity>,
    /// Whether its options let the table lack rows that upstream has.
    may_lack_rows: bool,
    /// The time of the latest commit, and hashes of the keys that were inserted then.
    inserted: (u64, HashSet<u64>),
    /// Whether that transaction has inserted other keys too: too many to remember, or before this reader began.
    has_forgotten_keys: bool,
    /// That of the last event that was sure to be no repeat.
    last_new: Position,
}

impl Expectations {
    pub fn new(identity: Option<Identity>, may_lack_rows: bool) -> Self {
        Self {
            identity,
            may_lack_rows,
            inserted: Default::default(),
            has_forgotten_keys: false,
            last_new: Position::default(),
        }
    }

    /// That of an event which isn't in the `history` yet. One that may be a repeat has none.
    pub fn of<R: Record>(&mut self, event: &Event<R>, is_new_key: bool, history: &mut History) -> Option<Expectation> {
        let at = event.position.filter(|at| at.is_exact() && !event.may_be_repeated)?;
        // Insertions share their position with the deletion of their old key, or with each other.
        let is_new = history.is_new(at) || event.op == "c" && at == self.last_new;
        self.last_new = is_new.then_some(at)?;
        if self.inserted.0 != at.time_ms || self.inserted.1.len() == MAX_INSERTED {
            self.inserted = (at.time_ms, HashSet::new());
            self.has_forgotten_keys = history.last_insertion_ms == at.time_ms;
        }
        match (event.op, &event.before, &event.after) {
            ("d", Some(before), _) => self.of_deletion(before),
            ("c", _, Some(after)) => {
                self.inserted.1.insert(key_hash(after));
                history.last_insertion_ms = at.time_ms;
                is_new_key.then_some(Expectation::NoRow)
            }
            _ => None,
        }
    }

    fn of_deletion(&self, before: &impl Record) -> Option<Expectation> {
        let key = &before.columns().key;
        let logged = || before.with(Presence::Value).filter(|&it| !key.contains(&it) && !before.may_be_made_up(it));
        let made_up = key.iter().filter(|&&column| before.may_be_made_up(column)).count();
        let has_full_identity = self.identity == Some(Identity::Full);
        let has_other_identity = !has_full_identity
            && (before.has_schema() || self.identity.is_none())
            && match made_up == key.len() {
                true => logged().next().is_some() || before.unmatched_bytes() > 0,
                false => made_up > 0 && before.has_schema() && logged().next().is_some(),
            };
        let is_surely_new = self.inserted.1.contains(&key_hash(before));
        let is_new = (is_surely_new || self.has_forgotten_keys)
            && (has_full_identity || before.has_schema())
            && logged().next().is_some();
        // An older row may lack the values of a column that was added later.
        let is_compared =
            |&it: &usize| has_other_identity || is_surely_new || !before.columns().all[it].declared.is_partial;
        (has_other_identity || is_new).then(|| Expectation::Row {
            values: logged()
                .filter(is_compared)
                .filter_map(|it| Some((it, before.text(it).ok()?.into_owned())))
                .collect(),
            may_be_absent: self.may_lack_rows && !has_other_identity,
            may_be_defaults: has_other_identity && !before.has_schema() && before.unmatched_bytes() == 0,
            is_new: !has_other_identity,
        })
    }
}

fn key_hash(row: &impl Record) -> u64 {
    let mut hasher = DefaultHasher::new();
    row.columns().key.iter().for_each(|&column| row.text(column).ok().hash(&mut hasher));
    hasher.finish()
}

impl Expectation {
    /// Why the table is in doubt if this isn't met.
    pub fn reason(&self) -> Reason {
        match self {
            Self::NoRow | Self::Row { is_new: true, .. } => {
                "a row has taken a key that another still had, as a DEFERRABLE key allows, so rows may be missing \
                here. Update those rows upstream without changing their keys, and delete this reject"
                    .into()
            }
            Self::Row { .. } => format!(
                "this deletion isn't of the row that has its key. Debezium makes up a key under REPLICA IDENTITY USING INDEX. \
                 Give the table upstream the identity DEFAULT or FULL, update any row there that has this key of zeros, send \
                 a tombstone for each row that is gone, and delete this reject. If it is one of those already, {}, or 'default'",
                set_option("replica_identity = 'full'")
            ),
        }
    }
}
