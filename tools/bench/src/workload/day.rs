//! A day's new views: forty, no two alike, in the order in which they arrive.

use super::standing::{MIX, key};
use super::{Aggregate, Query, Shape, Table, Term, View, Workload};
use Table::{Bids, Carriers, Shipments, Tracking};

const COUNT: usize = 40;
/// The number of the first filter. It is above any standing view's, so that no new view repeats one of those.
const FIRST_FILTER: usize = 1 << 20;

impl Workload {
    /// The views of `quarrymint.sql` that read tables, eight joins of three tables, and variations on the standing
    /// families. Every five in a row include one of each of those three sorts, while they last.
    pub(crate) fn day_views(&self) -> Vec<View> {
        let mut timed = View::timed().into_iter().filter(|view| view.upstream.is_none());
        let families = Vec::from_iter((0..MIX.len()).filter(|&family| MIX[family].2 > 0));
        let mut variations = (0..).map(|count| {
            let (family, turn) = (families[count % families.len()], count / families.len());
            let query = self.family_query(family, turn, FIRST_FILTER + COUNT + count);
            self.view_of(format!("new_{}_{turn}", MIX[family].1), query)
        });
        let view = |number: usize| match number % 5 {
            0 => timed
                .next()
                .map(|view| View { sql: self.variant.rewrite(&view.sql), ..view })
                .or_else(|| variations.next()),
            1 => Some(self.three_way_join(number / 5)),
            _ => variations.next(),
        };
        (0..COUNT).filter_map(view).collect()
    }

    /// Bids or pings, with their shipments, and with either their own carriers or their shipments'.
    fn three_way_join(&self, turn: usize) -> View {
        let (from, measure) = [(Bids, "amount_cents"), (Tracking, "speed_kph")][turn % 2];
        let joins = vec![from.foreign_key(Shipments), [from, Shipments][turn / 2 % 2].foreign_key(Carriers)];
        let groups = [
            Carriers.field(["region", "tier"][turn / 4]),
            Shipments.field(["equipment", "lane_id", "status"][turn % 3]),
        ];
        let totals = vec![Aggregate::Count, Aggregate::Sum(Term::Field(from.field(measure)))];
        let filter = vec![self.filter([from, Shipments][turn / 4], FIRST_FILTER + turn, false)];
        let query = Query { from, joins, filter, shape: Shape::Groups(groups.map(key).into(), totals) };
        self.view_of(format!("new_three_way_join_{turn}"), query)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn none_repeats_another_or_a_standing_view() {
        let workload = Workload::new(1, 1000);
        let views = [workload.day_views(), workload.standing_views(900).concat()].concat();
        let queries = views.iter().map(|view| view.sql.split_once(" AS").unwrap().1);
        assert_eq!(HashSet::<_>::from_iter(queries).len(), 940);
        assert_eq!(HashSet::<_>::from_iter(views.iter().map(|view| &view.name)).len(), 940);
        assert_eq!(views.iter().filter(|view| view.tables().count() == 3).count(), 8);
    }
}
