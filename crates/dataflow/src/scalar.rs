//! Expressions, compiled when first used.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Date32Array, UInt32Array, new_null_array};
use arrow::compute::{concat, max, min, prep_null_mask_filter};
use arrow::datatypes::{DataType, Date32Type};
use seamline_core::dictionary::{as_encoded, used_entries};
use seamline_core::expr::{Compiler, Expr, Function};
use seamline_core::take::take;
use seamline_core::{Changes, Error, Result, SqlState, ipc};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Scalar {
    expr: Expr,
    #[serde(skip)]
    function: OnceLock<Result<Arc<dyn Function>>>,
}

impl From<&Expr> for Scalar {
    fn from(expr: &Expr) -> Self {
        Self { expr: expr.clone(), function: OnceLock::new() }
    }
}

impl PartialEq for Scalar {
    fn eq(&self, other: &Self) -> bool {
        self.expr == other.expr
    }
}

impl Scalar {
    pub fn expr(&self) -> &Expr {
        &self.expr
    }

    pub fn data_type(&self, input: &[DataType]) -> DataType {
        match &self.expr {
            Expr::Column(index) => input[*index].clone(),
            Expr::Call { returns, .. } => returns.clone(),
        }
    }

    /// Its value for each row, or the error of any row that fails.
    pub fn evaluate(&self, compiler: &dyn Compiler, rows: &Changes) -> Result<ArrayRef> {
        match &self.expr {
            Expr::Column(index) => Ok(rows.columns[*index].clone()),
            // Not even a constant fails on no rows.
            Expr::Call { returns, .. } if rows.is_empty() => Ok(new_null_array(returns, 0)),
            Expr::Call { code, arguments, returns, .. } => {
                let function = self.function.get_or_init(|| compiler.compile(code)).as_ref().map_err(Error::clone)?;
                let arguments = rows.project(arguments);
                // An error may be that of an entry which no row has.
                if let Some((entries, codes)) = self.distinct(&arguments).filter(|_| !function.is_volatile())
                    && let count = entries.len()
                    && let Ok(values) = function.call(&ipc::batch_of(vec![entries], count))
                    && (values.data_type(), values.len()) == (returns, count)
                {
                    return Ok(take(&values, &codes));
                }
                let values = function.call_encoded(arguments)?;
                if values.data_type() != returns || values.len() != rows.len() {
                    return Err(SqlState::INTERNAL.error(format!("{} where {returns} was planned", values.data_type())));
                }
                Ok(values)
            }
        }
    }

    /// If it has one argument with few values, on which it is better evaluated than on the rows: those, and each row's place among
    /// them. They are a dictionary's entries, of which the unused are NULL; or all days from the first to the last.
    fn distinct(&self, arguments: &Changes) -> Option<(ArrayRef, UInt32Array)> {
        let [argument] = &arguments.columns[..] else { return None };
        if argument.null_count() > 0 || self.may_widen() {
            return None;
        } else if let Some(encoded) = as_encoded(argument) {
            return (2 * encoded.values().len() <= encoded.len())
                .then(|| (used_entries(encoded), encoded.keys().clone()));
        }
        // A test of a date is nearly always a comparison, which is quicker than a lookup.
        let days = argument.as_primitive_opt::<Date32Type>().filter(|_| self.data_type(&[]) != DataType::Boolean)?;
        let (first, last) =
            min(days).zip(max(days)).filter(|(first, last)| (first.abs_diff(*last) as usize) < days.len() / 2)?;
        Some((Arc::new(Date32Array::from_iter_values(first..=last)), days.unary(|day| day.abs_diff(first))))
    }

    /// See [`Function::bounds`].
    pub fn bounds(&self, compiler: &dyn Compiler, column: usize) -> [Option<ArrayRef>; 2] {
        let Expr::Call { code, arguments, .. } = &self.expr else { return [None, None] };
        let function = self.function.get_or_init(|| compiler.compile(code)).as_ref().ok();
        let argument = arguments.iter().position(|&argument| argument == column);
        function.zip(argument).map_or([None, None], |(function, argument)| function.bounds(argument))
    }

    /// Whether its values may be far larger than those that they are computed from.
    pub fn may_widen(&self) -> bool {
        matches!(&self.expr, Expr::Call { returns, .. } if !returns.is_primitive() && *returns != DataType::Boolean)
    }

    /// A predicate's value for each row, with NULL for the rows that fail. `failed` is told their errors and weights.
    pub fn test_each(&self, compiler: &dyn Compiler, rows: &Changes, failed: &mut impl FnMut(Error, i64)) -> ArrayRef {
        self.evaluate_each(compiler, rows, &[], usize::MAX, failed).expect("there is no limit")
    }

    /// The same for any expression. If rows have `groups`, which rise, then each group is evaluated whole and fails as one.
    ///
    /// A batch that fails is halved until the rows at fault are found. It may also have failed just for the size of its
    /// values: so if the halves come to more than `max_bytes`, this gives up, and the caller must pass fewer rows.
    pub fn evaluate_each(
        &self,
        compiler: &dyn Compiler,
        rows: &Changes,
        groups: &[i64],
        max_bytes: usize,
        failed: &mut impl FnMut(Error, i64),
    ) -> Option<ArrayRef> {
        let error = match self.evaluate(compiler, rows) {
            Ok(values) => return Some(values),
            Err(error) => error,
        };
        let middle = match groups {
            [first, .., last] => groups.partition_point(|group| 2 * group < first + last),
            _ => rows.len() / 2,
        };
        if middle == 0 {
            failed(error, rows.net_rows());
            return Some(new_null_array(&self.data_type(&[]), rows.len()));
        }
        let mut bytes_left = max_bytes;
        let mut evaluate = |half: Range<usize>| {
            let groups = groups.get(half.clone()).unwrap_or_default();
            let values = self.evaluate_each(compiler, &rows.slice(half), groups, bytes_left, failed)?;
            bytes_left = bytes_left.checked_sub(if self.may_widen() { bytes_of(&values) } else { 0 })?;
            Some(values)
        };
        let (front, back) = (evaluate(0..middle)?, evaluate(middle..rows.len())?);
        Some(concat(&[&front, &back]).expect("halves of one type"))
    }
}

/// The size of some values, whatever the size of the buffers that they lie in.
pub(crate) fn bytes_of(values: &dyn Array) -> usize {
    values.to_data().get_slice_memory_size().unwrap_or_default()
}

/// Where a predicate's value is true: neither false nor NULL.
pub(crate) fn truth(values: &dyn Array) -> BooleanArray {
    let values = values.as_boolean();
    if values.nulls().is_some() { prep_null_mask_filter(values) } else { values.clone() }
}
