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

    /// Its value for each row, with NULL for the rows that fail. `failed` is told their errors and weights.
    pub fn evaluate_each(
        &self,
        compiler: &dyn Compiler,
        rows: &Changes,
        failed: &mut impl FnMut(Error, i64),
    ) -> ArrayRef {
        match (self.evaluate(compiler, rows), &self.expr) {
            (Ok(values), _) => values,
            (Err(error), Expr::Call { returns, .. }) if rows.len() == 1 => {
                failed(error, rows.weights[0]);
                new_null_array(returns, 1)
            }
            (Err(_), _) => {
                let halves = [0..rows.len() / 2, rows.len() / 2..rows.len()];
                let [front, back] = halves.map(|half| self.evaluate_each(compiler, &rows.slice(half), failed));
                concat(&[&front, &back]).expect("halves of one type")
            }
        }
    }
}

/// Where a predicate's value is true: neither false nor NULL.
pub(crate) fn truth(values: &dyn Array) -> BooleanArray {
    let values = values.as_boolean();
    if values.nulls().is_some() { prep_null_mask_filter(values) } else { values.clone() }
}
