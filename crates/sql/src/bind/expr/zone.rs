//! Expressions in a time zone other than UTC.
//!
//! Values, casts and [`Calendar`] functions are all in UTC. Here each step that depends on the zone is replaced with a
//! [`Local`] function that names it, or is refused. So nothing after the binder knows of a session's zone.

use arrow::array::ArrayRef;
use seamline_core::{Result, SqlState};
use sqlparser::ast::Expr;
use sqlparser::ast::Value::SingleQuotedString;

use super::{Value, sql_type, unnest};
use crate::bind::Binder;
use crate::parse::{quote_string, reparse};
use crate::scalar::{Arrays, Calendar, Function, Local, Scalar, Templates};
use crate::value::rows::reader;
use crate::value::zone::Zone;
use crate::value::{Interval, Type};

/// The names of the time zones in which SQL is bound. None is UTC.
///
/// As in PostgreSQL, stored SQL has the literals of the session that wrote it, and the operations of the one that runs it. For a
/// materialized view those are one.
#[derive(Clone, Default)]
pub struct Zones {
    pub operations: Option<String>,
    pub literals: Option<String>,
    /// Whether the text is to be stored without its zone, so that its literals must mean the same in UTC.
    pub is_kept_in_utc: bool,
}

impl Zones {
    pub fn all(name: Option<String>) -> Self {
        let name = name.filter(|name| name != "UTC");
        Self { operations: name.clone(), literals: name, is_kept_in_utc: false }
    }
}

/// Whether an interval is known to have no months or days, whose lengths depend on the zone.
fn has_fixed_length(interval: &Scalar) -> bool {
    let value = interval.as_literal().and_then(|_| interval.constant().ok());
    value.is_some_and(|value| reader::<Interval>(&value)(0).is_none_or(|it| it.months == 0 && it.days == 0))
}

/// Whether a template of `to_char` may have `TZ`, `OF` or their kin.
fn may_show_zone(template: &Scalar) -> bool {
    template.as_literal().flatten().is_none_or(|text| ["TZ", "tz", "OF", "of"].iter().any(|it| text.contains(it)))
}

fn refusal(construct: &str, zone: &str) -> seamline_core::Error {
    SqlState::NOT_SUPPORTED.error(format!(
        "{construct} is not supported in the time zone {zone}: use AT TIME ZONE or an offset, or SET TimeZone = 'UTC'"
    ))
}

