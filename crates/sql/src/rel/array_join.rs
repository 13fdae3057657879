//! Joins on the elements of an array, such as `ON usr = ANY (members)`: an equi-join on those elements, in place of all pairs.
//!
//! One input is repeated for each distinct element of its array, so a pair of rows meets once.
//!
//! | test | repeated | key | what is left to test |
//! | --- | --- | --- | --- |
//! | `x = ANY (a)` | `a` | `x` | nothing |
//! | `a @> b` | `a` | the first element of `b`. Each `a` has one more copy, for an empty `b` | `a @> b` |
//! | `a && b` | both | the element | that it is the first one in common |
//!
//! An outer join can't repeat the rows that it preserves. It finds the matches of their distinct values, and joins those back.
//!
//! Where each copy of a row needs its array, the copies of an array of 5,000 integers take over 100 MB. So unless a sample shows that
//! arrays are short, only their digests are repeated. The pairs of digests that meet are then joined to both inputs.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use recursive::recursive;

use super::keys::{reads_only, split};
use super::small_groups::sampled;
use super::unique::covers;
use super::{Broadcasts, JoinKind, JoinPlanner, Rel, Source, keep};
use crate::scalar::{Arrays, Bytes, Comparison, Function, Id, Ids, Node, Scalar, Var};
use crate::value::Type;

/// The most operators in a join that is rewritten by copying an input, as nested joins multiply the copies.
const MAX_COPIED_OPERATORS: usize = 250;
/// The most bytes that a copy of an array may have on average.
const MAX_REPEATED_BYTES: usize = 512;

/// A test that two arrays have an element in common, or that one has all of the other's.
struct ArrayTest<'a> {
    test: &'a Scalar,
    /// Whether `test` is evaluated only under a condition of its own.
    is_guarded: bool,
    function: Arrays,
    /// For `@>` and `= ANY`, the first is the one that is searched.
    arrays: [&'a Scalar; 2],
}

/// What stands for an [`ArrayTest`].
struct Rewrite {
    /// For the input of each array, the elements for which its rows are repeated, if they are.
    repeats: [Option<(Var, Scalar)>; 2],
    /// The tests of those elements.
    tests: Vec<Scalar>,
    /// What a pair that meets must pass too.
    rest: Option<Scalar>,
}

impl Rewrite {
    fn all_tests(&self) -> impl Iterator<Item = Scalar> {
        self.tests.iter().chain(&self.rest).cloned().map(settled)
    }
}

fn call(function: Arrays, arguments: &[&Scalar], ty: Type) -> Scalar {
    Scalar::call(Function::Arrays(function), arguments.iter().copied().cloned().collect(), ty)
}

/// The elements of `ARRAY[...]`.
fn listed(array: &Scalar) -> Option<&[Scalar]> {
    matches!(array.node, Node::Call(Function::Arrays(Arrays::Make), _)).then(|| array.arguments())
}

/// Whether computing it can fail other than by its size.
fn can_fail(array: &Scalar) -> bool {
    match &array.node {
        Node::Call(Function::Arrays(Arrays::Make | Arrays::Split), parts) => parts.iter().any(Scalar::can_fail),
        Node::Call(Function::Cast, from)
            if let Some((from_element, to)) = from[0].ty.element().zip(array.ty.element()) =>
        {
            can_fail(&from[0]) || Scalar::from(Var { id: 0, ty: from_element }).cast(to).can_fail()
        }
        _ => array.can_fail(),
    }
}

/// Whether the `array` of these `rows` is known to be short enough to be repeated for each of its elements.
fn is_short(array: &Scalar, rows: &Rel, planner: &JoinPlanner) -> bool {
    let is_short_in_sample = || {
        let (_, sample) = sampled(rows, vec![array.clone()], planner.statistics)?;
        let sizes = sample.first()?.as_string_opt::<i32>()?.iter().flatten().map(str::len);
        // The number of copies goes with the size.
        let (bytes, copies) = sizes.fold((0, 0), |(bytes, copies), size| (bytes + size * size, copies + size));
        Some(bytes <= MAX_REPEATED_BYTES * copies)
    };
    planner.broadcasts == Broadcasts::Always || listed(array).is_some() || is_short_in_sample().unwrap_or(false)
}

