//! The standing views: variations on the timed ones, in a fixed mix, each with a filter of its own.
//!
//! Their shapes and the shares of rows that they pass depend only on how many there are, so that runs compare. The
//! seed decides which rows those are.

use super::draw::{hash, uniform};
use super::table::Draw;
use super::view::Family;
use super::{Aggregate, Condition, Field, Kind, Query, Shape, Table, Term, Variant, View, Workload, diverse};
use Table::{Bids, Carriers, Shipments, Tracking};

/// Under retention, this many of the views are [`Family::Extremes`], and half of them at most.
const EXTREMES: usize = 12;

/// Each family's name, its percentage of the views, and the tables that it takes in turn.
pub(super) const MIX: [(Family, &str, usize, &[Table]); 8] = [
    (Family::FewGroups, "few_groups", 60, &[Bids, Tracking, Shipments]),
    (Family::Filter, "filter", 15, &[Tracking, Shipments, Bids]),
    (Family::SmallJoin, "small_join", 10, &[Tracking, Bids, Shipments]),
    (Family::Distinct, "distinct", 5, &[Shipments, Bids, Tracking]),
    (Family::TopN, "top_n", 5, &[Shipments, Bids]),
    (Family::ManyGroups, "many_groups", 3, &[Bids, Tracking]),
    (Family::LargeJoin, "large_join", 2, &[Bids]),
    (Family::Extremes, "extremes", 0, &[Bids]),
];

/// The columns of a table that views filter, sum and group by.
struct Roles {
    filter: &'static str,
    measures: &'static [&'static str],
    /// The first has only a handful of groups.
    groups: &'static [&'static [&'static str]],
}

fn roles(table: Table) -> Roles {
    match table {
        Shipments => Roles {
            filter: "price_cents",
            measures: &["price_cents", "weight_kg"],
            groups: &[
                &["status", "equipment"],
                &["lane_id"],
                &["carrier_id", "status"],
                &["created_at", "equipment"],
                &["lane_id", "equipment"],
                &["shipper_id"],
                &["created_at", "status"],
            ],
        },
        Bids => Roles {
            filter: "amount_cents",
            measures: &["amount_cents"],
            groups: &[&["state"], &["carrier_id"], &["placed_at", "state"], &["carrier_id", "state"], &["placed_at"]],
        },
        Tracking => Roles {
            filter: "lat",
            measures: &["speed_kph"],
            groups: &[
                &["seq"],
                &["carrier_id"],
                &["recorded_at"],
                &["speed_kph", "seq"],
                &["carrier_id", "seq"],
                &["recorded_at", "seq"],
            ],
        },
        Carriers => unreachable!("standing views are spread over the large tables"),
    }
}

impl Workload {
    /// This many standing views, in one list for each family. The first view of all is the smallest.
    pub fn standing_views(&self, count: usize) -> Vec<Vec<View>> {
        // Each view goes to a family that has none yet, or else to the one furthest below its share.
        let mut families = vec![Vec::new(); MIX.len()];
        let extremes = if self.variant.expires_rows() { EXTREMES.min(count / 2) } else { 0 };
        let (mixed, last) = (count - extremes, MIX.len() - 1);
        for number in 0..count {
            let need = |&at: &usize| {
                let have = families[at].len();
                (have == 0, (MIX[at].2 * mixed) as i64 - have as i64 * 100)
            };
            let at = if number < mixed { (0..last).max_by_key(need).expect("a family") } else { last };
            let view = self.standing_view(at, families[at].len(), number);
            families[at].push(view);
        }
        families.retain(|views| !views.is_empty());
        families
    }

    /// The `turn`-th view of a family, which is the `number`-th of all.
    fn standing_view(&self, family: usize, turn: usize, number: usize) -> View {
        self.view_of(format!("standing_{}_{turn}", MIX[family].1), self.family_query(family, turn, number))
    }

    /// A view with this name and query.
    pub(super) fn view_of(&self, name: String, query: Query) -> View {
        let sql = self.variant.rewrite(&format!("CREATE MATERIALIZED VIEW {name} AS {}", self.variant.select(&query)));
        View { sql, name, upstream: None, query }
    }

