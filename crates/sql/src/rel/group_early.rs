//! Grouping before a join, where the group's key determines the joined row ("invariant grouping").
//!
//! ```sql
//! SELECT c.id, c.name, n.name, sum(o.total) FROM orders o, customers c, nations n
//! WHERE c.id = o.customer AND n.id = c.nation GROUP BY c.id, c.name, n.name
//! ```
//!
//! Here the orders are grouped by `o.customer` alone, and each group is then joined to its customer and nation. The groups
//! have narrow keys, and a change to a customer costs one group, not all the customer's orders.
//!
//! Call an input *determined* if the group's key fixes one of its unique keys, through the join's equalities and through other
//! such inputs. Each group then has one row of each determined input, and one value of the columns by which the other inputs
//! are joined to those. So the groups are just the matches between the determined inputs and the groups of the others.

use std::collections::BTreeSet;

use recursive::recursive;

use super::keys::{classes, take};
use super::unique::origin;
use super::{Aggregate, JoinKind, Rel, keep};
use crate::scalar::{Comparison, Fold, Function, Id, Node, Scalar, Var};

type Columns = BTreeSet<Id>;

/// The inputs and tests of the inner joins below an aggregate.
struct Joins {
    inputs: Vec<Rel>,
    tests: Vec<Scalar>,
    /// The classes of columns that the tests make equal.
    classes: Vec<Vec<Scalar>>,
}

impl Rel {
    /// The same rows, with each aggregate moved below the joins that only add columns to its groups. Its tests must have
    /// been pushed down.
    #[recursive]
    pub(super) fn group_early(&mut self) {
        let (aggregate, having) = match &*self {
            Self::Filter(input, tests) => (&**input, &tests[..]),
            other => (other, &[][..]),
        };
        // An aggregate without keys has a row even if nothing matches, which a later join would drop.
        if let Self::Aggregate { input, keys, aggregates } = aggregate
            && !keys.is_empty()
            && let Some(grouped) = Joins::of(input).and_then(|joins| joins.group_early(keys, aggregates, having))
        {
            *self = grouped;
        }
        self.inputs_mut().into_iter().for_each(Self::group_early);
    }

    /// Whether it has any filter of its own, and so may be joined to drop rows.
    #[recursive]
    fn has_filter(&self) -> bool {
        match self {
            Self::Filter(..) | Self::Sort { .. } => true,
            Self::Aggregate { keys, .. } if keys.is_empty() => false,
            _ => self.inputs().into_iter().any(Self::has_filter),
        }
    }
}

impl Joins {
    fn of(rel: &Rel) -> Option<Self> {
        let below = if let Rel::Filter(input, _) = rel { input } else { rel };
        matches!(below, Rel::Join { kind: JoinKind::Inner, .. }).then_some(())?;
        let (mut inputs, mut tests) = (Vec::new(), Vec::new());
        rel.clone().flatten(&mut inputs, &mut tests);
        let equates_columns = |test: &&Scalar| {
            matches!(test.node, Node::Call(Function::Compare(Comparison::Equal), _))
                && !test.can_fail()
                && test.arguments().iter().all(|side| origin(side).is_some())
        };
        let classes = classes(tests.iter().filter(equates_columns).cloned().collect());
        Some(Self { inputs, tests, classes })
    }

