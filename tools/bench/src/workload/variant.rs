//! Variants of the workload: the same rows and views, each with one thing that an engine might have come to rely on
//! taken away.
//!
//! A variant changes how values are drawn or typed, or adds columns that change no view's rows. So one oracle checks all.

use super::draw::hash;
use super::{Field, Kind, Table};

/// How many columns the large tables have when they are wide.
const WIDE_COLUMNS: usize = 40;
const DEPOTS: u64 = 64;
const SCRAMBLED: u64 = (1 << 48) - 1;

/// How the data differs from `quarrymint.sql`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Variant {
    /// Not at all
    #[default]
    Standard,
    /// Every id is a text of 16 characters
    TextKeys,
    /// The keys of the large tables, and the joins and groups by shipment, begin with one of 64 depots
    CompositeKeys,
    /// The ids of shipments and bids arrive in random order, and are sparse
    RandomOrder,
    /// The large tables have 40 columns
    Wide,
    /// Outside the primary keys, one value in ten is NULL
    Nulls,
    /// One shipment has a third of the bids, and one carrier and one lane a third of all rows
    HotKey,
    /// Every change is an update or a delete, so the tables don't grow
    Churn,
    /// The same, but every id is a text, and every key is as likely to change as any other
    Scattered,
    /// Every insert is followed by the deletion of the oldest row, and some views keep the least id of large groups
    Retention,
    /// The same, but new bids are only on shipments that are still there, so that joins keep their size for hours
    Sliding,
    /// The standing views share few keys, expressions or filters. Carriers and shippers have text ids, amounts are
    /// numerics, and one value in ten is NULL
    Diverse,
}

/// A column that only a variant has.
pub(super) struct Extra {
    pub(super) name: String,
    pub(super) kind: Kind,
    /// Its values are below this.
    values: u64,
    /// The column that its value is a function of.
    pub(super) follows: Field,
}

impl Extra {
    pub(super) fn value(&self, place: usize, followed: i64) -> i64 {
        (hash(followed as u64, place as u64) % self.values) as i64
    }
}

impl Variant {
    /// Whether every insert is followed by the deletion of the oldest row.
    pub(crate) fn expires_rows(self) -> bool {
        matches!(self, Self::Retention | Self::Sliding)
    }

    /// What a column's values stand for.
    pub(crate) fn kind(self, field: Field) -> Kind {
        match self {
            Self::TextKeys | Self::Scattered if field.name().ends_with("_id") => Kind::Code,
            Self::Diverse if matches!(field.name(), "carrier_id" | "shipper_id") => Kind::Code,
            Self::Diverse if field.name().ends_with("_cents") => Kind::Numeric,
            _ => field.kind(),
        }
    }

    /// Whether a table gets nothing but inserts.
    pub(crate) fn only_grows(self, table: Table) -> bool {
        table == Table::Tracking && !matches!(self, Self::Churn | Self::Scattered) && !self.expires_rows()
    }

    /// The id of the shipment or bid that has this key. No two keys share one, since each step can be undone.
    pub(super) fn id(self, key: u64) -> u64 {
        let step = |bits: u64, odd: u64| (bits ^ (bits >> 24)).wrapping_mul(odd) & SCRAMBLED;
        if self == Self::RandomOrder { [0x9e37_79b9_7f4b, 0xbf58_476d_1ce5].into_iter().fold(key, step) } else { key }
    }

