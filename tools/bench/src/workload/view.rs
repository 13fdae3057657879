//! Views, each said twice: in SQL for the cluster, and as a [`Query`] for the oracle, which parses no SQL.

use std::ops::RangeInclusive;

use super::{Field, Kind, NULL, Table, Variant};

/// A materialized view of the workload.
#[derive(Clone, Debug)]
pub struct View {
    /// Its name.
    pub name: String,
    /// The statement that creates it.
    pub sql: String,
    /// The view that it reads, if it doesn't read tables.
    pub upstream: Option<&'static str>,
    pub(crate) query: Query,
}

/// A kind of standing view.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Family {
    FewGroups,
    Filter,
    SmallJoin,
    Distinct,
    TopN,
    ManyGroups,
    LargeJoin,
    /// The least id and the greatest amount in each of four groups.
    Extremes,
}

/// What a view holds, in terms of the tables.
#[derive(Clone, Debug)]
pub(crate) struct Query {
    pub(crate) from: Table,
    /// Inner joins, in order. Each is a foreign key of `from` or of a table joined before it.
    pub(crate) joins: Vec<Field>,
    /// A row must pass all of these.
    pub(crate) filter: Vec<Condition>,
    pub(crate) shape: Shape,
}

/// A test of a row. A NULL passes only `IsNull`.
#[derive(Clone, Debug)]
pub(crate) enum Condition {
    Between(Field, RangeInclusive<i64>),
    In(Field, Vec<i64>),
    NotIn(Field, Vec<i64>),
    IsNull(Field),
    Any(Vec<Condition>),
}

