//! The expressions of many flows as one graph, in which each distinct one is a single node.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{ArrayRef, UInt32Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use foldhash::HashMap;
use seamline_core::expr::Expr;
use seamline_core::take::take;
use seamline_core::{Changes, memory};

use crate::Host;
use crate::scalar::{Scalar, truth};

/// An index into [`Values`].
pub(super) type ValueId = usize;

/// A column of one of a flow's inputs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct InputColumn {
    pub input: usize,
    pub column: usize,
}

enum Value {
    Column(InputColumn),
    /// Its scalar reads just these arguments, in order.
    Call(Scalar, Vec<ValueId>),
}

/// What a row must pass.
#[derive(Clone, Copy)]
pub(super) enum Test {
    True(ValueId),
    NotNull(ValueId),
}

impl Test {
    pub fn value(&self) -> ValueId {
        let (Self::True(value) | Self::NotNull(value)) = self;
        *value
    }
}

#[derive(Default)]
pub(super) struct Values {
    list: Vec<Value>,
    columns: BTreeMap<InputColumn, ValueId>,
    calls: HashMap<(Vec<u8>, Vec<ValueId>), ValueId>,
}

impl Values {
    pub fn column(&mut self, input: usize, column: usize) -> ValueId {
        *self.columns.entry(InputColumn { input, column }).or_insert_with_key(|&column| {
            self.list.push(Value::Column(column));
            self.list.len() - 1
        })
    }

    /// The value of `scalar` over a `row` of other values.
    pub fn of(&mut self, scalar: &Scalar, row: &[ValueId]) -> ValueId {
        let mut call = scalar.expr().clone();
        let Expr::Call { code, arguments, .. } = &mut call else { return row[scalar.expr().columns()[0]] };
        let key = (code.to_vec(), Vec::from_iter(arguments.iter().map(|&column| row[column])));
        *arguments = (0..arguments.len()).collect();
        *self.calls.entry(key).or_insert_with_key(|(_, arguments)| {
            self.list.push(Value::Call(Scalar::from(&call), arguments.clone()));
            self.list.len() - 1
        })
    }

    pub fn as_column(&self, value: ValueId) -> Option<InputColumn> {
        if let Value::Column(column) = self.list[value] { Some(column) } else { None }
    }

    /// These values, and all that they are computed from.
    pub fn with_arguments(&self, mut pending: Vec<ValueId>) -> BTreeSet<ValueId> {
        let mut found = BTreeSet::new();
        while let Some(value) = pending.pop() {
            if let (true, Value::Call(_, arguments)) = (found.insert(value), &self.list[value]) {
                pending.extend(arguments);
            }
        }
        found
    }
}

/// A batch of rows, with the values that have been computed for them so far.
pub(super) struct Batch<'a> {
    host: &'a Host,
    values: &'a Values,
    /// The batch that it has some rows of, and which.
    parent: Option<(&'a Batch<'a>, UInt32Array)>,
    known: HashMap<ValueId, ArrayRef>,
    pub weights: ScalarBuffer<i64>,
}

impl<'a> Batch<'a> {
    /// Some `rows`, whose columns are these values.
    pub fn new(host: &'a Host, values: &'a Values, columns: impl Iterator<Item = ValueId>, rows: Changes) -> Self {
        Self { host, values, parent: None, known: columns.zip(rows.columns).collect(), weights: rows.weights }
    }

    pub fn len(&self) -> usize {
        self.weights.len()
    }

    /// Some of its `rows`, which rise.
    pub fn select(&'a self, rows: Vec<u32>) -> Self {
        let weights = rows.iter().map(|&row| self.weights[row as usize]).collect();
        Self { parent: Some((self, rows.into())), known: HashMap::default(), weights, ..*self }
    }

    /// A value for each row; or none if it fails for any, or takes more memory than a few batches do.
    pub fn get(&mut self, value: ValueId) -> Option<ArrayRef> {
        let values = self.inherited(value).or_else(|| {
            let Value::Call(scalar, arguments) = &self.values.list[value] else { unreachable!("a column is given") };
            let columns = arguments.iter().map(|&argument| self.get(argument)).collect::<Option<_>>()?;
            let arguments = Changes { columns, weights: self.weights.clone() };
            let evaluate = || scalar.evaluate(&*self.host.compiler, &arguments);
            memory::limited(self.host.tuning.lookup_bytes(), evaluate)?.ok()
        })?;
        self.known.insert(value, values.clone());
        Some(values)
    }

    /// Which rows pass all `tests`, unless one of those can't be [computed](Self::get).
    pub fn passing(&mut self, tests: &[Test]) -> Option<BooleanBuffer> {
        let mut passing = None;
        for test in tests {
            let values = self.get(test.value())?;
            let passes = match (test, values.nulls()) {
                (Test::True(_), _) => truth(&values).into_parts().0,
                (Test::NotNull(_), Some(nulls)) => nulls.inner().clone(),
                (Test::NotNull(_), None) => continue,
            };
            passing = Some(passing.map_or(passes.clone(), |so_far| &so_far & &passes));
        }
        Some(passing.unwrap_or_else(|| BooleanBuffer::new_set(self.len())))
    }

    /// A value that it or a batch above it has.
    fn inherited(&self, value: ValueId) -> Option<ArrayRef> {
        self.known.get(&value).cloned().or_else(|| {
            let (parent, rows) = self.parent.as_ref()?;
            let all = parent.inherited(value)?;
            Some(if rows.len() == all.len() { all } else { take(&all, rows) })
        })
    }
}
