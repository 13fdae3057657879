//! Functions that return sets, in `FROM` or in a list.
//!
//! Each column of a set is computed as an array, and one operator spreads all the arrays into rows side by side. Only a
//! series with constant ends is a source of its own, as it may be too long for an array.

use seamline_core::{Result, SqlState};
use sqlparser::ast::{Expr, ObjectName, TableAlias, TableAliasColumnDef};

use super::Table;
use crate::bind::expr::array::{EXPANDED_FIELDS, array_of, is_array};
use crate::bind::expr::coerce::{Value, common_type};
use crate::bind::expr::signature::undefined;
use crate::bind::expr::sql_type;
use crate::bind::{Binder, Clause};
use crate::error::{refuse, unsupported};
use crate::parse::{KEYWORDS, fold};
use crate::rel::{Rel, Source};
use crate::scalar::{Arrays, Documents, Function, Scalar, Var};
use crate::value::rows::reader;
use crate::value::{Interval, Object, Type, array};

/// In microseconds, about 300 years. After a longer step than this, the first value that is left out may be no timestamp, which is an error.
const MAX_EVEN_STEP: i128 = 10i128.pow(16);

/// The columns of a set: each one's name, if it has its own, and its values as an array.
type Set = Vec<(Option<&'static str>, Scalar)>;

/// The value that the function `name` returns for an element of one of its columns. No array has arrays, so those are in it as text.
fn member(name: &str, element: Var) -> Scalar {
    Scalar::from(element).cast(match name {
        "regexp_matches" => Type::TEXTS,
        "pg_partition_ancestors" | "pg_partition_tree" if element.ty == Type::OID => Type::Oid(Object::Relation),
        _ => element.ty,
    })
}

/// A set without rows.
fn empty(columns: &[(&'static str, Type)]) -> Result<Set> {
    columns.iter().map(|&(name, ty)| Ok((Some(name), Scalar::literal(ty.array()?, "{}")))).collect()
}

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
            ("regexp_matches", _) => vec![(None, self.resolve(name, arguments.to_vec())?)],
            ("json_path_query", _) => vec![(None, self.resolve(name, arguments.to_vec())?)],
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
            // There are no partitions or extensions.
            ("pg_partition_ancestors", [_]) if !self.in_view => empty(&[("relid", Type::OID)])?,
            ("pg_partition_tree", [_]) if !self.in_view => empty(&[
                ("relid", Type::OID),
                ("parentrelid", Type::OID),
                ("isleaf", Type::Boolean),
                ("level", Type::Int),
            ])?,
            ("pg_available_extensions", []) if !self.in_view => {
                empty(&[("name", Type::Name), ("default_version", Type::Text), ("comment", Type::Text)])?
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
        if !ty.is_integer() {
            return self.call_in_zone(Function::Arrays(Arrays::Times), ends, ty.array()?);
        }
        let ends = ends.into_iter().map(|end| end.cast(Type::BigInt)).collect();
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
        let mut values = Vec::from_iter(columns.iter().map(|column| member(name, column.0)));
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
        written: &ObjectName,
        name: &str,
        arguments: Vec<&Expr>,
        alias: &Option<TableAlias>,
        is_numbered: bool,
    ) -> Result<Table> {
        let values = self.arguments_of(name, &arguments)?;
        if let Some((json @ ("json" | "jsonb"), rows @ ("" | "set"))) = name.split_once("_to_record") {
            refuse([(is_numbered, "WITH ORDINALITY beside a column definition list")])?;
            return self.records(
                Type::named(json)?,
                rows == "set",
                values,
                alias.as_ref().map_or(&[], |it| &it.columns),
            );
        }

        let called = alias.as_ref().map_or(name.into(), |alias| fold(&alias.name));
        if name == "generate_series"
            && !is_numbered
            && let Some((rel, value)) = self.series(values.clone())?
        {
            return self.table(rel, vec![(called, value.into())]);
        }
        if let ("pg_options_to_table", [options]) = (name, &values[..]) {
            let options = self.argument(name, options, Type::TEXTS)?;
            let (column, mut parts) = (self.unnest_column(options), Vec::new());
            for (name, part) in
                [("option_name", "split_part(a, '=', 1)"), ("option_value", "substring(a FROM '=(.*)')")]
            {
                parts.push((name.into(), self.substitute(part, vec![column.0.into()])?.into()));
            }
            return self.table(Rel::unit().unnest(vec![column]), parts);
        }
        let Some(mut set) = self.set(name, &values)? else {
            refuse([(is_numbered, "WITH ORDINALITY for a single value")])?;
            let value = self.any_function(written, name, values)?;
            return self.table(Rel::unit(), vec![(called, value.into())]);
        };
        let called = if set.len() == 1 { &called } else { name };
        if is_numbered {
            refuse([(name == "unnest" && set.len() > 1, "WITH ORDINALITY for several arrays")])?;
            set.push((Some("ordinality"), set[0].1.positions(Type::BigInt)));
        }
        let (names, columns): (Vec<_>, Vec<_>) =
            set.into_iter().map(|(own, array)| (own.unwrap_or(called), self.unnest_column(array))).unzip();
        let values =
            names.into_iter().zip(&columns).map(|(own, column)| (own.into(), member(name, column.0).into())).collect();
        let rel = self.spread(columns)?;
        self.table(rel, values)
    }

    /// The elements of arrays that read no relation of their own query.
    fn spread(&mut self, columns: Vec<(Var, Scalar)>) -> Result<Rel> {
        Ok(self.attach(Rel::unit(), columns.iter().map(|column| &column.1))?.unnest(columns))
    }

    /// `json_to_record` and its kin: the `columns` of an object, or of each one in an array.
    fn records(
        &mut self,
        json: Type,
        is_set: bool,
        values: Vec<Value>,
        columns: &[TableAliasColumnDef],
    ) -> Result<Table> {
        let documents = |function, arguments, ty| Scalar::call(Function::Documents(function), arguments, ty);
        let (mut rel, mut object) = match &values[..] {
            [value] if value.ty().is_none_or(|own| own == json) => (Rel::unit(), self.convert(value.clone(), json)?),
            _ => return Err(undefined(&format!("{json}_to_record"), &values)),
        };
        if is_set {
            let column = self.unnest_column(documents(Documents::Elements, vec![object], json.array()?));
            (object, rel) = (column.0.into(), self.spread(vec![column])?);
        }
        if columns.is_empty() || columns.iter().any(|column| column.data_type.is_none()) {
            return Err(
                SqlState::SYNTAX_ERROR.error("a column definition list is required for functions returning \"record\"")
            );
        }
        let mut fields = Vec::new();
        for TableAliasColumnDef { name, data_type } in columns {
            let ty = sql_type(data_type.as_ref().expect("just checked"))?;
            refuse([(
                matches!(ty.element(), Some(Type::Json | Type::Jsonb)),
                "a record's field that is an array of JSON",
            )])?;
            let field =
                Documents::Field { is_json: matches!(ty, Type::Json | Type::Jsonb), is_array: ty.element().is_some() };
            let text = documents(
                field,
                vec![self.guard_key_order(object.clone()), Scalar::literal(Type::Text, fold(name))],
                Type::Text,
            );
            fields.push((fold(name), self.convert(text.into(), ty)?.into()));
        }
        self.table(rel, fields)
    }

    /// `generate_series`, if its ends are constants and its steps all alike: its rows, and the value in each.
    pub(in crate::bind) fn series(&mut self, values: Vec<Value>) -> Result<Option<(Rel, Scalar)>> {
        let (ends, ty) = self.series_ends(values)?;
        let is_in_zone = ty == Type::TimestampTz && self.zones.operations.is_some();
        if ends.iter().any(|end| !end.columns().is_empty()) {
            return Ok(None);
        }
        let mut counts = Vec::new();
        for end in ends {
            counts.push(match end.ty {
                Type::Interval => match reader::<Interval>(&end.constant()?)(0) {
                    Some(step)
                        if step.months != 0 || step.days != 0 && is_in_zone || step.span().abs() > MAX_EVEN_STEP =>
                    {
                        return Ok(None);
                    }
                    step => step.map(|step| step.span() as i64),
                },
                _ => reader::<i64>(&end.cast(if ty.is_integer() { Type::BigInt } else { ty }).constant()?)(0),
            });
        }
        let source = match counts[..] {
            [Some(_), Some(_), Some(0)] => return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero")),
            [Some(start), Some(stop), Some(step)] => Source::Series { start, stop, step },
            _ => Source::Series { start: 1, stop: 0, step: 1 },
        };
        let var = self.ids.var(Type::BigInt);
        Ok(Some((Rel::Scan(source, vec![(var, 0)]), Scalar::from(var).cast(ty))))
    }

    /// The start, stop and step of a series of integers or of timestamps, and the type of its values.
    fn series_ends(&mut self, mut values: Vec<Value>) -> Result<(Vec<Scalar>, Type)> {
        const NAME: &str = "generate_series";
        let ty = match (
            values.len(),
            common_type(values.iter().filter(|it| !matches!(it.ty(), Some(Type::Interval | Type::Time))), NAME),
        ) {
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
        let types = [ty, ty, if ty.is_integer() { ty } else { Type::Interval }];
        let ends = values.iter().zip(types).map(|(value, ty)| self.argument(NAME, value, ty));
        Ok((ends.collect::<Result<_>>()?, ty))
    }
}
