//! The standing views of [`Variant::Diverse`](super::Variant::Diverse): the standard families, but each view draws its own keys,
//! expressions and conditions, so that few have any of them in common.
//!
//! The draws depend on a view's number and not on the seed, so that runs compare.

use super::draw::{hash, uniform};
use super::table::Draw;
use super::view::Family;
use super::{Aggregate, Condition, Field, Kind, Query, Shape, Table, Term};
use Table::{Bids, Carriers, Shipments, Tracking};

/// The columns of a table, by what views do with them.
struct Roles {
    /// Those with a handful of values.
    categories: &'static [&'static str],
    /// Those with thousands of values, of which a few are far more common than the rest.
    entities: &'static [&'static str],
    /// Those that are summed and ranked.
    measures: &'static [&'static str],
    /// Those that are compared with bounds, or cut into buckets.
    ranges: &'static [&'static str],
    time: &'static str,
}

fn roles(table: Table) -> Roles {
    match table {
        Shipments => Roles {
            categories: &["status", "equipment"],
            entities: &["lane_id", "carrier_id", "shipper_id"],
            measures: &["price_cents", "weight_kg"],
            ranges: &["price_cents", "weight_kg"],
            time: "created_at",
        },
        Bids => Roles {
            categories: &["state"],
            entities: &["carrier_id"],
            measures: &["amount_cents"],
            ranges: &["amount_cents"],
            time: "placed_at",
        },
        Tracking => Roles {
            categories: &["seq"],
            entities: &["carrier_id"],
            measures: &["speed_kph"],
            ranges: &["lat", "lon", "speed_kph"],
            time: "recorded_at",
        },
        Carriers => unreachable!("standing views are spread over the large tables"),
    }
}

/// The query of the `number`-th view.
pub(super) fn query(family: Family, from: Table, number: usize) -> Query {
    let mut dice = Dice { state: number as u64 };
    let roles = roles(from);
    let (entity, measure) = (dice.field(from, roles.entities), dice.field(from, roles.measures));
    let (join, shape) = match family {
        Family::FewGroups => {
            let keys = match dice.between(0, 3) {
                0 => vec![dice.fine_key(from)],
                1 => vec![Term::Field(entity), dice.coarse_key(from)],
                _ => vec![dice.fine_key(from), dice.coarse_key(from)],
            };
            (None, Shape::Groups(keys, dice.totals(from)))
        }
        Family::Filter => (None, Shape::Rows(vec![Term::Field(from.id()), Term::Field(entity), dice.measure(from)])),
        Family::SmallJoin => {
            let keys = vec![Term::Field(dice.field(Carriers, &["region", "tier"])), dice.coarse_key(from)];
            (Some(Carriers), Shape::Groups(keys, dice.totals(from)))
        }
        Family::Distinct => {
            let pairs = Shape::Groups(vec![dice.fine_key(from), Term::Field(entity)], Vec::new());
            (None, Shape::Tally { of: Box::new(pairs), column: 0, counted: 1 })
        }
        Family::TopN => (None, Shape::TopThree { group: entity, by: measure }),
        Family::ManyGroups | Family::Extremes => {
            let extreme = dice.pick(&[Aggregate::Min, Aggregate::Max])(dice.measure(from));
            (None, Shape::Groups(vec![Term::Field(from.field("shipment_id"))], vec![extreme, Aggregate::Count]))
        }
        Family::LargeJoin => {
            (Some(Shipments), Shape::Groups(vec![dice.fine_key(Shipments), dice.coarse_key(from)], dice.totals(from)))
        }
    };
    let joins = Vec::from_iter(join.map(|to| from.foreign_key(to)));
    Query { from, joins, filter: dice.filter(from, family == Family::Filter), shape }
}

/// A series of draws for one view.
struct Dice {
    state: u64,
}