/// What becomes of the rows that pass the join and the filter.
#[derive(Clone, Debug)]
pub(crate) enum Shape {
    /// Up to four values of each.
    Rows(Vec<Term>),
    /// A row for each group: up to two keys, then up to two aggregates.
    Groups(Vec<Term>, Vec<Aggregate>),
    /// `(group, id, by)` for the three rows of each group that have the highest `by`, and then the lowest id.
    TopThree { group: Field, by: Field },
    /// `(value, count(counted))` for each value in one column of another shape.
    Tally { of: Box<Shape>, column: usize, counted: usize },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Term {
    Field(Field),
    Day(Field),
    Hour(Field),
    Difference(Field, Field),
    /// The quotient, rounded down.
    Bucket(Field, i64),
    Remainder(Field, i64),
    Multiple(Field, i64),
    Coalesce(Field, i64),
    /// NULL unless `tested` is above the bound.
    Case {
        tested: Field,
        above: i64,
        then: Field,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Aggregate {
    Count,
    Sum(Term),
    Min(Term),
    Max(Term),
}

impl Shape {
    /// `count(DISTINCT value)` for each group.
    pub(super) fn distinct(group: Field, value: Field) -> Self {
        Self::Tally {
            of: Box::new(Self::Groups(vec![Term::Field(group), Term::Field(value)], vec![])),
            column: 0,
            counted: 1,
        }
    }

    /// The field in its first column, if it has a group for about every row of a table and can be computed for some
    /// values of that field alone.
    pub(crate) fn wide_key(&self) -> Option<Field> {
        match self {
            Self::Groups(keys, _) => match keys[..] {
                [Term::Field(first)] if first.name() == "shipment_id" => Some(first),
                [Term::Field(first), Term::Field(second)]
                    if [first, second].iter().all(|it| it.name().ends_with("_id")) =>
                {
                    Some(first)
                }
                _ => None,
            },
            Self::Tally { of, column: 0, .. } => of.wide_key(),
            _ => None,
        }
    }

    /// What the values in each column stand for.
    pub(crate) fn kinds(&self, variant: Variant) -> Vec<Kind> {
        let kind = |term: &Term| match *term {
            Term::Field(field)
            | Term::Day(field)
            | Term::Hour(field)
            | Term::Difference(field, _)
            | Term::Multiple(field, _)
            | Term::Coalesce(field, _)
            | Term::Case { then: field, .. } => variant.kind(field),
            Term::Bucket(..) | Term::Remainder(..) => Kind::BigInt,
        };
        let kind_of_aggregate = |aggregate: &Aggregate| match aggregate {
            Aggregate::Count => Kind::BigInt,
            Aggregate::Sum(term) | Aggregate::Min(term) | Aggregate::Max(term) => kind(term),
        };
        match self {
            Self::Rows(terms) => terms.iter().map(kind).collect(),
            Self::Groups(keys, aggregates) => {
                keys.iter().map(kind).chain(aggregates.iter().map(kind_of_aggregate)).collect()
            }
            Self::TopThree { group, by } => [*group, by.table.id(), *by].map(|field| variant.kind(field)).into(),
            Self::Tally { of, column, .. } => vec![of.kinds(variant)[*column], Kind::BigInt],
        }
    }
}

impl View {
    /// The eight views of `quarrymint.sql`, in order.
    pub fn timed() -> Vec<Self> {
        use Aggregate::{Count, Min, Sum};
        use Table::{Bids, Carriers, Shipments, Tracking};
        let [carrier, shipment, bid, ping] = Table::ALL.map(|table| move |name| Term::Field(table.field(name)));
        let view = |name: &str, from: Table, join: Option<Table>, shape| {
            let sql = statements().find(|sql| sql.starts_with(&format!("CREATE MATERIALIZED VIEW {name} AS")));
            let query =
                Query { from, joins: Vec::from_iter(join.map(|to| from.foreign_key(to))), filter: Vec::new(), shape };
            Self { name: name.to_owned(), sql: sql.expect("a view of quarrymint.sql"), upstream: None, query }
        };

        let pings = Shape::Rows(["shipment_id", "seq", "carrier_id", "speed_kph"].map(ping).into());
        let mut speeding = view("speeding", Tracking, None, pings);
        speeding.query.filter = vec![Condition::Between(Tracking.field("speed_kph"), 123..=NULL - 1)];
        let carrier_bids = Shape::Groups(vec![bid("carrier_id"), bid("state")], vec![Count, Sum(bid("amount_cents"))]);
        let best_bid = Shape::Groups(vec![bid("shipment_id")], vec![Min(bid("amount_cents")), Count]);
        let spread = Term::Difference(Bids.field("amount_cents"), Shipments.field("price_cents"));
        let lane_market = Shape::Groups(vec![shipment("lane_id"), shipment("equipment")], vec![Count, Sum(spread)]);
        let day = Term::Day(Tracking.field("recorded_at"));
        let region_daily = Shape::Groups(vec![carrier("region"), day], vec![Count, Sum(ping("speed_kph"))]);
        let lane = Shipments.field("lane_id");
        let lane_top_loads = Shape::TopThree { group: lane, by: Shipments.field("price_cents") };
        let bid_depth = Shape::Tally { of: Box::new(best_bid.clone()), column: 2, counted: 2 };
        vec![
            speeding,
            view("carrier_bids", Bids, None, carrier_bids),
            view("best_bid", Bids, None, best_bid),
            view("lane_market", Bids, Some(Shipments), lane_market),
            view("region_daily", Tracking, Some(Carriers), region_daily),
            view("lane_shippers", Shipments, None, Shape::distinct(lane, Shipments.field("shipper_id"))),
            view("lane_top_loads", Shipments, None, lane_top_loads),
            Self { upstream: Some("best_bid"), ..view("bid_depth", Bids, None, bid_depth) },
        ]
    }

    /// One more to time under [`Variant::Retention`]: the deleted rows lead each of its four groups.
    pub(crate) fn oldest_bids() -> Self {
        let [state, id, amount] = ["state", "bid_id", "amount_cents"].map(|name| Term::Field(Table::Bids.field(name)));
        let shape = Shape::Groups(vec![state], vec![Aggregate::Min(id), Aggregate::Max(amount)]);
        let select = "SELECT state, min(bid_id) AS oldest, max(amount_cents) AS highest FROM bids GROUP BY state";
        Self {
            name: "oldest_bids".into(),
            sql: format!("CREATE MATERIALIZED VIEW oldest_bids AS {select}"),
            upstream: None,
            query: Query { from: Table::Bids, joins: Vec::new(), filter: Vec::new(), shape },
        }
    }

    /// One over the small table.
    pub(crate) fn of_carriers() -> Self {
        let [region, tier] = ["region", "tier"].map(|name| Term::Field(Table::Carriers.field(name)));
        let shape = Shape::Groups(vec![region], vec![Aggregate::Count, Aggregate::Sum(tier)]);
        let select = "SELECT region, count(*) AS n, sum(tier) AS tiers FROM carriers GROUP BY region";
        Self {
            name: "region_carriers".into(),
            sql: format!("CREATE MATERIALIZED VIEW region_carriers AS {select}"),
            upstream: None,
            query: Query { from: Table::Carriers, joins: Vec::new(), filter: Vec::new(), shape },
        }
    }

    /// The same view under a numbered name. The first copy is the view itself.
    pub(crate) fn copy(&self, number: usize) -> Self {
        let name = if number == 1 { self.name.clone() } else { format!("{}_{number}", self.name) };
        Self { sql: self.sql.replacen(&self.name, &name, 1), name, ..self.clone() }
    }

    /// The tables that its rows come from.
    pub(crate) fn tables(&self) -> impl Iterator<Item = Table> + use<> {
        [self.query.from].into_iter().chain(self.query.joins.clone().into_iter().map(Field::referenced))
    }
}

pub(super) fn statements() -> impl Iterator<Item = String> {
    let lines = include_str!("quarrymint.sql").lines().map(|line| line.split_once("--").map_or(line, |(code, _)| code));
    let script = lines.collect::<Vec<_>>().join("\n");
    script.split(';').map(|sql| sql.trim().to_owned()).collect::<Vec<_>>().into_iter()
}