/// The conditions under which a `test` is evaluated, as a test of their own.
fn guards(test: &Scalar) -> Scalar {
    match test.arguments() {
        [guard, inner, _] if test.without_guards() != test => guards(inner).only_if(guard.clone()),
        _ => Scalar::boolean(true),
    }
}

impl<'a> ArrayTest<'a> {
    fn of(test: &'a Scalar) -> Option<Self> {
        let bare = test.without_guards();
        let Node::Call(Function::Arrays(function), arguments) = &bare.node else { return None };
        let arrays = match (function, &arguments[..]) {
            (Arrays::Any(Comparison::Equal), [value, array]) => [array, value],
            (Arrays::Overlaps, [one, array]) if matches!(listed(one), Some([_])) => [array, one],
            (Arrays::Contains | Arrays::Overlaps, [a, b]) => [a, b],
            _ => return None,
        };
        let is_plain = |array: &&Scalar| {
            matches!(array.ty, Type::Array(_)) && !matches!(array.ty.element(), Some(Type::Foreign(_)))
        };
        let is_guarded = bare != test;
        (arrays.iter().all(is_plain) && !test.is_volatile()).then_some(Self {
            test,
            is_guarded,
            function: *function,
            arrays,
        })
    }

    /// Whether each array is of one of these inputs, in this order, and their `keys` may leave many pairs to test.
    fn pays(&self, inputs: [&Rel; 2], keys: &[(Scalar, Scalar)]) -> bool {
        let is_of = |array: &Scalar, input: &Rel| reads_only(array, &input.ids()) && !array.columns().is_empty();
        let is_unique = |input: &Rel| {
            let own = input.ids();
            covers(&input.unique_keys(), keys.iter().flat_map(|(a, b)| [a, b]).filter(|key| reads_only(key, &own)))
        };
        // The arrays will be computed for all rows, and not just for those that a guard or a key lets through.
        let may_fail = !self.is_guarded && keys.is_empty();
        (0..2).all(|side| is_of(self.arrays[side], inputs[side]) && (may_fail || !can_fail(self.arrays[side])))
            && !inputs.into_iter().any(is_unique)
            && inputs.into_iter().any(Rel::reads_relation)
    }

    /// With `counts_pairs`, two rows meet only once.
    fn rewrite(&self, counts_pairs: bool, ids: &mut Ids) -> Rewrite {
        let [searched, other] = self.arrays;
        let ty = searched.ty.element().expect("an array");
        let equal = |a: Scalar, b: Scalar| a.key().compare(Comparison::Equal, b.key());
        let first = |array: &Scalar| call(Arrays::At, &[array, &Scalar::literal(Type::Int, 1)], ty);
        let (element, mut elements) = (ids.var(ty), call(Arrays::Distinct, &[searched], searched.ty));
        let (mut repeated, mut is_exact) = (None, true);
        let tests = match (self.function, listed(other)) {
            (_, Some([only])) => vec![equal(element.into(), only.clone())],
            (Arrays::Overlaps, _) => {
                let theirs = ids.var(ty);
                repeated = Some((theirs, call(Arrays::Distinct, &[other], other.ty)));
                let first_common = first(&call(Arrays::Common, &[searched, other], searched.ty));
                // As a plain equality it would be taken for a key.
                let is_first = Scalar::test(Function::IsTrue, vec![equal(element.into(), first_common)]);
                [equal(element.into(), theirs.into())].into_iter().chain(counts_pairs.then_some(is_first)).collect()
            }
            (_, Some([head, ..])) => {
                is_exact = false;
                vec![equal(element.into(), head.clone())]
            }
            _ => {
                is_exact = false;
                let with_null = [&elements, &Scalar::literal(searched.ty, "{NULL}")];
                elements = call(Arrays::Concatenate, &with_null, searched.ty).only_if(searched.is_null().not());
                let is_empty =
                    call(Arrays::Length, &[other], Type::Int).compare(Comparison::Equal, Scalar::literal(Type::Int, 0));
                let (element, filler) = (Scalar::from(element), Scalar::literal(ty, ty.sample()));
                let wanted = is_empty.clone().choose(filler.clone(), first(other));
                vec![equal(element.is_null(), is_empty), equal(element.or_else(filler), wanted)]
            }
        };
        let rest = if is_exact { self.is_guarded.then(|| guards(self.test)) } else { Some(self.test.clone()) };
        Rewrite { repeats: [Some((element, elements)), repeated], tests, rest }
    }

