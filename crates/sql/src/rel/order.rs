//! The order of inner joins, chosen from keys alone. A view outlives any statistics, and may be made before its data.
//!
//! A join that *looks up* a unique key adds no rows, so such joins go first. A table is taken to be ten times the size
//! of those that it looks up, and each test on it to leave a quarter. The join with the smallest result goes next: so a
//! chain of dimensions is put together, and filtered, before the facts meet it. Other joins keep the order written.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::catalog::Kind;

use super::keys::{as_keys, take};
use super::{JoinKind, Rel, Source};
use crate::scalar::{Function, Id, Node, Scalar, Var};

const LOOKER_SIZE: f64 = 10.0;
const TEST_SHARE: f64 = 0.25;

/// Some of the inputs, joined.
struct Part {
    rel: Rel,
    ids: BTreeSet<Id>,
    /// The input that has at most one row here for each of its own, if any does.
    driver: Option<Rel>,
    /// How many rows it would have without its tests, and the share that they leave.
    size: f64,
    share: f64,
}

/// How two parts would be joined, the best way first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Link {
    /// With about this many rows in the result, and whether it is the first that is looked up.
    LookUp(f64, bool),
    Keys,
    Tests,
}

impl Part {
    fn is_unique(&self, values: &[Scalar]) -> bool {
        self.driver.as_ref().is_some_and(|driver| driver.is_unique(values))
    }
}

/// The pairs of parts that some test is about, with whether each of the two is unique in their keys, if they have any.
fn pairs(parts: &[Part], tests: &[Scalar]) -> BTreeMap<(usize, usize), Option<[bool; 2]>> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for test in tests {
        let read = test.columns();
        if let [a, b] = Vec::from_iter((0..parts.len()).filter(|&part| !parts[part].ids.is_disjoint(&read)))[..] {
            keys.entry((a, b)).or_default().extend(as_keys(test, &parts[a].ids, &parts[b].ids).unwrap_or_default());
        }
    }
    let uniqueness = keys.into_iter().map(|((a, b), keys)| {
        let (of_a, of_b): (Vec<_>, Vec<_>) = keys.into_iter().unzip();
        ((a, b), (!of_a.is_empty()).then(|| [parts[a].is_unique(&of_a), parts[b].is_unique(&of_b)]))
    });
    uniqueness.collect()
}

/// What `(a AND b) OR (c AND d)` implies about just these columns: `a OR c`, say.
fn implied_for(test: &Scalar, ids: &BTreeSet<Id>) -> Option<Scalar> {
    let Node::Call(Function::Or, choices) = &test.node else { return None };
    let choices = choices.iter().map(|choice| {
        let own = take(&mut choice.clone().conjuncts(), ids);
        Scalar::all(own.into_iter().filter(|test| !test.can_fail()).collect())
    });
    Some(Scalar::test(Function::Or, choices.collect::<Option<_>>()?))
}

/// The rows of the product of `inputs` that pass `tests`.
pub(super) fn join_all(inputs: Vec<Rel>, mut tests: Vec<Scalar>) -> Rel {
    let part = |input: Rel| {
        let ids = input.ids();
        let mut own = take(&mut tests, &ids);
        own.extend(tests.iter().filter_map(|test| implied_for(test, &ids)));
        let (share, rel) = (TEST_SHARE.powi(own.len() as i32), input.push(own));
        Part { driver: Some(rel.clone()), rel, ids, size: 1.0, share }
    };
    let mut parts: Vec<_> = inputs.into_iter().map(part).collect();
    let first_pairs = pairs(&parts, &tests);
    for (&(a, b), unique) in (0..parts.len()).flat_map(|_| &first_pairs) {
        if let Some([first, second]) = unique.filter(|[first, second]| first != second) {
            let (looker, looked_up) = if first && !second { (b, a) } else { (a, b) };
            parts[looker].size = parts[looker].size.max(LOOKER_SIZE * parts[looked_up].size);
        }
    }
    while parts.len() > 1 {
        let links = pairs(&parts, &tests).into_iter().map(|((a, b), unique)| {
            let share = parts[a].share * parts[b].share;
            let link = match unique {
                Some([_, true]) => Link::LookUp(parts[a].size * share, false),
                Some([true, _]) => Link::LookUp(parts[b].size * share, true),
                Some(_) => Link::Keys,
                None => Link::Tests,
            };
            (link, a, b)
        });
        let (link, a, b) =
            links.reduce(|best, next| if next < best { next } else { best }).unwrap_or((Link::Tests, 0, 1));
        let (second, first) = (parts.remove(b), parts.remove(a));
        // The right input is the one that is looked up, or held in memory.
        let is_swapped = matches!(link, Link::LookUp(_, true)) || first.is_unique(&[]) && !second.is_unique(&[]);
        let (left, right) = if is_swapped { (second, first) } else { (first, second) };
        let (ids, adds_no_rows) = (&left.ids | &right.ids, matches!(link, Link::LookUp(..)) || right.is_unique(&[]));
        let rel = left.rel.join_on_keys(JoinKind::Inner, right.rel, take(&mut tests, &ids));
        let driver = left.driver.filter(|_| adds_no_rows);
        parts.insert(a, Part { rel, ids, driver, size: left.size.max(right.size), share: left.share * right.share });
    }
    parts.remove(0).rel.filter(tests)
}

impl Rel {
    /// Whether it is likely to have no two rows that agree in these values. No answer depends on that.
    fn is_unique(&self, values: &[Scalar]) -> bool {
        let has = |var: &Var| values.iter().any(|value| value.columns().contains(&var.id));
        match self {
            Self::Scan(Source::Relation(_, relation), columns) => match &relation.kind {
                Kind::Table { key } => !key.is_empty() && key.iter().all(|&index| has(&columns[index].0)),
                _ => false,
            },
            Self::Filter(input, _) | Self::Window(input, _) | Self::Sort { input, .. } => input.is_unique(values),
            Self::Join { left, kind: JoinKind::Mark(_) | JoinKind::Compare(_), .. } => left.is_unique(values),
            Self::Project(input, columns) => input.is_unique(
                &columns.iter().filter(|(var, _)| has(var)).map(|(_, value)| value.clone()).collect::<Vec<_>>(),
            ),
            Self::Aggregate { keys, .. } => keys.iter().all(|(var, _)| has(var)),
            _ => false,
        }
    }
}
