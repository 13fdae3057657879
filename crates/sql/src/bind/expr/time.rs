//! Casts and literals that limit the fields or the precision of a time: `timestamp(0)`, `interval '1:30' HOUR TO MINUTE`.

use seamline_core::catalog::Column;
use seamline_core::{Result, SqlState};
use sqlparser::ast::{self, DataType};

use super::coerce::{Value, sql_type};
use crate::bind::Binder;
use crate::scalar::{Calendar, Function, Scalar};
use crate::value::Type;
use crate::value::datetime::{Qualifier, parse_interval};
use crate::value::time::Unit;

/// The qualifier with these fields, such as `DAY TO HOUR`.
fn qualifier(fields: &str) -> Result<Qualifier> {
    const FORMS: &str = "YEAR,MONTH,DAY,HOUR,MINUTE,SECOND,YEAR TO MONTH,DAY TO HOUR,DAY TO MINUTE,DAY TO SECOND,\
        HOUR TO MINUTE,HOUR TO SECOND,MINUTE TO SECOND";
    let (first, last) = fields.split_once(" TO ").unwrap_or(("", fields));
    match Unit::named(last) {
        Some(last) if FORMS.split(',').any(|form| form == fields) => Ok(Qualifier { first: Unit::named(first), last }),
        _ => Err(SqlState::SYNTAX_ERROR.error(format!("syntax error: {fields} are not the fields of an interval"))),
    }
}

/// The name that a cast to this type gives its column.
pub fn type_name(written: &DataType) -> Option<&'static str> {
    let ty = match *written {
        DataType::Interval { .. } => Ok(Type::Interval),
        _ => sql_type(&without_precision(written).0),
    };
    ty.ok().map(Type::short_name)
}

/// A type, and apart from it the digits of a second that it keeps, if it is a time or a timestamp that has them written.
fn without_precision(written: &DataType) -> (DataType, Option<u64>) {
    match *written {
        DataType::Timestamp(digits, zone) => (DataType::Timestamp(None, zone), digits),
        DataType::Time(digits, zone) => (DataType::Time(None, zone), digits),
        _ => (written.clone(), None),
    }
}

/// A table's column of this type, without constraints.
pub fn declared_column(name: String, written: &DataType) -> Result<Column> {
    let (plain, digits) = without_precision(written);
    let mut column = sql_type(&plain)?.column_named(name);
    if let Some(digits @ ..6) = digits {
        column.sql_type = column.sql_type.replacen(' ', &format!("({digits}) "), 1);
    }
    Ok(column)
}

impl Binder<'_> {
    /// Converts as `CAST` does, to a type as it is written.
    pub(in crate::bind) fn cast_as_written(&mut self, value: Value, to: &DataType) -> Result<Scalar> {
        match *to {
            DataType::Interval { ref fields, precision } => {
                self.qualified_interval(value, fields.as_ref().map(ToString::to_string), precision)
            }
            _ => {
                let (to, digits) = without_precision(to);
                Ok(self.cast(value, sql_type(&to)?)?.rounded(digits))
            }
        }
    }

    pub(in crate::bind) fn interval(&mut self, literal: &ast::Interval) -> Result<Scalar> {
        let fields = literal.leading_field.iter().chain(&literal.last_field).map(ToString::to_string);
        let fields = fields.reduce(|first, last| format!("{first} TO {last}"));
        // The parser takes the precision of `SECOND(2)` for a leading one.
        let digits = literal.fractional_seconds_precision.or(literal.leading_precision);
        match self.expr(&literal.value)? {
            text @ Value::Quoted(..) if literal.leading_precision.is_none() || fields.as_deref() == Some("SECOND") => {
                self.qualified_interval(text, fields, digits)
            }
            _ => Err(SqlState::SYNTAX_ERROR.error("syntax error in an interval literal")),
        }
    }

    fn qualified_interval(&mut self, value: Value, fields: Option<String>, digits: Option<u64>) -> Result<Scalar> {
        let qualifier = fields.as_deref().map(qualifier).transpose()?.unwrap_or_default();
        let value = match value {
            Value::Quoted(text, at) => {
                Scalar::literal(Type::Interval, parse_interval(&text, qualifier).map_err(|error| self.at(at, error))?)
            }
            value => self.cast(value, Type::Interval)?,
        };
        if qualifier.last == Unit::Second {
            return Ok(value.rounded(digits));
        }
        let unit = Scalar::literal(Type::Text, format!("{:?}", qualifier.last));
        Ok(Scalar::call(Function::Calendar(Calendar::Truncate), vec![unit, value], Type::Interval))
    }
}
