//! `TUMBLE` and `HOP` in `FROM`, as RisingWave writes them. They add `window_start` and `window_end` to a relation's rows.
//!
//! `TUMBLE(t, at, size [, offset])` puts each row in one window, and `HOP(t, at, slide, size [, offset])` repeats it for
//! each of `size / slide` windows. Windows are aligned to 1970 plus the offset. Both work row by row, so a late row
//! simply changes its windows: there is no watermark, and no window ever closes.

use seamline_core::{Result, SqlState};
use sqlparser::ast::{Expr, ObjectName};

use super::{Output, Table};
use crate::bind::expr::array::array_of;
use crate::bind::{Binder, Clause};
use crate::error::{TYPE_MISMATCH, refuse, unsupported};
use crate::parse::{end_of_call, fold};
use crate::scalar::Scalar;
use crate::value::rows::reader;
use crate::value::time::DAY;
use crate::value::{Interval, Type};

/// The most windows that one row may be in. Each is a row of the result.
const MAX_WINDOWS_OF_A_ROW: i64 = 10_000;

pub fn is_time_window(name: &str) -> bool {
    matches!(name, "tumble" | "hop")
}

fn interval(micros: i64) -> Scalar {
    Scalar::literal(Type::Text, format!("{micros} microseconds")).cast(Type::Interval)
}

fn invalid(name: &str) -> seamline_core::Error {
    let lengths = if name == "hop" { "slide, size" } else { "size" };
    let usage = format!("{name} takes (relation, time column, {lengths} [, offset]), with constant intervals");
    SqlState::INVALID_ARGUMENT.error(usage)
}

impl Binder<'_> {
    /// The rows with their windows, and the name of the relation, which they keep unless they get an alias.
    pub(super) fn time_windows(
        &mut self,
        name: &str,
        arguments: &[&Expr],
        has_alias: bool,
    ) -> Result<(Table, ObjectName)> {
        let (relation, column, intervals) = match arguments {
            [Expr::Identifier(relation), Expr::Identifier(column), rest @ ..] => (vec![relation.clone()], column, rest),
            [Expr::CompoundIdentifier(relation), Expr::Identifier(column), rest @ ..] => {
                (relation.clone(), column, rest)
            }
            _ => return Err(invalid(name)),
        };
        let lengths = intervals.iter().map(|expr| self.scoped(Clause::Row("FROM"), |binder| binder.length(name, expr)));
        let (slide, size, offset) = match (name, &lengths.collect::<Result<Vec<_>>>()?[..]) {
            ("tumble", &[size]) => (size, size, 0),
            ("tumble", &[size, offset]) => (size, size, offset),
            ("hop", &[slide, size]) => (slide, size, 0),
            ("hop", &[slide, size, offset]) => (slide, size, offset),
            _ => return Err(invalid(name)),
        };
        if slide <= 0 || size <= 0 || size % slide != 0 || size / slide > MAX_WINDOWS_OF_A_ROW {
            let rule =
                format!("a window's size must be positive, and from 1 to {MAX_WINDOWS_OF_A_ROW} times its slide");
            return Err(SqlState::INVALID_ARGUMENT.error(rule));
        }

        let own_name = ObjectName::from(relation);
        let earlier = self.references.as_ref().map_or(0, Vec::len);
        let Table { mut rel, mut columns } = self.relation(&own_name, has_alias)?;
        for (reference, _) in self.references.iter_mut().flatten().skip(earlier) {
            reference.alias_at = reference.alias_at.map(|at| end_of_call(self.text, at));
        }
        let missing = || SqlState::UNDEFINED_COLUMN.error(format!("column \"{}\" does not exist", fold(column)));
        let time = columns.iter().find(|own| own.name == fold(column)).ok_or_else(missing)?.var;
        self.mention(&time.into());
        let time = match time.ty {
            Type::Timestamp | Type::TimestampTz => Scalar::from(time),
            Type::Date => Scalar::from(time).cast(Type::Timestamp),
            other => return Err(TYPE_MISMATCH.error(format!("{name} takes a timestamp or a date, not type {other}"))),
        };
        let epoch = Scalar::literal(Type::Text, "epoch").cast(time.ty);
        let mut start =
            self.substitute("date_bin(a, b, c + d)", vec![interval(slide), time.clone(), epoch, interval(offset)])?;
        if name == "hop" {
            let back = self.ids.var(Type::Interval);
            let slides = array_of((0..size / slide).map(|count| interval(count * slide)).collect(), Type::Interval)?;
            rel = rel.filter(vec![time.is_null().not()]).unnest(vec![(back, slides)]);
            start = self.operator("-", start.into(), Scalar::from(back).into())?;
        }
        let end = self.operator("+", start.clone().into(), interval(size).into())?;
        // The relation's columns stay the same variables, by which a view is known to use them.
        let added = [start, end].map(|value| self.ids.define(value));
        for (name, (var, _)) in ["window_start", "window_end"].into_iter().zip(&added) {
            columns.push(Output { name: name.into(), var: *var, untyped: None });
        }
        Ok((Table { rel: rel.extend(added.into()), columns }, own_name))
    }

    /// A constant interval, in microseconds.
    fn length(&mut self, name: &str, expr: &Expr) -> Result<i64> {
        let value = self.expr(expr)?;
        let value = self.argument(name, &value, Type::Interval)?;
        refuse([(value.as_literal().is_none(), &format!("{name} with an interval that is no constant"))])?;
        let Interval { months, days, micros } =
            reader::<Interval>(&value.constant()?)(0).ok_or_else(|| invalid(name))?;
        let length = i64::from(days).checked_mul(DAY).and_then(|days| days.checked_add(micros));
        length.filter(|_| months == 0).ok_or_else(|| unsupported(format!("{name} by months or years")))
    }
}
