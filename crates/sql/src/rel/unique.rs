//! Unique keys: the sets of columns in which no two rows of a relation agree, whatever its tables hold.
//!
//! They follow from primary keys and from the operators alone, never from statistics, so an answer may depend on them.
//! NULLs count as equal here. A key that is missed costs only speed.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::catalog::{Kind, Relation};
use seamline_core::plan::Ranking;

use super::{JoinKind, Rel, Source, keep};
use crate::scalar::{Arrays, Comparison, Function, Id, Node, Scalar, Var, WindowFunction};
use crate::value::Type;

/// A set of columns that identifies a row. A relation with the empty key has at most one row.
pub type UniqueKey = BTreeSet<Id>;

/// The most keys that are kept for one operator, the shortest first. A join could otherwise square their number.
const MAX_KEYS: usize = 8;

/// The column that `value` is a one-to-one function of, if it is plainly one: the column itself, or the same number in a wider type.
pub(super) fn origin(value: &Scalar) -> Option<Id> {
    match &value.node {
        Node::Column(id) => Some(*id),
        Node::Call(Function::Cast, from) if is_one_to_one(from[0].ty, value.ty) => origin(&from[0]),
        _ => None,
    }
}

/// Whether a cast keeps different numbers apart.
fn is_one_to_one(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Decimal { precision, scale, .. }, Type::Decimal { precision: most, scale: same, .. }) => {
            precision <= most && scale == same
        }
        _ => from.is_integer() && to.is_integer(),
    }
}

/// Whether rows that agree in `values` agree in one of `keys`.
pub fn covers<'a>(keys: &[UniqueKey], values: impl IntoIterator<Item = &'a Scalar>) -> bool {
    let columns = UniqueKey::from_iter(values.into_iter().filter_map(origin));
    keys.iter().any(|key| key.is_subset(&columns))
}

/// The keys that `columns` still have, in their terms.
fn renamed(keys: Vec<UniqueKey>, columns: &[(Var, Scalar)]) -> Vec<UniqueKey> {
    let rename = |id: &Id| columns.iter().find(|(_, value)| origin(value) == Some(*id)).map(|(var, _)| var.id);
    keys.iter().filter_map(|key| key.iter().map(rename).collect()).collect()
}

/// A table's primary key or a view's unique keys, as indices into its columns.
fn declared(relation: &Relation) -> &[Vec<usize>] {
    match &relation.kind {
        Kind::Table { key } if !key.is_empty() => std::slice::from_ref(key),
        Kind::View(view) => &view.unique_keys,
        _ => &[],
    }
}

/// The keys of a join's rows, given those of its inputs and the pairs of values that it equates.
pub(super) fn of_join(kind: JoinKind, [left, right]: [&[UniqueKey]; 2], on: &[(Scalar, Scalar)]) -> Vec<UniqueKey> {
    let mut keys = Vec::new();
    match kind {
        JoinKind::Mark(_) | JoinKind::Compare(_) => return left.to_vec(),
        JoinKind::Full => return keys,
        JoinKind::Inner if covers(left, on.iter().map(|pair| &pair.0)) => keys.extend_from_slice(right),
        JoinKind::Inner | JoinKind::Left => {}
    }
    if covers(right, on.iter().map(|pair| &pair.1)) {
        keys.extend_from_slice(left);
    } else if keys.is_empty() {
        keys.extend(left.iter().flat_map(|left| right.iter().map(move |right| left | right)));
    }
    // A column can stand in for one that it equals.
    let equal = on.iter().filter(|_| kind == JoinKind::Inner).filter_map(|(a, b)| Some((origin(a)?, origin(b)?)));
    for (from, to) in equal.flat_map(|(a, b)| [(a, b), (b, a)]) {
        let swap = |key: &UniqueKey| key.iter().map(|&id| if id == from { to } else { id }).collect();
        keys.extend(Vec::from_iter(keys.iter().filter(|key| key.contains(&from)).map(swap)));
        keys = shortest(keys);
    }
    shortest(keys)
}

fn shortest(mut keys: Vec<UniqueKey>) -> Vec<UniqueKey> {
    keys.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    keys.dedup();
    keys.truncate(MAX_KEYS);
    keys
}

