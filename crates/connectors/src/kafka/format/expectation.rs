//! What a change event shows of the row that it meets, where its key alone may name the wrong one.
//!
//! Under `REPLICA IDENTITY USING INDEX`, a deletion has the columns of that index, and Debezium makes up a key of zeros. And under a
//! `DEFERRABLE` key, two rows may share a key until their transaction ends.

use super::record::{Presence, Reason, Record, set_option};

pub enum Expectation {
    /// Its key is free.
    NoRow,
    /// The row with its key has these values, by column.
    Row { values: Vec<(usize, String)>, may_be_absent: bool },
}

impl Expectation {
    /// That of a deletion, if its key may be made up. A table that lacks a part of its history may lack the row.
    pub fn of_deletion(before: &impl Record, may_be_absent: bool) -> Option<Self> {
        let key = &before.columns().key;
        let made_up = key.iter().filter(|&&column| before.may_be_made_up(column)).count();
        // Without a schema, a column's default looks like a logged value.
        if made_up == 0 || made_up < key.len() && !before.has_schema() {
            return None;
        }
        let logged = before.with(Presence::Value).filter(|&it| !key.contains(&it) && !before.may_be_made_up(it));
        let values = Vec::from_iter(logged.filter_map(|it| Some((it, before.text(it).ok()?.into_owned()))));
        let may_have_other_identity = !values.is_empty() || made_up == key.len() && before.unmatched_bytes() > 0;
        may_have_other_identity.then_some(Self::Row { values, may_be_absent })
    }

    /// Why the table is in doubt if this isn't met.
    pub fn reason(&self) -> Reason {
        match self {
            Self::NoRow => {
                "a row has taken a key that another still had, as a DEFERRABLE key allows, so rows may be missing \
                here. Update the renumbered rows upstream without changing their keys, and delete this reject"
                    .into()
            }
            Self::Row { .. } => format!(
                "this deletion isn't of the row that has its key. Debezium makes up a key under REPLICA IDENTITY USING INDEX. \
                 Give the table upstream the identity DEFAULT or FULL, update any row there that has this key of zeros, send \
                 a tombstone for each row that is gone, and delete this reject. If it is FULL already, {}",
                set_option("replica_identity = 'full'")
            ),
        }
    }
}
