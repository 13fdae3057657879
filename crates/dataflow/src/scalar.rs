//! Expressions, compiled when first used.

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, new_null_array};
use arrow::compute::{concat, prep_null_mask_filter};
use arrow::datatypes::DataType;
use seamline_core::expr::{Compiler, Expr, Function};
use seamline_core::{Changes, Error, Result, SqlState};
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
                let values = function.call(&rows.project(arguments).to_batch())?;
                if values.data_type() != returns || values.len() != rows.len() {
                    return Err(SqlState::INTERNAL.error(format!("{} where {returns} was planned", values.data_type())));
                }
                Ok(values)
            }
        }
    }

    /// See [`Function::bounds`].
    pub fn bounds(&self, compiler: &dyn Compiler, column: usize) -> [Option<ArrayRef>; 2] {
        let Expr::Call { code, arguments, .. } = &self.expr else { return [None, None] };
        let function = self.function.get_or_init(|| compiler.compile(code)).as_ref().ok();
        let argument = arguments.iter().position(|&argument| argument == column);
        function.zip(argument).map_or([None, None], |(function, argument)| function.bounds(argument))
    }

    /// Its value for each row, with NULL for the rows that fail. `failed` is told their errors and weights. If rows have
    /// `groups`, which rise, then each group is evaluated whole and fails as one.
    pub fn evaluate_each(
        &self,
        compiler: &dyn Compiler,
        rows: &Changes,
        groups: &[i64],
        failed: &mut impl FnMut(Error, i64),
    ) -> ArrayRef {
        let error = match self.evaluate(compiler, rows) {
            Ok(values) => return values,
            Err(error) => error,
        };
        let middle = match groups {
            [first, .., last] => groups.partition_point(|group| 2 * group < first + last),
            _ => rows.len() / 2,
        };
        if middle == 0 {
            failed(error, rows.net_rows());
            return new_null_array(&self.data_type(&[]), rows.len());
        }
        let [front, back] = [0..middle, middle..rows.len()].map(|half| {
            self.evaluate_each(compiler, &rows.slice(half.clone()), groups.get(half).unwrap_or_default(), failed)
        });
        concat(&[&front, &back]).expect("halves of one type")
    }
}

/// Where a predicate's value is true: neither false nor NULL.
pub(crate) fn truth(values: &dyn Array) -> BooleanArray {
    let values = values.as_boolean();
    if values.nulls().is_some() { prep_null_mask_filter(values) } else { values.clone() }
}
