//! The parts of a call, be it of a function, an aggregate or a window function.

use seamline_core::{Result, SqlState};
use sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArgOperator, NullTreatment, OrderByExpr, OrderBySort,
};
use sqlparser::tokenizer::Location;

use super::{Value, unnest};
use crate::bind::Binder;
use crate::error::{UNDEFINED_FUNCTION, refuse, unsupported};
use crate::parse::fold;
use crate::rel::Sort;
use crate::scalar::Scalar;
use crate::value::Type;

/// The functions and aggregates that take a row as JSON, by their names for `json`.
const MAKERS_OF_JSON: [&str; 5] = ["to_json", "json_build_object", "json_build_array", "json_agg", "json_object_agg"];

/// A call's parts.
pub struct Call<'a> {
    pub name: String,
    pub arguments: Vec<&'a Expr>,
    pub star: bool,
    pub distinct: bool,
    pub order: &'a [OrderByExpr],
    pub filter: Option<&'a Expr>,
    pub nulls: Option<NullTreatment>,
}

pub fn arguments(list: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let arguments = list.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        _ => Err(unsupported("a named argument of this function, or a whole row as one,")),
    });
    arguments.collect()
}

/// The names of a function's parameters, for a call with `count` arguments, each with its default if it has one. Only some functions are known by them.
fn parameters(function: &str, count: usize) -> Option<Vec<(&'static str, Option<&'static str>)>> {
    let list = match function {
        "make_interval" => "years=0 months=0 weeks=0 days=0 hours=0 mins=0 secs=0",
        "make_date" => "year month day",
        "make_time" => "hour min sec",
        "make_timestamp" => "year month mday hour min sec",
        "make_timestamptz" if count == 6 => "year month mday hour min sec",
        "make_timestamptz" => "year month mday hour min sec timezone",
        "jsonb_set" => "jsonb_in path replacement create_if_missing=true",
        "jsonb_path_exists" | "jsonb_path_match" | "jsonb_path_query_array" | "jsonb_path_query_first" => {
            "target path vars={} silent=false"
        }
        _ => return None,
    };
    Some(
        list.split(' ')
            .map(|it| it.split_once('=').map_or((it, None), |(name, default)| (name, Some(default))))
            .collect(),
    )
}

/// The text of a JSON path, without any cast to `jsonpath`.
pub(super) fn as_path(expr: &Expr) -> &Expr {
    match unnest(expr) {
        Expr::Cast { expr, data_type, .. } if data_type.to_string().eq_ignore_ascii_case("jsonpath") => expr,
        other => other,
    }
}

/// An argument's name, if it has one, and its expression.
fn named(argument: &FunctionArg) -> Option<(Option<String>, &Expr)> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some((None, expr)),
        FunctionArg::ExprNamed {
            name: Expr::Identifier(name),
            arg: FunctionArgExpr::Expr(expr),
            operator: FunctionArgOperator::RightArrow,
        } => Some((Some(fold(name)), expr)),
        _ => None,
    }
}

impl Binder<'_> {
    /// Binds the arguments of the function or aggregate with this name. Some take what is no value elsewhere: a row, or a JSON path.
    pub(in crate::bind) fn arguments_of(&mut self, function: &str, list: &[&Expr]) -> Result<Vec<Value>> {
        let json = if function.contains("jsonb") { Type::Jsonb } else { Type::Json };
        let bind = |&expr: &&Expr| match function {
            _ if function.starts_with("jsonb_path") => self.expr(as_path(expr)),
            "count" if self.is_row(expr) => self.row_key(expr).map(Value::from),
            _ if function.contains("json")
                && MAKERS_OF_JSON.contains(&&*function.replace("jsonb", "json"))
                && self.is_row(expr) =>
            {
                self.row_as_json(expr, json).map(Value::from)
            }
            _ => self.expr(expr),
        };
        list.iter().map(bind).collect()
    }

    /// All the arguments of a call in the order of their parameters, if it names any.
    pub(super) fn by_position(&mut self, function: &str, list: &[FunctionArg]) -> Result<Option<Vec<Value>>> {
        let Some(parameters) = parameters(function, list.len()) else { return Ok(None) };
        let list: Option<Vec<_>> = list.iter().map(named).collect();
        let Some(list) = list.filter(|list| list.iter().any(|(name, _)| name.is_some())) else { return Ok(None) };
        if !list.is_sorted_by_key(|(name, _)| name.is_some()) {
            return Err(SqlState::SYNTAX_ERROR.error("positional argument cannot follow named argument"));
        }
        let misfit =
            || UNDEFINED_FUNCTION.error(format!("function {function} does not exist with these named arguments"));
        let mut values = vec![None; parameters.len()];
        for (place, (name, expr)) in list.into_iter().enumerate() {
            let place = name.map_or(Some(place), |name| parameters.iter().position(|own| own.0 == name));
            let slot = place.and_then(|place| values.get_mut(place)).filter(|slot| slot.is_none());
            *slot.ok_or_else(misfit)? = self.arguments_of(function, &[expr])?.pop();
        }
        let defaults =
            parameters.iter().map(|(_, default)| default.map(|text| Value::Quoted(text.into(), Location::empty())));
        values
            .into_iter()
            .zip(defaults)
            .map(|(value, default)| value.or(default).ok_or_else(misfit))
            .collect::<Result<_>>()
            .map(Some)
    }

    /// The sort key for an item of `ORDER BY` whose expression has this `value`.
    pub(in crate::bind) fn sorted_by(&mut self, value: Scalar, item: &OrderByExpr) -> Result<Sort> {
        refuse([(
            matches!(item.options.sort, Some(OrderBySort::Using(_))) || item.with_fill.is_some(),
            "ORDER BY ... USING",
        )])?;
        value.ty.refuse_foreign("ORDER BY")?;
        self.check_sortable([&value])?;
        self.check_key(&value)?;
        let value = self.guard_key_order(value);
        let descending = item.options.sort == Some(OrderBySort::Desc);
        Ok(Sort { key: value.equality_key()?, descending, nulls_first: item.options.nulls_first.unwrap_or(descending) })
    }
}
