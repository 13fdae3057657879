//! Which columns of an operator are read, and how many of an array's first elements.

use std::collections::BTreeMap;

use recursive::recursive;

use crate::rel::{Fence, Rel};
use crate::scalar::{Arrays, Function, Id, Node, Scalar, Strings, Var};

const WHOLE: i32 = i32::MAX;

/// For each column that is read, its last element that is, or [`WHOLE`].
#[derive(Clone, Default)]
pub(super) struct Demand(BTreeMap<Id, i32>);

/// The arguments of `value`, if it is a call of `function`.
pub(super) fn call_of(function: Function, value: &Scalar) -> Option<&[Scalar]> {
    matches!(value.node, Node::Call(own, _) if own == function).then(|| value.arguments())
}

/// The test and the result of `CASE WHEN test THEN result END`, as which `FILTER` is bound. Any other value has no test.
pub(super) fn unfiltered(value: &Scalar) -> (Option<&Scalar>, &Scalar) {
    match call_of(Function::Case, value) {
        Some([test, result, otherwise]) if otherwise.as_literal() == Some(None) => (Some(test), result),
        _ => (None, value),
    }
}

/// If `array` is bound as `array_agg` is: the column with its elements' texts, each after a comma.
pub(super) fn joined_elements(array: &Scalar) -> Option<Var> {
    let append = Function::Strings(Strings::Append);
    let text = array.ty.element().and(call_of(Function::Cast, array))?;
    let [opened, close] = call_of(append, &text[0])? else { return None };
    let [open, elements] = call_of(append, opened)? else { return None };
    let [joined, start] = call_of(Function::Strings(Strings::Substring), elements)? else { return None };
    joined.as_var().filter(|_| [open, start, close].map(|it| it.as_literal().flatten()) == ["{", "2", "}"].map(Some))
}

impl Demand {
    /// All of these columns.
    pub fn of(columns: &[Var]) -> Self {
        Self(columns.iter().map(|var| (var.id, WHOLE)).collect())
    }

    pub fn has(&self, var: Var) -> bool {
        self.0.contains_key(&var.id)
    }

    /// How many of a column's first elements will do, if not all are read.
    pub fn prefix(&self, var: Var) -> Option<u64> {
        self.0.get(&var.id).filter(|&&last| last < WHOLE).map(|&last| last.max(1) as u64)
    }

    /// Adds what it takes to compute `value` up to its `last` element.
    #[recursive]
    fn add(&mut self, value: &Scalar, last: i32) {
        if let Some(var) = value.as_var().or_else(|| joined_elements(value)) {
            self.0.entry(var.id).and_modify(|known| *known = last.max(*known)).or_insert(last);
        } else if let Node::Call(function, arguments) = &value.node {
            let place = arguments.last().filter(|_| matches!(function, Function::Arrays(Arrays::At | Arrays::Slice)));
            let mut place = place.and_then(|place| place.as_literal()??.parse().ok());
            arguments.iter().for_each(|argument| self.add(argument, place.take().unwrap_or(WHOLE)));
        }
    }

    /// The demand on each input of `rel`, given that this is the demand on `rel`.
    pub fn on_inputs(&self, rel: &Rel) -> Vec<Self> {
        let mut below = if let Rel::Project(..) | Rel::Aggregate { .. } = rel { Self::default() } else { self.clone() };
        match rel {
            Rel::Union(columns, inputs) => {
                let renamed = |(own, var): (Var, &Var)| Some((own.id, *self.0.get(&var.id)?));
                let of = |input: &Rel| Self(input.columns().into_iter().zip(columns).filter_map(renamed).collect());
                return inputs.iter().map(of).collect();
            }
            Rel::Recursion(_) => return rel.inputs().iter().map(|input| Self::of(&input.columns())).collect(),
            Rel::Sort { input, fence: Fence::Stored, .. } => below = Self::of(&input.columns()),
            Rel::Project(_, columns) => {
                let read = columns.iter().filter_map(|(var, value)| Some((value, *self.0.get(&var.id)?)));
                read.for_each(|(value, last)| below.add(value, last));
            }
            Rel::Aggregate { keys, aggregates, .. } => {
                keys.iter().for_each(|key| below.add(&key.1, WHOLE));
                for (_, call) in aggregates.iter().filter(|(var, _)| self.has(*var)) {
                    call.clone().operands().for_each(|operand| below.add(operand, WHOLE));
                }
            }
            Rel::Window(_, windows) => {
                for (_, call) in windows.iter().filter(|(var, _)| self.has(*var)) {
                    call.clone().operands().for_each(|operand| below.add(operand, WHOLE));
                }
            }
            _ => rel.scalars().into_iter().for_each(|value| below.add(value, WHOLE)),
        }
        vec![below; rel.inputs().len()]
    }
}
