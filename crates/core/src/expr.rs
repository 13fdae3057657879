//! Scalar expressions, as far as the engine needs to know them.
//!
//! The SQL layer writes an expression as opaque code and later compiles it. So PostgreSQL's semantics live in one
//! crate, and the engine sees only functions from columns to a column.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::DataType;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Changes, Result};

/// A value computed from one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expr {
    /// The row's column at this index.
    Column(usize),
    /// A function of some of its columns, or of none for a constant.
    Call {
        /// What [`Compiler::compile`] takes.
        code: Bytes,
        /// The columns passed to it, in order.
        arguments: Vec<usize>,
        /// The type of its result.
        #[serde(with = "crate::stored_type")]
        returns: DataType,
        /// Whether there may be arguments on which it fails.
        can_fail: bool,
    },
}

impl Expr {
    /// The columns that it reads.
    pub fn columns(&self) -> &[usize] {
        match self {
            Self::Column(column) => std::slice::from_ref(column),
            Self::Call { arguments, .. } => arguments,
        }
    }

    /// Whether there may be rows on which it fails.
    pub fn can_fail(&self) -> bool {
        matches!(self, Self::Call { can_fail: true, .. })
    }

    /// The same expression, over rows whose columns have moved to other places.
    pub fn moved(&self, place: impl Fn(usize) -> usize) -> Self {
        let mut moved = self.clone();
        match &mut moved {
            Self::Column(column) => *column = place(*column),
            Self::Call { arguments, .. } => arguments.iter_mut().for_each(|column| *column = place(*column)),
        }
        moved
    }
}

/// Compiled code. A row's result, or its failure, must depend on that row alone, so that its +1 and its -1 meet the
/// same fate. A long call can be stopped by a [`crate::cancel::Cancel`].
pub trait Function: Send + Sync {
    /// One value for each row of `arguments`, or the error of any row that fails.
    fn call(&self, arguments: &RecordBatch) -> Result<ArrayRef>;

    /// The same, for arguments that may be [dictionary-encoded](crate::dictionary).
    fn call_encoded(&self, arguments: Changes) -> Result<ArrayRef> {
        self.call(&arguments.decoded().to_batch())
    }

    /// Whether it breaks that rule, as `random()` does. Only reads and DML statements may, which evaluate each row once.
    fn is_volatile(&self) -> bool {
        false
    }

    /// For a test: a floor and a ceiling, each of one value, that this argument is within whenever it is true.
    fn bounds(&self, _argument: usize) -> [Option<ArrayRef>; 2] {
        [None, None]
    }
}

/// Turns the code of an [`Expr::Call`] into a function.
pub trait Compiler: Send + Sync {
    /// Fails only on code that the SQL layer did not write.
    fn compile(&self, code: &[u8]) -> Result<Arc<dyn Function>>;

    /// The functions and types that `expr` uses, as [`crate::semantics`] names them.
    fn parts(&self, _expr: &Expr) -> Vec<String> {
        Vec::new()
    }

    /// Whether `expr` can't fail while each column that `is_sum` has digits that fit in 64 bits. False is always a safe answer.
    fn fails_only_beyond_64_bits(&self, _expr: &Expr, _is_sum: &dyn Fn(usize) -> bool) -> bool {
        false
    }

    /// Tests over the same row that are all true just when `test` is.
    fn conjuncts(&self, test: &Expr) -> Vec<Expr> {
        vec![test.clone()]
    }

    /// Whether `other` is true whenever `test` is. Both are calls with the same arguments. False is always a safe answer.
    fn implies(&self, test: &Expr, other: &Expr) -> bool {
        test == other
    }

    /// Whether `outer(inner(x))` is `outer(x)` for all `x`, errors too. Both are calls of one argument. False is always safe.
    fn absorbs(&self, _outer: &Expr, _inner: &Expr) -> bool {
        false
    }
}

/// Which rows of a relation a read or a DML statement is about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selection {
    /// The rows for which this is true, or all of them.
    pub filter: Option<Expr>,
    /// Facts that `filter` implies. If they pin the relation's key, rows are looked up instead of scanned.
    pub pins: Vec<Pin>,
    /// Whether the pins list whole keys, the nth values of all making one. Otherwise any combination of their values is one.
    pub pins_are_keys: bool,
    /// More such facts, each of one value that its column is not below. They may narrow a scan to a range of keys.
    pub floors: Vec<Pin>,
    /// The same, of values that columns are not above.
    pub ceilings: Vec<Pin>,
}

impl Selection {
    /// The same rows, where their columns have moved to other places.
    pub fn moved(&self, place: impl Fn(usize) -> usize) -> Self {
        let moved = |pins: &[Pin]| pins.iter().map(|pin| Pin { column: place(pin.column), ..pin.clone() }).collect();
        let (pins, floors, ceilings) = (moved(&self.pins), moved(&self.floors), moved(&self.ceilings));
        Self { filter: self.filter.as_ref().map(|filter| filter.moved(&place)), pins, floors, ceilings, ..*self }
    }
}

/// What to read of a relation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// A table or a view, or [`crate::RelationId::OFFSETS`].
    pub relation: crate::RelationId,
    /// The rows, in terms of all its columns.
    pub selection: Selection,
    /// The columns to return.
    pub columns: Vec<usize>,
}

impl Read {
    /// The columns that it returns or tests.
    pub fn used_columns(&self) -> impl Iterator<Item = usize> {
        let tested = self.selection.filter.iter().flat_map(|filter| filter.columns());
        self.columns.iter().chain(tested).copied().chain(self.selection.pins.iter().map(|pin| pin.column))
    }
}

/// A column, and a few values: as a rule, the only ones that it can have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    /// The column.
    pub column: usize,
    /// The values, as a batch of one column of just the same type.
    #[serde(with = "crate::ipc::batch")]
    pub values: RecordBatch,
}