    /// Whether a `rewrite` for these `inputs` might repeat long arrays. The rows of one of them may have to be `preserved`.
    fn repeats_long_arrays(
        &self,
        rewrite: &Rewrite,
        inputs: [&Rel; 2],
        preserved: Option<usize>,
        planner: &JoinPlanner,
    ) -> bool {
        let read = BTreeSet::from_iter(rewrite.all_tests().flat_map(|test| test.columns()));
        let is_repeated = |side: usize| {
            rewrite.repeats[side].is_some() && (preserved == Some(side) || self.arrays[side].columns().is_subset(&read))
        };
        (0..2).any(|side| is_repeated(side) && !is_short(self.arrays[side], inputs[side], planner))
    }

    /// A short value that is equal only for rows of one side that meet the same rows.
    fn digest(&self, side: usize) -> Scalar {
        if let (1, Some([only])) = (side, listed(self.arrays[side])) {
            return only.clone().key();
        }
        let text = vec![self.arrays[side].clone(), Scalar::literal(Type::Text, "UTF8")];
        let bytes = Scalar::call(Function::Bytes(Bytes::OfText), text, Type::Bytea);
        Scalar::call(Function::Bytes(Bytes::Sha256), vec![bytes], Type::Bytea)
    }

    /// The input of one `side`, joined to the digests of the other's arrays that it meets; and the tests that then stand for this one.
    fn by_digests(
        &self,
        inputs: [&Rel; 2],
        keys: &[(Scalar, Scalar)],
        side: usize,
        ids: &mut Ids,
    ) -> (Rel, Vec<Scalar>) {
        let Rewrite { repeats: [first, second], mut tests, rest } = self.rewrite(false, ids);
        let keys = keys.iter().map(|(a, b)| a.clone().compare(Comparison::Equal, b.clone()));
        tests.extend(keys.filter(|test| !test.can_fail()));
        let digests = [0, 1].map(|side| ids.define(self.digest(side)));
        let [a, b] = [(0, first), (1, second)]
            .map(|(side, repeat)| inputs[side].clone().extend(vec![digests[side].clone()]).repeated(repeat));
        let pairs = a.join_on_keys(JoinKind::Inner, b, Vec::new()).filter(tests);
        let met = digests.map(|digest| ids.define(digest.0));
        let is_met = |side: usize| self.digest(side).compare(Comparison::Equal, met[side].0.into());
        let joined =
            inputs[side].clone().join_on_keys(JoinKind::Inner, pairs.aggregate(met.to_vec(), Vec::new()), Vec::new());
        (joined.filter(vec![is_met(side)]), [is_met(1 - side)].into_iter().chain(rest.map(settled)).collect())
    }
}

/// Whether one of `tests` can give a key to a join of inputs with these columns, whatever guards it.
pub(super) fn has_key(tests: &[Scalar], inputs: [&BTreeSet<Id>; 2]) -> bool {
    let is_of = |array: &Scalar, input| reads_only(array, input) && !array.columns().is_empty() && !can_fail(array);
    let mut found = tests.iter().filter_map(ArrayTest::of);
    found.any(|it| (0..2).any(|side| is_of(it.arrays[0], inputs[side]) && is_of(it.arrays[1], inputs[1 - side])))
}

