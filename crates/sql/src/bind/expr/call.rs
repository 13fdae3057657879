//! The parts of a call, be it of a function, an aggregate or a window function.

use datafusion::sql::sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, OrderByExpr, OrderBySort};
use seamline_core::Result;

use crate::bind::Binder;
use crate::error::{refuse, unsupported};
use crate::rel::Sort;
use crate::scalar::Scalar;

/// A call's parts.
pub struct Call<'a> {
    pub name: String,
    pub arguments: Vec<&'a Expr>,
    pub star: bool,
    pub distinct: bool,
    pub order: &'a [OrderByExpr],
    pub filter: Option<&'a Expr>,
}

pub fn arguments(list: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let arguments = list.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        _ => Err(unsupported("a named argument, or a whole row as one,")),
    });
    arguments.collect()
}

impl Binder<'_> {
    /// The sort key for an item of `ORDER BY` whose expression has this `value`.
    pub(in crate::bind) fn sorted_by(&mut self, value: Scalar, item: &OrderByExpr) -> Result<Sort> {
        refuse([(
            matches!(item.options.sort, Some(OrderBySort::Using(_))) || item.with_fill.is_some(),
            "ORDER BY ... USING",
        )])?;
        value.ty.refuse_foreign("ORDER BY")?;
        self.check_sortable([&value])?;
        let value = self.guard_key_order(value);
        let descending = item.options.sort == Some(OrderBySort::Desc);
        Ok(Sort { key: value.equality_key()?, descending, nulls_first: item.options.nulls_first.unwrap_or(descending) })
    }
}
