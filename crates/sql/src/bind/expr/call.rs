//! The parts of a call, be it of a function, an aggregate or a window function.

use datafusion::sql::sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, OrderByExpr};
use seamline_core::Result;

use crate::error::unsupported;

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