    /// The `turn`-th query of a family, with a filter that is picked by `number`.
    pub(super) fn family_query(&self, family: usize, turn: usize, number: usize) -> Query {
        let (family, _, _, tables) = MIX[family];
        let (from, variant) = (tables[turn % tables.len()], turn / tables.len());
        if self.variant == Variant::Diverse {
            return diverse::query(family, from, number);
        }
        let roles = roles(from);
        let measure = from.field(roles.measures[variant % roles.measures.len()]);
        let keys = |table: Table, names: &[&str]| names.iter().map(|name| key(table.field(name))).collect();
        let totals = vec![Aggregate::Count, Aggregate::Sum(Term::Field(measure))];
        let (group, other) = if from == Shipments { ("lane_id", "carrier_id") } else { ("carrier_id", "shipment_id") };
        let (group, other) = (from.field(group), from.field(other));

        let (join, shape) = match family {
            Family::FewGroups => (None, Shape::Groups(keys(from, roles.groups[variant % roles.groups.len()]), totals)),
            Family::Filter => {
                let extra = from.field(roles.groups[variant % 2][0]);
                (None, Shape::Rows([from.id(), measure, extra].map(Term::Field).into()))
            }
            Family::SmallJoin => {
                let by = [Carriers.field(["region", "tier"][variant % 2]), from.field(roles.groups[0][0])];
                (Some(Carriers), Shape::Groups(by.map(key).into(), totals))
            }
            Family::Distinct => (None, Shape::distinct(group, other)),
            Family::TopN => (None, Shape::TopThree { group, by: measure }),
            Family::ManyGroups => {
                let aggregates = vec![Aggregate::Min(Term::Field(measure)), Aggregate::Count];
                (None, Shape::Groups(keys(from, &["shipment_id"]), aggregates))
            }
            Family::Extremes => {
                let aggregates = vec![Aggregate::Min(Term::Field(from.id())), Aggregate::Max(Term::Field(measure))];
                (None, Shape::Groups(keys(from, roles.groups[0]), aggregates))
            }
            Family::LargeJoin => {
                let by = ["lane_id", ["status", "equipment"][variant % 2]];
                (Some(Shipments), Shape::Groups(keys(Shipments, &by), totals))
            }
        };

        let joins = Vec::from_iter(join.map(|to| from.foreign_key(to)));
        Query { from, joins, filter: vec![self.filter(from, number, family == Family::Filter)], shape }
    }

    /// The `number`-th range filter on a table. It passes 5% to 50% of the rows, or 0.1% to 1% if it `is_narrow`.
    pub(super) fn filter(&self, table: Table, number: usize, is_narrow: bool) -> Condition {
        // Steps of the golden ratio spread the shares evenly over their range, and never repeat.
        let step = ((number + 1) as f64 * 0.618_033_988_749_895).fract();
        let share = if is_narrow { 0.001 + 0.009 * step } else { 0.05 + 0.45 * step };
        let field = table.field(roles(table).filter);
        let Draw::Uniform(low, high) = field.column().draw else { unreachable!("filters are on uniform columns") };
        let width = ((high - low) as f64 * share) as i64;
        let start = low + uniform(hash(self.seed, number as u64), (high - low - width) as u64) as i64;
        Condition::Between(field, start..=start + width)
    }
}

/// Timestamps are grouped by their day.
pub(super) fn key(field: Field) -> Term {
    if matches!(field.kind(), Kind::Timestamp) { Term::Day(field) } else { Term::Field(field) }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn families_get_their_shares_and_one_each_at_least() {
        let sizes = |count| Workload::new(1, 1000).standing_views(count).iter().map(Vec::len).collect::<Vec<_>>();
        assert_eq!(sizes(900), [540, 135, 90, 45, 45, 27, 18]);
        assert_eq!(sizes(30), [18, 4, 3, 1, 2, 1, 1]);
        assert_eq!(sizes(7), [1; 7]);
    }

    #[test]
    fn no_two_are_the_same() {
        let views = Workload::new(1, 1000).standing_views(900).concat();
        assert_eq!(views.iter().map(|view| Variant::Standard.select(&view.query)).collect::<HashSet<_>>().len(), 900);
    }
}
