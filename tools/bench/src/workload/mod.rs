//! What the benchmark sends, as `quarrymint.sql` describes it.
//!
//! A table's keys are the numbers from 0. A row is a pure function of the seed, its key and its version: 0 in the
//! history, and n once the n-th change to the table has written it. The n-th change is itself a pure function of the
//! seed and n. So a table's contents follow from one number, the count of changes applied; or, where
//! several producers share its keys, from one for each.

mod batch;
mod day;
mod diverse;
pub(crate) mod draw;
mod sql;
mod standing;
mod table;
mod variant;
mod view;

use draw::{Zipf, hash, uniform};
use table::Draw;
pub use table::Table;
pub(crate) use table::{Field, Kind};
pub use variant::Variant;
pub use view::View;
pub(crate) use view::{Aggregate, Condition, Query, Shape, Term};

const CARRIERS: u64 = 50_000;
const SHIPPERS: u64 = 100_000;
const LANES: u64 = 5_000;
pub(crate) const PINGS_PER_SHIPMENT: u64 = 5;
pub(crate) const HOUR_SECONDS: i64 = 60 * 60;
pub(crate) const DAY_SECONDS: i64 = 24 * HOUR_SECONDS;
/// The value that stands for NULL. It sorts last, as NULL does.
pub(crate) const NULL: i64 = i64::MAX;

/// One instance of Quarrymint.
pub struct Workload {
    seed: u64,
    pub(crate) variant: Variant,
    /// How many live producers each table has.
    pub(crate) producers: usize,
    shipments: u64,
    carriers: Zipf,
    shippers: Zipf,
    lanes: Zipf,
}

/// For each table and each of its producers, how many of the table's changes that producer has come past.
pub(crate) type Applied = [Vec<u64>; 4];

/// One version of one key: all that it takes to make a row.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stamp {
    pub(crate) key: u64,
    pub(crate) version: u64,
}

/// One row sent to a table.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    pub(crate) stamp: Stamp,
    pub(crate) delete: bool,
}

impl Workload {
    /// A workload with `rows` rows of history in its three large tables.
    pub fn new(seed: u64, rows: u64) -> Self {
        let [carriers, shippers, lanes] = [CARRIERS, SHIPPERS, LANES].map(Zipf::new);
        Self {
            seed,
            variant: Variant::Standard,
            producers: 1,
            shipments: (rows / 10).max(1),
            carriers,
            shippers,
            lanes,
        }
    }

    /// The same workload in another variant.
    pub fn varied(self, variant: Variant) -> Self {
        Self { variant, ..self }
    }

    /// The same workload, with this many live producers for each table.
    pub(crate) fn sent_by(self, producers: usize) -> Self {
        Self { producers, ..self }
    }

    /// The one that sends all changes to a key, which keeps them in order.
    pub(crate) fn producer(&self, key: u64) -> usize {
        if self.producers == 1 { 0 } else { key as usize % self.producers }
    }

    /// How many rows a table has before any change.
    pub fn history(&self, table: Table) -> u64 {
        match table {
            Table::Carriers => CARRIERS,
            Table::Shipments => self.shipments,
            Table::Bids => self.shipments * 4,
            Table::Tracking => self.shipments * PINGS_PER_SHIPMENT,
        }
    }

    /// How many of the first `changes`, which took `seconds`, go to a table. Those to carriers come on top.
    pub(crate) fn share(table: Table, changes: u64, seconds: f64) -> u64 {
        match table {
            Table::Carriers => (seconds * 10.0) as u64,
            Table::Shipments => changes / 10,
            Table::Bids => changes * 3 / 10,
            Table::Tracking => changes * 6 / 10,
        }
    }

    /// How many keys a table has ever had, after this many changes to it.
    pub(crate) fn keys(&self, table: Table, changes: u64) -> u64 {
        self.history(table)
            + match table {
                _ if matches!(self.variant, Variant::Churn | Variant::Scattered) => 0,
                Table::Carriers => 0,
                _ if self.variant.only_grows(table) => changes,
                _ => changes.div_ceil(2),
            }
    }

    /// The change to a table that follows `before` others. An update that hits a deleted key brings it back.
    pub(crate) fn change(&self, table: Table, before: u64) -> Change {
        let keys = self.keys(table, before);
        let dice = |throw| hash(hash(hash(!self.seed, table as u64), before), throw);
        let inserts = self.keys(table, before + 1) > keys;
        let expires = !inserts && table != Table::Carriers && self.variant.expires_rows();
        let key = if inserts {
            keys
        } else if expires {
            before / 2
        } else if table != Table::Carriers && self.variant != Variant::Scattered && uniform(dice(0), 5) < 4 {
            keys - 1 - uniform(dice(1), keys.div_ceil(20))
        } else {
            uniform(dice(1), keys)
        };
        let delete = expires || !inserts && table != Table::Carriers && uniform(dice(2), 10) == 0;
        Change { stamp: Stamp { key, version: before + 1 }, delete }
    }

