//! The join graph: the inputs of some adjacent joins and the tests between them, in no order.
//!
//! The right input of a left join, a mark join or a comparison is an *outer* input. It keeps its own condition, and can
//! be joined to any set of inputs that has the columns which that condition reads.
//!
//! Equalities are closed under transitivity. Values that all equal each other form a *class*, which has a test for each
//! pair of its inputs; a join applies one test of each class that both its sides have.

use std::collections::{BTreeMap, BTreeSet};

use super::estimate::Estimate;
use crate::rel::keys::{as_keys, classes};
use crate::rel::unique::UniqueKey;
use crate::rel::{JoinKind, Rel};
use crate::scalar::{Comparison, Function, Id, Node, Scalar};

/// Some of a graph's inputs, with a bit for each.
pub(super) type Set = u64;

/// Pairs of values that a join requires to be equal.
type JoinKeys = Vec<(Scalar, Scalar)>;

/// Joins that are nested deeper than this are planned apart, so that a graph's inputs fit in a [`Set`].
const MAX_INPUTS: usize = 60;

pub(super) struct Graph {
    pub inputs: Vec<Input>,
    pub tests: Vec<Test>,
}

pub(super) struct Input {
    pub rel: Rel,
    pub estimate: Estimate,
    pub unique_keys: Vec<UniqueKey>,
    /// The columns that it adds to the joins.
    pub ids: BTreeSet<Id>,
    pub outer: Option<Outer>,
}

/// How an outer input is joined.
pub(super) struct Outer {
    pub kind: JoinKind,
    pub keys: Vec<(Scalar, Scalar)>,
    pub tests: Vec<Scalar>,
    /// The inputs that its left side must have.
    pub needs: Set,
    /// The inputs that its left side had as written.
    written: Set,
}

/// A test that all rows of the result pass.
pub(super) struct Test {
    pub scalar: Scalar,
    /// The inputs that must have been joined before it is evaluated.
    pub needs: Set,
    /// If it is an equality, the inputs that each of its sides reads, and the join keys that it amounts to.
    pub equality: Option<([Set; 2], JoinKeys)>,
    /// The number of its class, if it is in one.
    pub class: Option<usize>,
}

/// The members of a set, in order.
pub(super) fn members(set: Set) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

/// Whether `rel` is the top of some joins that can be reordered.
pub(super) fn is_root(rel: &Rel) -> bool {
    match rel {
        Rel::Join { kind, .. } => {
            matches!(kind, JoinKind::Inner | JoinKind::Left | JoinKind::Mark(_) | JoinKind::Compare(_))
        }
        Rel::Filter(input, tests) => !tests.iter().any(Scalar::is_volatile) && is_root(input),
        _ => false,
    }
}

/// The inputs and tests of some joins, as they were written.
#[derive(Default)]
struct Written {
    inputs: Vec<(Rel, Option<Outer>)>,
    tests: Vec<Scalar>,
}

impl Written {
    /// Adds the inputs of `rel`, and returns them. `pending` more inputs are still to come.
    fn add(&mut self, rel: Rel, pending: usize) -> Set {
        if !is_root(&rel) || self.inputs.len() + pending >= MAX_INPUTS {
            return self.push(rel, None);
        }
        match rel {
            Rel::Filter(input, tests) => {
                self.tests.extend(tests);
                self.add(*input, pending)
            }
            Rel::Join { left, right, kind: JoinKind::Inner, keys, tests, .. } => {
                self.tests.extend(keys.into_iter().map(|(a, b)| a.compare(Comparison::Equal, b)).chain(tests));
                self.add(*left, pending + 1) | self.add(*right, pending)
            }
            Rel::Join { left, right, kind, keys, tests, .. } => {
                let written = self.add(*left, pending + 1);
                written | self.push(*right, Some(Outer { kind, keys, tests, needs: 0, written }))
            }
            _ => unreachable!("a root is a join or a filter"),
        }
    }

    fn push(&mut self, rel: Rel, outer: Option<Outer>) -> Set {
        self.inputs.push((rel, outer));
        1 << (self.inputs.len() - 1)
    }
}

impl Graph {
    /// The graph of the joins at `root`. `plan` plans the joins within an input, and estimates its rows.
    pub fn new(root: Rel, mut plan: impl FnMut(&mut Rel) -> Estimate) -> Self {
        let mut written = Written::default();
        written.add(root, 0);
        let inputs = written.inputs.into_iter().map(|(mut rel, outer)| {
            let (estimate, unique_keys) = (plan(&mut rel), rel.unique_keys());
            let columns = outer.as_ref().map_or_else(|| rel.columns(), |outer| outer.kind.columns(&rel));
            Input { ids: columns.iter().map(|var| var.id).collect(), rel, estimate, unique_keys, outer }
        });
        let mut graph = Self { inputs: inputs.collect(), tests: Vec::new() };
        for input in 0..graph.inputs.len() {
            let Some(Outer { keys, tests, written, .. }) = &graph.inputs[input].outer else { continue };
            let condition = Vec::from_iter(keys.iter().map(|key| &key.0).chain(tests));
            // Joined earlier, a condition that can fail would meet rows that other joins drop.
            let is_pinned = condition.iter().any(|scalar| scalar.can_fail() || scalar.is_volatile());
            let needs = if is_pinned {
                *written
            } else {
                condition.iter().fold(0, |all, it| all | graph.read_by(it)) & written
            };
            graph.inputs[input].outer.as_mut().expect("just matched").needs = needs;
        }
        let (equalities, others) = written.tests.into_iter().partition::<Vec<_>, _>(|test| graph.is_transitive(test));
        others.into_iter().for_each(|test| graph.add_test(test, None));
        for (number, class) in classes(equalities).into_iter().enumerate() {
            graph.add_class(number, class);
        }
        graph
    }