impl Binder<'_> {
    fn local(&self, function: Local, mut arguments: Vec<Scalar>, ty: Type) -> Scalar {
        if matches!(function, Local::Clock | Local::Extract | Local::Print { .. } | Local::Write) {
            self.clock_readings.update(|count| count + 1);
        }
        arguments.push(Scalar::literal(Type::Text, self.zones.operations.as_ref().expect("a zone")));
        Scalar::call(Function::Local(function), arguments, ty)
    }

    /// Reads a literal of this type.
    pub(super) fn parse_literal(&self, ty: Type, text: &str) -> Result<ArrayRef> {
        let parse = |zone| ty.parse_in(zone, [Some(text)]).map_err(|(_, error)| error);
        let Some(name) = self.zones.literals.as_ref().filter(|_| ty.has_zone()) else { return parse(Zone::UTC) };
        let value = parse(Zone::of_session(name)?)?;
        if self.zones.is_kept_in_utc && *value != *parse(Zone::UTC)? {
            return Err(refusal("a DEFAULT that computes with a time without an offset", name));
        }
        Ok(value)
    }

    /// Notes, in a probe, a literal with times that is read as this type, and how to write it with their offsets.
    pub(super) fn note_zoned_literal(&mut self, value: &Value, ty: Type) {
        if let (Value::Quoted(text, at), true) = (value, self.is_probing && ty.has_zone()) {
            let written = self.parse_literal(ty, text).ok().and_then(|value| ty.to_text(&value, 0));
            self.zoned_literals.extend(written.filter(|written| written != text).map(|written| (*at, written)));
        }
    }

    /// The part of a cast that depends on the zone. What is left of it doesn't.
    pub(in crate::bind) fn toward(&self, value: Scalar, to: Type) -> Scalar {
        let is_local = |ty: Type| matches!(ty.element().unwrap_or(ty), Type::Date | Type::Timestamp);
        let is_text = |ty: Type| ty.element().unwrap_or(ty).is_text();
        match (value.ty, to) {
            _ if self.zones.operations.is_none() => value,
            (Type::TimestampTz, Type::Date | Type::Timestamp | Type::Time) => {
                self.local(Local::Clock, vec![value], Type::Timestamp)
            }
            (Type::Date | Type::Timestamp, Type::TimestampTz) => {
                self.local(Local::Instant, vec![value.cast(Type::Timestamp)], to)
            }
            // Arrays go by their text.
            (from, _) if from.has_zone() && to.element() == Some(Type::Time) => {
                self.printed(value, false).cast(Type::Timestamp.array().expect("a scalar"))
            }
            (from, _) if from.has_zone() && (is_local(to) || is_text(to)) => self.printed(value, false),
            (from, _) if to.has_zone() && (is_local(from) || is_text(from)) => {
                self.local(Local::Parse, vec![value.cast(Type::Text)], to)
            }
            _ => value,
        }
    }

    /// A value that is about to be printed, as text or as JSON, with any instants in it already printed.
    pub(super) fn printed(&self, value: Scalar, is_json: bool) -> Scalar {
        if self.zones.operations.is_none() || !value.ty.has_zone() {
            return value;
        }
        let ty = if value.ty == Type::TimestampTz { Type::Text } else { Type::TEXTS };
        self.local(Local::Print { is_json }, vec![value], ty)
    }

    /// A call of a kernel, or of what stands for it in this zone.
    pub(in crate::bind) fn call_in_zone(
        &self,
        function: Function,
        mut arguments: Vec<Scalar>,
        ty: Type,
    ) -> Result<Scalar> {
        let instant = arguments.iter().position(|argument| argument.ty == Type::TimestampTz);
        let local = match (function, instant) {
            _ if self.zones.operations.is_none() => None,
            (Function::Calendar(Calendar::Add | Calendar::Subtract), Some(_)) if has_fixed_length(&arguments[1]) => {
                None
            }
            (Function::Calendar(Calendar::Add), Some(_)) => Some(Local::Add),
            (Function::Calendar(Calendar::Subtract), Some(_)) => Some(Local::Subtract),
            (Function::Calendar(Calendar::Truncate), Some(_)) => Some(Local::Truncate),
            (Function::Calendar(Calendar::Age), Some(_)) => Some(Local::Age),
            (Function::Calendar(Calendar::Extract), Some(_)) => Some(Local::Extract),
            (Function::Arrays(Arrays::Times), Some(_)) if !has_fixed_length(&arguments[2]) => Some(Local::Series),
            (Function::Templates(Templates::Write), Some(_)) if may_show_zone(&arguments[1]) => Some(Local::Write),
            (Function::Templates(Templates::Write), Some(at)) => {
                arguments[at] = self.toward(arguments[at].clone(), Type::Timestamp);
                None
            }
            // No template reads an offset.
            (Function::Templates(Templates::Read), _) if ty == Type::TimestampTz => {
                return Ok(self.toward(Scalar::call(function, arguments, ty).cast(Type::Timestamp), ty));
            }
            _ => None,
        };
        Ok(match local {
            Some(local) => self.local(local, arguments, ty),
            None => Scalar::call(function, arguments, ty),
        })
    }

    /// The default of a column of type `ty`, as it is stored. If it is just a literal with times, they are given their offsets.
    pub(in crate::bind) fn with_offsets(&self, ty: Type, default: &str) -> Result<String> {
        if self.zones.literals.is_none() || !ty.has_zone() {
            return Ok(default.into());
        }
        let is_own = |written| sql_type(written).is_ok_and(|written| written == ty);
        let expr = reparse(default, |parser| parser.parse_expr())?;
        let literal = match unnest(&expr) {
            Expr::Value(literal) => Some(literal),
            Expr::TypedString(typed) if is_own(&typed.data_type) => Some(&typed.value),
            Expr::Cast { expr, data_type, .. } if is_own(data_type) => {
                if let Expr::Value(literal) = unnest(expr) {
                    Some(literal)
                } else {
                    None
                }
            }
            _ => None,
        };
        let Some(SingleQuotedString(text)) = literal.map(|literal| &literal.value) else { return Ok(default.into()) };
        Ok(quote_string(&ty.to_text(&self.parse_literal(ty, text)?, 0).expect("a literal")))
    }

    /// Refuses a `construct`, if it `is_present` and the zone isn't UTC.
    pub(in crate::bind) fn refuse_in_zone(&self, is_present: bool, construct: &str) -> Result<()> {
        self.zones.operations.as_ref().filter(|_| is_present).map_or(Ok(()), |zone| Err(refusal(construct, zone)))
    }
}