    /// One value of a row.
    #[inline(always)]
    pub(crate) fn value(&self, field: Field, stamp: Stamp) -> i64 {
        let drawn = self.drawn(field, stamp);
        let is_id = matches!(field.column().draw, Draw::Key | Draw::ShipmentOfPing | Draw::ShipmentOfBid);
        if is_id && field.table != Table::Carriers && drawn != NULL {
            self.variant.id(drawn as u64) as i64
        } else {
            drawn
        }
    }

    /// The same, but an id is given as the key of the row that it names.
    #[inline(always)]
    pub(crate) fn drawn(&self, field: Field, Stamp { key, version }: Stamp) -> i64 {
        let fixed = || hash(hash(self.seed, (field.table as u64) << 8 | field.index as u64), key);
        let fresh = || hash(fixed(), version);
        let history = || self.history(field.table);
        match (self.variant, field.column().draw) {
            // A bid never moves to another shipment.
            (Variant::Nulls | Variant::Diverse, Draw::ShipmentOfBid) if fixed().is_multiple_of(10) => return NULL,
            (Variant::Nulls | Variant::Diverse, Draw::ShipmentOfBid) => {}
            (Variant::Nulls | Variant::Diverse, _) if !field.is_key() && fresh().is_multiple_of(10) => return NULL,
            (Variant::HotKey, Draw::ShipmentOfBid) if fixed().is_multiple_of(3) => return 0,
            (Variant::HotKey, Draw::Carrier) => return self.carriers.draw_hot(fresh()) as i64,
            (Variant::HotKey, Draw::Lane) => return self.lanes.draw_hot(fresh()) as i64,
            _ => {}
        }
        (match field.column().draw {
            Draw::Key => key,
            Draw::ShipmentOfPing => key / PINGS_PER_SHIPMENT,
            Draw::SeqOfPing => key % PINGS_PER_SHIPMENT,
            // Any that existed when the bid was placed: a shipment is inserted for every three bids.
            Draw::ShipmentOfBid => {
                let inserted = key.saturating_sub(history()) / 3;
                let expired = if self.variant == Variant::Sliding { inserted } else { 0 };
                expired + uniform(fixed(), self.shipments + inserted - expired)
            }
            Draw::Clock => key * 365 * DAY_SECONDS as u64 / history(),
            Draw::Fixed => fixed(),
            Draw::Uniform(low, high) => return low + uniform(fresh(), (high - low + 1) as u64) as i64,
            Draw::Carrier => self.carriers.draw(fresh()),
            Draw::Shipper => self.shippers.draw(fresh()),
            Draw::Lane => self.lanes.draw(fresh()),
        }) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_near(count: usize, of: usize, share: f64) {
        let found = count as f64 / of as f64;
        assert!((found / share - 1.0).abs() < 0.05, "a share of {found}, not {share}");
    }

    #[test]
    fn changes_come_in_the_stated_mix() {
        let workload = Workload::new(1, 10_000_000);
        let (mut inserts, mut deletes, mut recent) = (0, 0, 0);
        for before in 0..200_000 {
            let (change, keys) = (workload.change(Table::Bids, before), workload.keys(Table::Bids, before));
            assert!(change.stamp.key <= keys);
            inserts += usize::from(change.stamp.key == keys);
            deletes += usize::from(change.delete);
            recent += usize::from((keys * 95 / 100..keys).contains(&change.stamp.key));
        }
        assert_near(inserts, 200_000, 0.5);
        assert_near(deletes, 200_000, 0.05);
        assert_near(recent, 100_000, 0.8 + 0.2 * 0.05);
    }

    #[test]
    fn retention_deletes_the_oldest_row_for_each_new_one() {
        let workload = Workload::new(1, 1000).varied(Variant::Retention);
        let changes = (0..4).map(|before| workload.change(Table::Tracking, before)).map(|it| (it.stamp.key, it.delete));
        assert_eq!(Vec::from_iter(changes), [(500, false), (0, true), (501, false), (1, true)]);
    }

    #[test]
    fn scattered_changes_favour_no_keys() {
        let workload = Workload::new(1, 10_000_000).varied(Variant::Scattered);
        let keys = (0..200_000).map(|before| workload.change(Table::Bids, before).stamp.key);
        assert_near(keys.filter(|key| (3_800_000..).contains(key)).count(), 200_000, 0.05);
    }

    #[test]
    fn lanes_follow_zipf() {
        let workload = Workload::new(1, 10_000_000);
        let lane = |key| workload.value(Table::Shipments.field("lane_id"), Stamp { key, version: 0 });
        let total: f64 = (1..=LANES).map(|rank| (rank as f64).powf(-1.1)).sum();
        for rank in [1, 2, 10] {
            let count = (0..500_000).filter(|&key| lane(key) == rank - 1).count();
            assert_near(count, 500_000, (rank as f64).powf(-1.1) / total);
        }
    }
}