    pub fn all(&self) -> Set {
        Set::MAX >> (Set::BITS as usize - self.inputs.len())
    }

    /// The join of `set`, if that is one outer input alone.
    pub fn lone_outer(&self, set: Set) -> Option<&Outer> {
        self.inputs[set.trailing_zeros() as usize].outer.as_ref().filter(|_| set.is_power_of_two())
    }

    /// The inputs whose columns `scalar` reads.
    pub fn read_by(&self, scalar: &Scalar) -> Set {
        let read = scalar.columns();
        members(self.all()).filter(|&input| !self.inputs[input].ids.is_disjoint(&read)).map(|input| 1 << input).sum()
    }

    pub fn ids(&self, set: Set) -> BTreeSet<Id> {
        members(set).flat_map(|input| self.inputs[input].ids.iter().copied()).collect()
    }

    /// The sets of inputs that a test or an outer input's condition relates.
    pub fn edges(&self) -> impl Iterator<Item = Set> {
        let outer =
            self.inputs.iter().enumerate().filter_map(|(input, it)| Some(it.outer.as_ref()?.needs | 1 << input));
        self.tests.iter().map(|test| test.needs).chain(outer)
    }

    /// The tests that a join of these sets applies, as neither has yet. Of each class it applies one: if it can, between
    /// the two inputs that have the most classes in common, whose samples then tell how selective those are together.
    pub fn tests_between(&self, left: Set, right: Set) -> Vec<&Test> {
        let is_applied = |test: &Test, set: Set| test.needs & !set == 0 && self.lone_outer(set).is_none();
        let is_due =
            |test: &&Test| is_applied(test, left | right) && !is_applied(test, left) && !is_applied(test, right);
        let mut due = Vec::from_iter(self.tests.iter().filter(is_due));
        let edges = Vec::from_iter(due.iter().map(|test| test.needs));
        due.sort_by_cached_key(|test| std::cmp::Reverse(edges.iter().filter(|&&edge| edge == test.needs).count()));
        let mut seen = BTreeSet::new();
        due.retain(|test| test.class.is_none_or(|class| seen.insert(class)));
        due
    }

    /// Whether `test` equates values of two inner inputs, which may then be compared with others in their place.
    fn is_transitive(&self, test: &Scalar) -> bool {
        let is_of_one = |side| self.read_by(side).is_power_of_two() && self.lone_outer(self.read_by(side)).is_none();
        matches!(test.node, Node::Call(Function::Compare(Comparison::Equal), _))
            && !test.can_fail()
            && !test.is_volatile()
            && test.arguments().iter().all(is_of_one)
            // `x = x` rejects NULL, but its class would have one member, and so give no test.
            && test.arguments()[0] != test.arguments()[1]
    }

    fn add_class(&mut self, number: usize, values: Vec<Scalar>) {
        let mut firsts = BTreeMap::<Set, Scalar>::new();
        for value in values {
            let input = self.read_by(&value);
            if let Some(first) = firsts.get(&input) {
                self.add_test(first.clone().compare(Comparison::Equal, value), None);
                continue;
            }
            for other in firsts.values() {
                self.add_test(other.clone().compare(Comparison::Equal, value.clone()), Some(number));
            }
            firsts.insert(input, value);
        }
    }

    fn add_test(&mut self, scalar: Scalar, class: Option<usize>) {
        let mut needs = self.read_by(&scalar);
        if needs == 0 || scalar.is_volatile() {
            needs = self.all();
        } else if scalar.can_fail() {
            // It was written above these left joins, and so meets only the rows that reach them.
            needs = members(needs)
                .filter_map(|input| self.inputs[input].outer.as_ref().filter(|it| it.kind == JoinKind::Left))
                .fold(needs, |all, it| all | it.written);
        }
        if needs.is_power_of_two() && self.lone_outer(needs).is_none() {
            let input = &mut self.inputs[needs.trailing_zeros() as usize];
            input.estimate = input.estimate.clone().filter(&scalar);
            input.rel = std::mem::replace(&mut input.rel, Rel::unit()).filter(vec![scalar]);
            return;
        }
        let equality = <&[Scalar; 2]>::try_from(scalar.arguments()).ok().and_then(|sides| {
            let sides = sides.each_ref().map(|side| self.read_by(side));
            Some((sides, as_keys(&scalar, &self.ids(sides[0]), &self.ids(sides[1]))?))
        });
        self.tests.push(Test { scalar, needs, equality, class });
    }
}

impl Test {
    /// The join keys that it amounts to between these sets, each with the value of `left` first.
    pub fn keys(&self, left: Set, right: Set) -> Option<Vec<(Scalar, Scalar)>> {
        let ([a, b], keys) = self.equality.as_ref()?;
        match ((a & !left) | (b & !right), (a & !right) | (b & !left)) {
            (0, _) => Some(keys.clone()),
            (_, 0) => Some(keys.iter().map(|(a, b)| (b.clone(), a.clone())).collect()),
            _ => None,
        }
    }
}