    pub(super) fn extras(self, table: Table) -> Vec<Extra> {
        match self {
            _ if table == Table::Carriers => Vec::new(),
            Self::CompositeKeys => {
                vec![Extra {
                    name: "depot".into(),
                    kind: Kind::Int,
                    values: DEPOTS,
                    follows: table.field("shipment_id"),
                }]
            }
            Self::Wide => {
                let kinds = [
                    (Kind::Int, 1000),
                    (Kind::BigInt, 1_000_000),
                    (Kind::Label(&["north", "south", "east", "west"]), 4),
                    (Kind::Degrees, 900_000),
                    (Kind::Code, 10_000),
                ];
                let follows = table.field(if table == Table::Tracking { "lon" } else { table.id().name() });
                let columns = (table.fields().count()..WIDE_COLUMNS).zip(kinds.into_iter().cycle());
                columns
                    .map(|(at, (kind, values))| Extra { name: format!("extra_{at}"), kind, values, follows })
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// The statement that creates a table.
    pub(crate) fn definition(self, table: Table) -> String {
        let fields = table.fields().map(|field| (field.name().to_owned(), self.kind(field)));
        let extras = self.extras(table).into_iter().map(|extra| (extra.name, extra.kind));
        let columns: String = fields.chain(extras).map(|(name, kind)| format!("{name} {}, ", kind.sql())).collect();
        let depot = (self == Self::CompositeKeys && table != Table::Carriers).then_some("depot");
        let key = depot.into_iter().chain(table.fields().filter(|field| field.is_key()).map(Field::name));
        format!("CREATE TABLE {} ({columns}PRIMARY KEY ({}))", table.name(), key.collect::<Vec<_>>().join(", "))
    }

    /// The statement that creates a view, given the standard one.
    pub(crate) fn rewrite(self, sql: &str) -> String {
        if self != Self::CompositeKeys {
            return sql.to_owned();
        }
        // A shipment has one depot, so these change no rows.
        let edits = [
            ("ON s.shipment_id", "ON s.depot = b.depot AND s.shipment_id"),
            ("= bids.shipment_id", "= bids.shipment_id AND shipments.depot = bids.depot"),
            ("= tracking.shipment_id", "= tracking.shipment_id AND shipments.depot = tracking.depot"),
            ("GROUP BY shipment_id", "GROUP BY depot, shipment_id"),
        ];
        edits.into_iter().fold(sql.to_owned(), |sql, (old, new)| sql.replace(old, new))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::super::view::statements;
    use super::super::{NULL, Stamp, View, Workload};
    use super::*;

    fn values(variant: Variant, table: Table, column: &str) -> Vec<i64> {
        let workload = Workload::new(1, 1_000_000).varied(variant);
        (0..100_000).map(|key| workload.value(table.field(column), Stamp { key, version: 0 })).collect()
    }

    fn assert_share(values: &[i64], wanted: i64, share: f64) {
        let found = values.iter().filter(|&&value| value == wanted).count() as f64 / values.len() as f64;
        assert!((found - share).abs() < 0.01, "a share of {found}, not {share}");
    }

    #[test]
    fn the_standard_tables_are_those_of_the_script() {
        let columns = |sql: &str| sql.replace("PRIMARY KEY", "").split_whitespace().collect::<String>();
        for (table, script) in Table::ALL.into_iter().zip(statements()) {
            let ours = Variant::Standard.definition(table);
            let (ours, _key) = ours.split_once(", PRIMARY KEY").unwrap();
            assert!(columns(&script).starts_with(&columns(ours)), "{ours}");
        }
    }

    #[test]
    fn each_variant_is_what_it_says() {
        let ids = values(Variant::RandomOrder, Table::Bids, "bid_id");
        assert_eq!(ids.iter().collect::<HashSet<_>>().len(), ids.len());
        assert!((45_000..55_000).contains(&ids.windows(2).filter(|pair| pair[0] < pair[1]).count()));
        assert_share(&values(Variant::Nulls, Table::Bids, "amount_cents"), NULL, 0.1);
        assert_share(&values(Variant::Nulls, Table::Tracking, "seq"), NULL, 0.0);
        assert_share(&values(Variant::HotKey, Table::Bids, "shipment_id"), 0, 1.0 / 3.0);
        assert_share(&values(Variant::HotKey, Table::Tracking, "carrier_id"), 0, 1.0 / 3.0);
        assert_eq!(Variant::Wide.definition(Table::Bids).matches(", ").count(), 40);
        let by_depot = View::timed().into_iter().filter(|view| Variant::CompositeKeys.rewrite(&view.sql) != view.sql);
        assert_eq!(by_depot.map(|view| view.name).collect::<Vec<_>>(), ["best_bid", "lane_market"]);
    }
}