impl Rel {
    /// Rewrites each such join of a query whose tests have been pushed down.
    #[recursive]
    pub(super) fn join_on_elements(&mut self, planner: &JoinPlanner, ids: &mut Ids) {
        self.inputs_mut().into_iter().for_each(|input| input.join_on_elements(planner, ids));
        let has_array_test = |tests: &[Scalar]| tests.iter().any(|test| ArrayTest::of(test).is_some());
        match self {
            Self::Filter(input, tests) if has_array_test(tests) => {
                while input.unnest_inner_input(tests, planner, ids).is_some() {}
            }
            Self::Join { tests, .. } if has_array_test(tests) => {
                if let Some(rewritten) = self.outer_join_on_elements(planner, ids) {
                    *self = rewritten;
                }
            }
            _ => {}
        }
    }

    /// The inputs of the inner joins at its top.
    fn inner_inputs(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Join { left, right, kind: JoinKind::Inner, .. } => {
                left.inner_inputs().into_iter().chain(right.inner_inputs()).collect()
            }
            other => vec![other],
        }
    }

    /// Rewrites one of the `tests` above these inner joins, if there is one to rewrite.
    fn unnest_inner_input(&mut self, tests: &mut Vec<Scalar>, planner: &JoinPlanner, ids: &mut Ids) -> Option<()> {
        let mut inputs = self.inner_inputs();
        let own = Vec::from_iter(inputs.iter().map(|input| input.ids()));
        let (index, found, places, keys) = tests.iter().enumerate().find_map(|(index, test)| {
            let found = ArrayTest::of(test)?;
            let [a, b] = found.arrays.map(|array| own.iter().position(|own| reads_only(array, own)));
            let (a, b) = a.zip(b).filter(|(a, b)| a != b)?;
            let (keys, _) = split(tests.clone(), &own[a], &own[b]);
            found.pays([inputs[a], inputs[b]], &keys).then_some((index, found, [a, b], keys))
        })?;
        let (rewrite, pair) = (found.rewrite(true, ids), places.map(|place| &*inputs[place]));
        let mut added = Vec::from_iter(rewrite.all_tests());
        if found.repeats_long_arrays(&rewrite, pair, None, planner) && pair.into_iter().all(Self::may_be_copied) {
            (*inputs[places[1]], added) = found.by_digests(pair, &keys, 1, ids);
        } else {
            for (place, repeat) in places.into_iter().zip(rewrite.repeats) {
                *inputs[place] = std::mem::replace(inputs[place], Self::unit()).repeated(repeat);
            }
        }
        tests.splice(index..=index, added);
        Some(())
    }

    fn may_be_copied(&self) -> bool {
        !self.is_volatile() && self.extent().0 <= MAX_COPIED_OPERATORS
    }

    fn repeated(self, repeat: Option<(Var, Scalar)>) -> Self {
        match repeat {
            Some(repeat) => self.unnest(vec![repeat]),
            None => self,
        }
    }

    fn outer_join_on_elements(&self, planner: &JoinPlanner, ids: &mut Ids) -> Option<Self> {
        let Self::Join { left, right, kind, keys, tests, .. } = self else { return None };
        let (index, found, is_of_left) = tests.iter().enumerate().find_map(|(index, test)| {
            let found = ArrayTest::of(test)?;
            let is_of_left = found.pays([left, right], keys);
            (is_of_left || found.pays([right, left], keys)).then_some((index, found, is_of_left))
        })?;
        let equalities = keys.iter().map(|(a, b)| a.clone().compare(Comparison::Equal, b.clone()));
        let mut tests = Vec::from_iter(tests.iter().cloned().chain(equalities));
        let may_copy = self.may_be_copied();
        if *kind == JoinKind::Full {
            return may_copy.then(|| full_join([left, right], tests, planner, ids));
        }
        let mut rewrite = found.rewrite(!matches!(kind, JoinKind::Mark(_)), ids);
        let (side_of_left, pair): (_, [&Self; 2]) = if is_of_left { (0, [left, right]) } else { (1, [right, left]) };
        if may_copy && found.repeats_long_arrays(&rewrite, pair, Some(side_of_left), planner) {
            let (right, added) = found.by_digests(pair, keys, 1 - side_of_left, ids);
            tests.splice(index..=index, added);
            return Some((**left).clone().join_on_keys(*kind, right, tests));
        }
        tests.splice(index..=index, rewrite.all_tests());
        rewrite.repeats.rotate_left(side_of_left);
        let [of_left, of_right] = rewrite.repeats;
        let (left, right) = ((**left).clone(), (**right).clone().repeated(of_right));
        let joined = match of_left {
            None => left.join_on_keys(*kind, right, tests),
            Some(repeat) if may_copy => left.join_by_distinct_values(*kind, repeat, right, tests, ids),
            Some(_) => return None,
        };
        Some(joined)
    }

    /// A left or a mark join whose `tests` read the element of a `repeat` of these rows.
    fn join_by_distinct_values(
        self,
        kind: JoinKind,
        mut repeat: (Var, Scalar),
        right: Self,
        mut tests: Vec<Scalar>,
        ids: &mut Ids,
    ) -> Self {
        let read: BTreeSet<Id> = tests.iter().chain([&repeat.1]).flat_map(Scalar::columns).collect();
        let own = Vec::from_iter(self.columns().into_iter().filter(|var| read.contains(&var.id)));
        let copies = Vec::from_iter(own.iter().map(|&var| ids.define(var)));
        let renaming = Vec::from_iter(own.iter().zip(&copies).map(|(&var, copy)| (var, copy.0.into())));
        tests.iter_mut().chain([&mut repeat.1]).for_each(|scalar| scalar.inline(&renaming));
        let same = copies.iter().map(|(copy, own)| own.clone().compare(Comparison::Same, (*copy).into())).collect();
        let shown = keep(copies.iter().map(|copy| copy.0));
        let values = self.clone().aggregate(copies, Vec::new()).unnest(vec![repeat]);
        let matches = if let JoinKind::Mark(_) = kind {
            let mark = ids.var(Type::Boolean);
            values.join_on_keys(JoinKind::Mark(mark), right, tests).filter(vec![mark.into()]).project(shown)
        } else {
            values.join_on_keys(JoinKind::Inner, right, Vec::new()).filter(tests)
        };
        self.join_on_keys(kind, matches, same)
    }

    /// Whether it reads a table or a view. The system catalog is too small to be worth a rewrite.
    fn reads_relation(&self) -> bool {
        self.has(&|it| matches!(it, Self::Scan(Source::Relation(..), _)))
    }
}

/// The same test, in a form that isn't rewritten again.
fn settled(test: Scalar) -> Scalar {
    if ArrayTest::of(&test).is_some() { Scalar::test(Function::IsTrue, vec![test]) } else { test }
}

/// The left join, and the right rows that have no match.
fn full_join([left, right]: [&Rel; 2], tests: Vec<Scalar>, planner: &JoinPlanner, ids: &mut Ids) -> Rel {
    let found = ids.define(Scalar::boolean(true));
    let is_unmatched = Scalar::from(found.0).is_null();
    let unmatched = right.clone().join_on_keys(JoinKind::Left, left.clone().extend(vec![found]), tests.clone());
    let matched = left.clone().join_on_keys(JoinKind::Left, right.clone(), tests);
    let [matched, unmatched] =
        [matched, unmatched].map(|join| join.outer_join_on_elements(planner, ids).unwrap_or(join));
    let columns = [left.columns(), right.columns()].concat();
    let branches = [matched, unmatched.filter(vec![is_unmatched])].map(|rows| rows.project(keep(columns.clone())));
    Rel::Union(columns, branches.into())
}