impl Rel {
    /// Its unique keys, as far as they are known.
    #[recursive]
    pub fn unique_keys(&self) -> Vec<UniqueKey> {
        match self {
            Self::Values(_, rows) if rows.len() <= 1 => vec![UniqueKey::new()],
            Self::Scan(Source::Clock, _) | Self::Sort { limit: Some(0 | 1), .. } => vec![UniqueKey::new()],
            Self::Scan(Source::Series { .. }, columns) => columns.iter().map(|(var, _)| [var.id].into()).collect(),
            Self::Scan(Source::Relation(_, relation), columns) => {
                let id = |index: &usize| columns.iter().find(|column| column.1 == *index).map(|column| column.0.id);
                declared(relation).iter().filter_map(|key| key.iter().map(id).collect()).collect()
            }
            Self::Filter(input, tests) => {
                let bounds = tests.iter().filter_map(Scalar::as_bound);
                let is_first = |var: Var, bound| bound == "1" && input.row_numbers().any(|(id, _)| id == var.id);
                let fixed = bounds.filter(|&(var, comparison, bound)| {
                    comparison == Comparison::Equal || comparison == Comparison::AtMost && is_first(var, bound)
                });
                let fixed = UniqueKey::from_iter(fixed.map(|(var, ..)| var.id));
                let of_branch = tests.iter().filter_map(Scalar::as_var).flat_map(|flag| input.keys_of_branch(flag));
                input.unique_keys().into_iter().chain(of_branch).map(|key| &key - &fixed).collect()
            }
            Self::Project(input, columns) => renamed(input.unique_keys(), columns),
            Self::Aggregate { input, keys, .. } => {
                let varying = keys.iter().filter(|(_, value)| value.as_literal().is_none());
                shortest([vec![varying.map(|(var, _)| var.id).collect()], renamed(input.unique_keys(), keys)].concat())
            }
            Self::Join { left, right, kind, keys, .. } => {
                of_join(*kind, [&left.unique_keys(), &right.unique_keys()], keys)
            }
            Self::Window(input, _) => {
                let numbered = self.row_numbers().filter_map(|(number, partition)| {
                    partition.iter().map(origin).chain([Some(number)]).collect::<Option<UniqueKey>>()
                });
                shortest(input.unique_keys().into_iter().chain(numbered).collect())
            }
            Self::Sort { input, .. } => input.unique_keys(),
            Self::Unnest(input, kept, arrays)
                if let [(element, Scalar { node: Node::Call(Function::Arrays(Arrays::Distinct), _), .. })] =
                    &arrays[..] =>
            {
                renamed(input.unique_keys(), &keep(kept.clone())).iter().map(|key| key | &[element.id].into()).collect()
            }
            Self::Union(columns, inputs) if inputs[1..].iter().all(Self::has_no_rows) => {
                let own = inputs[0].columns().into_iter().map(Scalar::from);
                renamed(inputs[0].unique_keys(), &Vec::from_iter(columns.iter().copied().zip(own)))
            }
            _ => Vec::new(),
        }
    }

    /// The keys of the rows in which `flag` is true, if those come from one input of a union.
    fn keys_of_branch(&self, flag: Var) -> Vec<UniqueKey> {
        match self {
            Self::Window(input, _) => input.keys_of_branch(flag),
            Self::Project(input, columns) if columns.contains(&(flag, flag.into())) => {
                renamed(input.keys_of_branch(flag), columns)
            }
            Self::Union(columns, inputs) if let Some(place) = columns.iter().position(|var| *var == flag) => {
                let is_false =
                    |input: &Self| matches!(input, Self::Project(_, own) if own[place].1 == Scalar::boolean(false));
                let [only] = Vec::from_iter(inputs.iter().filter(|input| !is_false(input)))[..] else {
                    return Vec::new();
                };
                let own = only.columns().into_iter().map(Scalar::from);
                renamed(only.unique_keys(), &Vec::from_iter(columns.iter().copied().zip(own)))
            }
            _ => Vec::new(),
        }
    }

    /// The columns of `row_number()` that this operator adds, each with its partition.
    fn row_numbers(&self) -> impl Iterator<Item = (Id, &[Scalar])> {
        let windows = if let Self::Window(_, windows) = self { &windows[..] } else { &[] };
        let numbers = windows.iter().filter(|(_, it)| it.function == WindowFunction::Rank(Ranking::RowNumber));
        numbers.map(|(var, window)| (var.id, &window.partition[..]))
    }
}