    /// The groups that pass `having`, if any input can be joined after they are formed.
    fn group_early(self, keys: &[(Var, Scalar)], aggregates: &[(Var, Aggregate)], having: &[Scalar]) -> Option<Rel> {
        let shown = Vec::from_iter(keys.iter().map(|key| key.0).chain(aggregates.iter().map(|it| it.0)));
        // The least or greatest of a value that the key fixes is that value, and so one more key.
        let fixed = self.determined(keys, &Columns::new()).1;
        let (extremes, aggregates): (Vec<_>, Vec<_>) = aggregates.iter().cloned().partition(|(_, call)| {
            matches!(call.function, Fold::Min | Fold::Max) && call.arguments[0].columns().is_subset(&fixed)
        });
        let extremes = extremes.into_iter().map(|(var, mut call)| (var, call.arguments.remove(0)));
        let keys = &Vec::from_iter(keys.iter().cloned().chain(extremes));
        let orders = aggregates.iter().flat_map(|(_, call)| &call.order).map(|sort| &sort.key);
        let operands = Vec::from_iter(aggregates.iter().flat_map(|(_, call)| &call.arguments).chain(orders));
        // They would also meet the rows that have no match.
        if operands.iter().copied().chain(keys.iter().map(|key| &key.1)).any(Scalar::can_fail) {
            return None;
        }
        let (late, fixed) = self.determined(keys, &operands.into_iter().flat_map(Scalar::columns).collect());
        let Self { inputs, mut tests, classes } = self;
        let (late, early) = inputs.into_iter().enumerate().partition::<Vec<_>, _>(|(index, _)| late.contains(index));
        let [late, early] = [late, early].map(|inputs| Vec::from_iter(inputs.into_iter().map(|(_, input)| input)));
        let columns = Vec::from_iter(early.iter().flat_map(Rel::columns));
        let ids = Columns::from_iter(columns.iter().map(|var| var.id));

        let mut early_tests = take(&mut tests, &ids);
        for class in classes {
            let own = Vec::from_iter(class.into_iter().filter(|value| value.columns().is_subset(&ids)));
            early_tests.extend(own.windows(2).map(|pair| pair[0].clone().compare(Comparison::Equal, pair[1].clone())));
        }
        let (mut early_keys, late_keys): (Vec<_>, Vec<_>) =
            keys.iter().cloned().partition(|(_, value)| value.columns().is_subset(&ids));
        let read = tests.iter().chain(late_keys.iter().map(|key| &key.1)).flat_map(Scalar::columns);
        let read = &Columns::from_iter(read) & &ids;
        let can_fail = tests.iter().chain(&early_tests).any(Scalar::can_fail);
        if late.is_empty()
            || read.is_empty()
            || !read.is_subset(&fixed)
            || can_fail
            || !are_connected(&early, &early_tests)
        {
            return None;
        }

        let results = keep(early_keys.iter().map(|key| key.0).chain(aggregates.iter().map(|it| it.0)));
        let is_missing = |var: &Var| read.contains(&var.id) && early_keys.iter().all(|key| key.0.id != var.id);
        early_keys.extend(keep(Vec::from_iter(columns.into_iter().filter(is_missing))));
        let join = |left: Rel, right| left.join_on_keys(JoinKind::Inner, right, Vec::new());
        let groups = early.into_iter().reduce(join)?.filter(early_tests).aggregate(early_keys, aggregates.clone());
        let (mut having, mut failing): (Vec<_>, Vec<_>) = having.iter().cloned().partition(|test| !test.can_fail());
        let early_having = take(&mut having, &results.iter().map(|it| it.0.id).collect());
        having.append(&mut failing);

        let joined = late.into_iter().fold(groups.filter(early_having), join).filter(tests);
        let define = |var: Var| late_keys.iter().find(|key| key.0.id == var.id).cloned().unwrap_or((var, var.into()));
        Some(joined.project(shown.into_iter().map(define).collect()).filter(having))
    }

    /// The determined inputs that have no filter and no `aggregated` column; and the columns that `keys` fix.
    fn determined(&self, keys: &[(Var, Scalar)], aggregated: &Columns) -> (BTreeSet<usize>, Columns) {
        let (mut late, mut fixed) = (BTreeSet::new(), Columns::from_iter(keys.iter().filter_map(|key| origin(&key.1))));
        loop {
            let before = (late.len(), fixed.len());
            for class in &self.classes {
                let ids = Columns::from_iter(class.iter().filter_map(origin));
                fixed.extend(if ids.is_disjoint(&fixed) { Columns::new() } else { ids });
            }
            for (index, input) in self.inputs.iter().enumerate() {
                let ids = input.ids();
                if input.unique_keys().iter().any(|key| key.is_subset(&fixed)) {
                    let is_filtered =
                        input.has_filter() || self.tests.iter().any(|test| test.columns().is_subset(&ids));
                    late.extend((!is_filtered && ids.is_disjoint(aggregated)).then_some(index));
                    fixed.extend(ids);
                }
            }
            if before == (late.len(), fixed.len()) {
                return (late, fixed);
            }
        }
    }
}

/// Whether `tests` link all `inputs`. If not, their join is a product.
fn are_connected(inputs: &[Rel], tests: &[Scalar]) -> bool {
    let mut apart = Vec::from_iter(inputs.iter().map(Rel::ids));
    let mut linked = apart.pop().unwrap_or_default();
    let links = |linked: &Columns, input: &Columns| {
        tests.iter().map(Scalar::columns).any(|read| !read.is_disjoint(linked) && !read.is_disjoint(input))
    };
    while let Some(next) = apart.iter().position(|input| links(&linked, input)) {
        linked.extend(apart.swap_remove(next));
    }
    apart.is_empty()
}
