//! Functions that return sets, in `FROM` or in a list.
//!
//! Each column of a set is computed as an array, and one operator spreads all the arrays into rows side by side. Only a
//! series with constant ends is a source of its own, as it may be too long for an array.

use datafusion::sql::sqlparser::ast::{Expr, TableAlias};
use seamline_core::{Result, SqlState};

use super::Table;
use crate::bind::expr::array::{EXPANDED_FIELDS, array_of, is_array};
use crate::bind::expr::coerce::{Value, common_type};
use crate::bind::expr::signature::undefined;
use crate::bind::{Binder, Clause};
use crate::error::{refuse, unmaintainable, unsupported};
use crate::parse::{KEYWORDS, fold};
use crate::rel::{Rel, Source};
use crate::scalar::{Arrays, Documents, Function, Scalar, Var};
use crate::value::{Type, array};

/// The columns of a set: each one's name, if it has its own, and its values as an array.
type Set = Vec<(Option<&'static str>, Scalar)>;

impl Binder<'_> {
    /// The set that a function of this name returns, if it returns one.
    fn set(&mut self, name: &str, arguments: &[Value]) -> Result<Option<Set>> {
        let json = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let part = if name.ends_with("_text") { Type::Text } else { json };
        let parts = |binder: &mut Self, function, ty: Type| match arguments {
            [value] if value.ty().is_none_or(|own| own == json) => {
                let mut value = binder.convert(value.clone(), json)?;
                if function != Documents::Elements || ty == Type::Text {
                    value = binder.guard_key_order(value);
                }
                Ok(Scalar::call(Function::Documents(function), vec![value], ty.array()?))
            }
            _ => Err(undefined(name, arguments)),
        };
        let set = match (name.replace("jsonb", "json").as_str(), arguments) {
            ("unnest", [_, ..]) if arguments.iter().all(is_array) => {
                arguments.iter().map(|array| (None, array.clone().settle())).collect()
            }
            ("generate_subscripts", [_, _]) => {
                let ends = ["array_lower", "array_upper"]
                    .map(|end| self.plain_function(end, arguments.to_vec()).map(Value::from));
                vec![(None, self.series_array(ends.into_iter().collect::<Result<_>>()?)?)]
            }
            // One small row could ask for any number of rows.
            ("generate_series", _) if self.in_view => return Err(unmaintainable("generate_series")),
            ("generate_series", _) => vec![(None, self.series_array(arguments.to_vec())?)],
            ("string_to_table" | "regexp_split_to_table", _) => {
                vec![(None, self.resolve(&name.replace("table", "array"), arguments.to_vec())?)]
            }
            ("json_array_elements" | "json_array_elements_text", _) => {
                vec![(Some("value"), parts(self, Documents::Elements, part)?)]
            }
            ("json_object_keys", _) => vec![(None, parts(self, Documents::Keys, Type::Text)?)],
            ("json_each" | "json_each_text", _) => vec![
                (Some("key"), parts(self, Documents::Keys, Type::Text)?),
                (Some("value"), parts(self, Documents::Values, part)?),
            ],
            ("information_schema._pg_expandarray", [value @ Value::Typed(array)]) if is_array(value) => {
                EXPANDED_FIELDS.map(Some).into_iter().zip([array.clone(), array.positions(Type::Int)]).collect()
            }
            ("pg_get_keywords", []) if !self.in_view => {
                let words = Vec::from_iter(KEYWORDS.split_whitespace());
                let each = |value| {
                    Result::<_>::Ok(Scalar::literal(
                        Type::TEXTS,
                        array::join(words.iter().map(|&word| Some(Option::unwrap_or(value, word))))?,
                    ))
                };
                vec![
                    (Some("word"), each(None)?),
                    (Some("catcode"), each(Some("R"))?),
                    (Some("catdesc"), each(Some("reserved"))?),
                ]
            }
            ("generate_subscripts", [_, _, _]) => return Err(unsupported("generate_subscripts in reverse")),
            ("unnest" | "generate_subscripts", _) => return Err(undefined(name, arguments)),
            _ => return Ok(None),
        };
        Ok(Some(set))
    }

    fn series_array(&mut self, ends: Vec<Value>) -> Result<Scalar> {
        let (ends, ty) = self.series_ends(ends)?;
        refuse([(!ty.is_integer(), "generate_series of times that are not constants")])?;
        Ok(Scalar::call(Function::Arrays(Arrays::Series), ends, ty.array()?))
    }

    fn unnest_column(&mut self, array: Scalar) -> (Var, Scalar) {
        (self.ids.var(array.ty.element().expect("an array")), array)
    }

    /// A column for a call in a list, if its function returns a set.
    pub(in crate::bind) fn set_in_list(&mut self, name: &str, arguments: &[Value]) -> Result<Option<Scalar>> {
        let Some(set) = self.set(name, arguments)? else { return Ok(None) };
        let (read, scope) = (Vec::from_iter(set.iter().flat_map(|column| column.1.columns())), self.scope());
        refuse([
            (!matches!(scope.clause, Clause::Select), "a set-returning function outside FROM and the select list"),
            (scope.sets.iter().any(|(var, _)| read.contains(&var.id)), "a set-returning function of another"),
        ])?;
        let columns = Vec::from_iter(set.into_iter().map(|(_, array)| self.unnest_column(array)));
        let mut values = Vec::from_iter(columns.iter().map(|column| Scalar::from(column.0)));
        self.scope().sets.extend(columns);
        match values.as_slice() {
            [_] => Ok(values.pop()),
            [first, _] if first.ty.is_integer() && name != "unnest" => {
                array_of(values.into_iter().map(|value| value.cast(Type::Int)).collect(), Type::Int).map(Some)
            }
            _ => Err(unsupported("a row as a value")),
        }
    }

    /// A function in `FROM`. Its arguments may read the items before it, whose names are in scope.
    pub(in crate::bind) fn table_function(
        &mut self,
        name: &str,
        arguments: Vec<&Expr>,
        alias: &Option<TableAlias>,
        is_numbered: bool,
    ) -> Result<Table> {
        let values = self.exprs(arguments)?;
        refuse([(!self.scope().subqueries.is_empty(), "a subquery as the argument of a function in FROM")])?;
        let called = alias.as_ref().map_or(name.into(), |alias| fold(&alias.name));
        if name == "generate_series"
            && !is_numbered
            && let Some((rel, value)) = self.series(values.clone())?
        {
            return self.table(rel, vec![(called, value.into())]);
        }
        let Some(mut set) = self.set(name, &values)? else {
            refuse([(is_numbered, "WITH ORDINALITY for a single value")])?;
            let value = self.plain_function(name, values)?;
            return self.table(Rel::unit(), vec![(called, value.into())]);
        };
        let called = if set.len() == 1 { &called } else { name };
        if is_numbered {
            refuse([(name == "unnest" && set.len() > 1, "WITH ORDINALITY for several arrays")])?;
            set.push((Some("ordinality"), set[0].1.positions(Type::BigInt)));
        }
        let (names, columns): (Vec<_>, Vec<_>) =
            set.into_iter().map(|(own, array)| (own.unwrap_or(called), self.unnest_column(array))).unzip();
        let values = names
            .into_iter()
            .zip(&columns)
            .map(|(name, column)| (name.into(), Scalar::from(column.0).into()))
            .collect();
        self.table(Rel::unit().unnest(columns), values)
    }

    /// `generate_series`, if its ends are constants: its rows, and the value in each.
    pub(in crate::bind) fn series(&mut self, values: Vec<Value>) -> Result<Option<(Rel, Scalar)>> {
        let (step, (ends, ty)) = (values.get(2).cloned(), self.series_ends(values)?);
        if ends.iter().any(|end| !end.columns().is_empty()) {
            return Ok(None);
        }
        let counts = ends.iter().map(|end| self.count_of(end.clone().into(), Type::BigInt, "generate_series"));
        let source = match counts.collect::<Result<Vec<_>>>()?[..] {
            [Some(_), Some(_), Some(0)] => return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero")),
            [Some(start), Some(stop), Some(step)] => Source::Series { start, stop, step },
            _ => Source::Series { start: 1, stop: 0, step: 1 },
        };
        if let Some(step) = step.filter(|_| ty == Type::TimestampTz)
            && let step = self.convert(step, Type::Interval)?
            && let Some(array) = self.uneven_series(&ends[..2], step)?
        {
            let (var, array) = self.unnest_column(array);
            return Ok(Some((Rel::unit().unnest(vec![(var, array)]), var.into())));
        }
        let var = self.ids.var(Type::BigInt);
        Ok(Some((Rel::Scan(source, vec![(var, 0)]), Scalar::from(var).cast(ty))))
    }

    /// The start, stop and step of a series of integers or of timestamps, as `bigint`s; and the type of its values.
    fn series_ends(&mut self, mut values: Vec<Value>) -> Result<(Vec<Scalar>, Type)> {
        const NAME: &str = "generate_series";
        let ty = match (values.len(), common_type(values.iter().filter(|it| it.ty() != Some(Type::Interval)), NAME)) {
            (2 | 3, Ok(ty)) if ty.is_number() => match common_type(&values, NAME)? {
                Type::SmallInt | Type::Int => Type::Int,
                Type::BigInt => Type::BigInt,
                _ => return Err(unsupported("generate_series of numerics")),
            },
            (2 | 3, Ok(Type::Text)) if values.iter().all(|value| matches!(value, Value::Parameter(_))) => Type::Int,
            (3, Ok(Type::Text)) if values[..2].iter().all(|value| value.ty().is_none()) && values[2].ty().is_some() => {
                Type::TimestampTz
            }
            (3, Ok(Type::Timestamp)) => Type::Timestamp,
            (3, Ok(Type::Date | Type::TimestampTz)) => Type::TimestampTz,
            _ => return Err(undefined(NAME, &values)),
        };
        if values.len() == 2 {
            values.push(Scalar::literal(Type::Int, 1).into());
        }
        let ends = values.into_iter().enumerate().map(|(index, value)| {
            let end = match ty.is_integer() {
                true => self.convert(value, ty)?,
                false => self.microseconds(value, if index == 2 { Type::Interval } else { ty })?,
            };
            Ok(end.cast(Type::BigInt))
        });
        Ok((ends.collect::<Result<_>>()?, ty))
    }

    /// A timestamp, or an interval without months, as a number.
    fn microseconds(&mut self, value: Value, ty: Type) -> Result<Scalar> {
        let value =
            self.assign(value, ty, |given| format!("generate_series takes type {ty} here, not type {given}"))?;
        let printed = value.as_literal().flatten().unwrap_or_default();
        refuse([(printed.contains("mon") || printed.contains("year"), "generate_series by months or years")])?;
        let seconds = self.resolve("extract", vec![Scalar::literal(Type::Text, "epoch").into(), value.into()])?;
        let micros = self.operator("*", seconds.into(), Scalar::literal(Type::Int, 1_000_000).into())?;
        // Over about 300 years, the step after the last value may leave the range of timestamps.
        let is_long = |text: &str| ty == Type::Interval && text.parse::<f64>().is_ok_and(|micros| micros.abs() > 1e16);
        let is_too_long = micros.as_literal().flatten().is_some_and(is_long);
        refuse([(is_too_long, "generate_series by so long a step")]).map(|()| micros)
    }
}