impl Dice {
    fn between(&mut self, low: i64, high: i64) -> i64 {
        self.state = hash(self.state, 0);
        low + uniform(self.state, (high - low + 1) as u64) as i64
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.between(0, choices.len() as i64 - 1) as usize]
    }

    fn field(&mut self, table: Table, names: &[&str]) -> Field {
        table.field(self.pick(names))
    }

    /// A column of evenly spread values, with the least and the greatest.
    fn range(&mut self, table: Table) -> (Field, i64, i64) {
        let field = self.field(table, roles(table).ranges);
        let Draw::Uniform(low, high) = field.column().draw else { unreachable!("ranges are of uniform columns") };
        (field, low, high)
    }

    /// A key with about `count` values.
    fn buckets(&mut self, table: Table, count: i64) -> Term {
        let (field, low, high) = self.range(table);
        let width = ((high - low) / count).max(2);
        // Sixteenths of a degree are exact as floats, so no value is rounded across a bucket's edge.
        Term::Bucket(field, if matches!(field.kind(), Kind::Degrees) { (width / 625).max(1) * 625 } else { width })
    }

    /// A key with up to a dozen values.
    fn coarse_key(&mut self, table: Table) -> Term {
        match (self.between(0, 3), self.between(3, 12)) {
            (0, count) => Term::Remainder(table.id(), count),
            (1, count) => self.buckets(table, count),
            _ => Term::Field(self.field(table, roles(table).categories)),
        }
    }

    /// A key with dozens to thousands of values.
    fn fine_key(&mut self, table: Table) -> Term {
        match (self.between(0, 5), self.between(20, 500)) {
            (0, _) => Term::Day(table.field(roles(table).time)),
            (1, _) => Term::Hour(table.field(roles(table).time)),
            (2, count) => Term::Remainder(table.field("shipment_id"), count),
            (_, count) => self.buckets(table, count),
        }
    }

    fn measure(&mut self, table: Table) -> Term {
        let field = self.field(table, roles(table).measures);
        match self.between(0, 3) {
            0 => Term::Field(field),
            1 => Term::Multiple(field, self.between(2, 99)),
            2 => Term::Coalesce(field, self.between(1, 99)),
            _ => {
                let (tested, low, high) = self.range(table);
                Term::Case { tested, above: self.between(low, high), then: field }
            }
        }
    }

    fn totals(&mut self, table: Table) -> Vec<Aggregate> {
        let first = if self.between(0, 2) == 0 { Aggregate::Sum(self.measure(table)) } else { Aggregate::Count };
        vec![first, Aggregate::Sum(self.measure(table))]
    }

    /// A condition that this many thousandths of a column's values pass.
    fn within(&mut self, table: Table, thousandths: i64) -> Condition {
        let (field, low, high) = self.range(table);
        let width = (high - low) * thousandths / 1000;
        let start = self.between(low, high - width);
        Condition::Between(field, start..=start + width)
    }

    /// Conditions that some 2% to 60% of the rows pass, or up to 1% if the filter `is_narrow`.
    fn filter(&mut self, table: Table, is_narrow: bool) -> Vec<Condition> {
        let thousandths = if is_narrow { self.between(1, 10) } else { self.between(50, 600) };
        let (range, roles) = (self.within(table, thousandths), roles(table));
        let (category, entity) = (self.field(table, roles.categories), self.field(table, roles.entities));
        match self.between(0, if is_narrow { 3 } else { 4 }) {
            0 => vec![range],
            1 => vec![range, Condition::In(category, vec![self.between(0, 1), self.between(2, 3)])],
            2 => vec![range, Condition::NotIn(entity, (0..3).map(|_| self.between(0, 40)).collect())],
            3 => vec![Condition::Any([(); 2].map(|()| self.within(table, thousandths / 2)).into())],
            _ => vec![Condition::Any(vec![range, Condition::IsNull(entity)])],
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::super::{Variant, Workload};
    use super::*;

    #[test]
    fn most_grouped_views_have_a_key_of_their_own() {
        let keys = |variant| {
            let views = Workload::new(1, 1000).varied(variant).standing_views(900).concat();
            let keys = views.iter().filter_map(|view| match &view.query.shape {
                Shape::Groups(keys, _) => Some(format!("{keys:?}")),
                _ => None,
            });
            keys.collect::<HashSet<_>>().len()
        };
        assert!(keys(Variant::Standard) < 30);
        assert!(keys(Variant::Diverse) > 400, "{}", keys(Variant::Diverse));
    }
}
