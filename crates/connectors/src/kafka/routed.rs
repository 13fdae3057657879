//! Topics to which Debezium routes several tables, such as shards. Their keys should be distinct, and this notices where they aren't.
//!
//! > While two upstream tables have a row with one key, the table has a reject.
//!
//! A key's [stamp](super::stamps) names its *owner*: the upstream table whose row it has. A row of another table *displaces* that row,
//! and a deletion from another table removes nothing. The reject goes once the displaced row is deleted, as it is when a row moves between
//! two tables, in whichever order the halves arrive. A later session doesn't know which row a reject stands for, and leaves it to the user.

use std::collections::HashMap;

use super::row_key::RowKey;
use super::stamps::{BYTES_PER_KEY, Place};
use super::upstream_table::UpstreamTable;

pub const SHARED_KEY: &str = "two upstream tables that are routed to this topic have a row with this message's key, so \
    one of the rows is missing here. Follow each table by a topic of its own, and combine them in a view. If the table was \
    only renamed, or their keys are distinct by now, have those rows sent again, send a tombstone for each that is gone, and \
    delete these rejects";

/// The rows that have been displaced in this session, by their keys and tables. Each has its reject, until it has been deleted.
#[derive(Default)]
pub struct Displaced {
    rows: HashMap<(RowKey, UpstreamTable), Option<Place>>,
    /// About what they take in memory.
    pub bytes: usize,
}

impl Displaced {
    /// Notes a displaced row, and the place of the message that shows it. Returns whether that needs a reject, as the row has none.
    pub fn add(&mut self, key: &[u8], table: UpstreamTable, place: Place) -> bool {
        if !table.is_in_key() {
            return true;
        }
        let reject = self.rows.entry((key.into(), table)).or_insert_with(|| {
            self.bytes += key.len() + BYTES_PER_KEY;
            None
        });
        *reject.get_or_insert(place) == place
    }

    /// Notes that a row is no longer missing. Returns `None` if it was never displaced, and otherwise any reject that it still has.
    pub fn settle(&mut self, key: &[u8], table: UpstreamTable) -> Option<Option<Place>> {
        (!self.rows.is_empty()).then(|| self.rows.get_mut(&(key.into(), table)).map(Option::take))?
    }
}
