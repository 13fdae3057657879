//! Values written and read by a template: `to_char`, `to_number`, `to_timestamp` and `format`.

mod numbers;
mod parts;
mod read_time;
mod write_time;

use arrow::array::ArrayRef;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use self::numbers::{Number, Template};
use self::read_time::read_time;
pub(super) use self::write_time::write_times;
use crate::error::{NULL_NOT_ALLOWED, unsupported};
use crate::parse::quote;
use crate::value::rows::{Input, Output, Rows, check_value, reader};
use crate::value::time::{Cursor, DAY, checked_date, checked_timestamp};
use crate::value::zone::Zone;
use crate::value::{Numeric, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Templates {
    /// `to_char`.
    Write,
    /// `to_timestamp` and `to_date`.
    Read,
    /// `format`, of texts.
    Format,
    /// `to_number`.
    ReadNumber,
}

impl Templates {
    pub(super) fn apply(self, first: Type, rows: Rows) -> Result<ArrayRef> {
        match (self, first) {
            (Self::Write, Type::Numeric) => by_template(rows, |it: Numeric, by| by.write(Number::Exact(it)).map(Some)),
            (Self::Write, Type::Int) => by_template(rows, |it: i32, by| by.write_integer(it).map(Some)),
            (Self::Write, Type::Double) => by_template(rows, |it: f64, by| by.write(Number::Double(it)).map(Some)),
            (Self::Write, Type::Real) => by_template(rows, |it: f32, by| by.write(Number::Real(it)).map(Some)),
            (Self::Write, Type::Interval) => write_time::write_intervals(rows),
            (Self::Write, _) => write_times(rows, (first == Type::TimestampTz).then_some(Zone::UTC)),
            (Self::ReadNumber, _) => by_template(rows, |text: &str, by| by.read(text)),
            (Self::Read, _) if rows.1 == Type::Date => {
                rows.map2(|text, template| checked_date(read_time(text, template)?.0))
            }
            (Self::Read, _) => rows.map2(|text, template| {
                let (day, micros) = read_time(text, template)?;
                checked_timestamp(i128::from(day) * i128::from(DAY) + i128::from(micros))
            }),
            (Self::Format, _) => {
                let texts: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
                let values = |row| Vec::from_iter(texts[1..].iter().map(|text| text(row)));
                rows.each(|row| texts[0](row).map(|template| format(template, &values(row))).transpose())
            }
        }
    }
}

/// Calls `f` with each value and its template for numbers, which is parsed only when it changes.
fn by_template<'a, A: Input<'a>, R: Output>(
    rows: Rows<'a>,
    f: impl Fn(A, &Template) -> Result<Option<R>>,
) -> Result<ArrayRef> {
    let mut last: Option<(&str, Template)> = None;
    rows.find(|value, text: &'a str| {
        if last.as_ref().is_none_or(|last| last.0 != text) {
            last = Some((text, Template::parse(text)?));
        }
        f(value, &last.as_ref().expect("a template").1)
    })
}

fn format(template: &str, values: &[Option<&str>]) -> Result<String> {
    let invalid = |message: &str| SqlState::INVALID_ARGUMENT.error(format!("{message} for format()"));
    let (mut rest, mut out, mut place) = (Cursor(template), String::new(), 0);
    while let Some((before, after)) = rest.0.split_once('%') {
        (out, rest.0) = (out + before, after);
        if rest.eat("%") {
            out.push('%');
            continue;
        }
        place = match rest.number().filter(|_| rest.eat("$")) {
            Some(given) => given as usize,
            None => {
                rest.0 = after;
                place + 1
            }
        };
        let (is_left, width) = (rest.eat("-"), rest.number().unwrap_or(0) as usize);
        let kind = rest
            .0
            .chars()
            .next()
            .filter(|kind| "sIL*".contains(*kind))
            .ok_or_else(|| invalid("unrecognized specifier"))?;
        let text = match (kind, *values.get(place.wrapping_sub(1)).ok_or_else(|| invalid("too few arguments"))?) {
            ('s', value) => value.unwrap_or_default().into(),
            ('I', value) => quote(
                value.ok_or_else(|| NULL_NOT_ALLOWED.error("null values cannot be formatted as an SQL identifier"))?,
            ),
            ('L', None) => "NULL".into(),
            ('L', Some(value)) => {
                let prefix = if value.contains('\\') { "E" } else { "" };
                format!("{prefix}'{}'", value.replace('\\', "\\\\").replace('\'', "''"))
            }
            _ => return Err(unsupported("a width from an argument of format()")),
        };
        check_value(out.len(), width.max(text.len()))?;
        let padding = " ".repeat(width.saturating_sub(text.chars().count()));
        (out, rest.0) = (out + &if is_left { text + &padding } else { padding + &text }, &rest.0[1..]);
    }
    Ok(out + rest.0)
}
