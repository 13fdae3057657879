//! Which types convert to which, and what type an expression of several gets.

use seamline_core::Result;
use sqlparser::ast::{DataType, Expr};
use sqlparser::tokenizer::Location;

use crate::bind::Binder;
use crate::error::{CANNOT_COERCE, TYPE_MISMATCH, UNDEFINED_FUNCTION, unsupported};
use crate::parse::quote_qualified;
use crate::scalar::{Function, Scalar, Strings};
use crate::value::{Foreign, Object, Type};

/// An expression, which may still be waiting for its context to give it a type.
#[derive(Clone)]
pub enum Value {
    Typed(Scalar),
    Null,
    Quoted(String, Location),
    Parameter(usize),
}

impl From<Scalar> for Value {
    fn from(scalar: Scalar) -> Self {
        Self::Typed(scalar)
    }
}

impl Value {
    pub fn ty(&self) -> Option<Type> {
        match self {
            Self::Typed(scalar) => Some(scalar.ty),
            _ => None,
        }
    }

    pub fn type_name(&self) -> String {
        self.ty().map_or("unknown".into(), |ty| ty.unbounded().to_string())
    }

    /// If it is a `character`, the text that it prints as. A cast to `text` would drop its trailing spaces.
    pub fn with_padding(self) -> Self {
        match self {
            Self::Typed(value) if matches!(value.ty, Type::Character(_)) => {
                let parts = vec![value.cast(Type::Character(None)), Scalar::literal(Type::Text, "")];
                Scalar::call(Function::Strings(Strings::Append), parts, Type::Text).into()
            }
            other => other,
        }
    }

    /// As it is where nothing asks for a type.
    pub fn settle(self) -> Scalar {
        match self {
            Self::Typed(scalar) => scalar,
            Self::Quoted(text, _) => Scalar::literal(Type::Text, text),
            Self::Null | Self::Parameter(_) => Scalar::null(Type::Text),
        }
    }
}

pub fn sql_type(written: &DataType) -> Result<Type> {
    Type::named(&written.to_string().to_ascii_lowercase())
}

/// Types convert within their family; unasked, only to one of a higher rank.
#[derive(Clone, Copy, PartialEq)]
pub enum Family {
    Number,
    Text,
    Time,
    Oid,
    Alone(Type),
}

pub fn rank(ty: Type) -> (Family, u8) {
    match ty {
        Type::SmallInt => (Family::Number, 0),
        Type::Int => (Family::Number, 1),
        Type::BigInt => (Family::Number, 2),
        Type::Numeric | Type::Decimal { .. } => (Family::Number, 3),
        Type::Real => (Family::Number, 4),
        Type::Double => (Family::Number, 5),
        Type::Char => (Family::Text, 0),
        Type::Text | Type::Varchar(_) | Type::Name | Type::Character(_) => (Family::Text, 1),
        Type::Date => (Family::Time, 0),
        Type::Timestamp => (Family::Time, 1),
        Type::TimestampTz => (Family::Time, 2),
        Type::Oid(_) => (Family::Oid, 0),
        _ => (Family::Alone(ty), 0),
    }
}

pub fn is_implicit(from: Type, to: Type) -> bool {
    match (from.element(), to) {
        (Some(from), Type::Array(to)) => is_implicit(from, to.ty()),
        (_, Type::Oid(_)) if from.is_integer() => true,
        (_, Type::Name | Type::Varchar(_) | Type::Character(_)) if from == Type::Char => false,
        (_, Type::Interval) if from == Type::Time => true,
        _ => rank(from).0 == rank(to).0 && rank(from).1 <= rank(to).1,
    }
}

/// Whether every type converts to and from it, as it is printed.
fn is_string(ty: Type) -> bool {
    ty.is_text() && ty != Type::Char
}

/// Whether it converts when it is stored in a column.
fn is_assignable(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Array(from) | Type::Vector(from), Type::Array(to)) => is_assignable(from.ty(), to.ty()),
        (Type::Json | Type::Jsonb, Type::Json | Type::Jsonb) | (Type::Oid(_), Type::Int | Type::BigInt) => true,
        (Type::Timestamp | Type::TimestampTz | Type::Interval, Type::Time) => true,
        (Type::Name, Type::Char) => false,
        _ => rank(from).0 == rank(to).0 || is_string(to) || is_implicit(from, to),
    }
}

fn is_castable(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Array(from) | Type::Vector(from), Type::Array(to)) => is_castable(from.ty(), to.ty()),
        (Type::Boolean, Type::Int) | (Type::Int | Type::Jsonb, Type::Boolean) => true,
        (Type::Char, Type::Int) | (Type::Int, Type::Char) => true,
        _ => is_assignable(from, to) || is_string(from) || from == Type::Jsonb && to.is_number(),
    }
}

/// The type that holds the values of both, each with the digits that it shows.
pub fn wider(a: Type, b: Type) -> Option<Type> {
    match (a, b) {
        (Type::Oid(_), other) | (other, Type::Oid(_)) if a != b => {
            return is_implicit(other, Type::OID).then_some(Type::OID);
        }
        (Type::Varchar(_) | Type::Character(_), Type::Name) => return Some(b),
        _ if let Some((a, b)) = a.element().zip(b.element()) => return wider(a, b)?.array().ok(),
        _ => {}
    }
    let higher = if rank(b).1 > rank(a).1 { b } else { a };
    (rank(a).0 == rank(b).0).then(|| match (a.digits(), b.digits()) {
        _ if a == b || higher.is_integer() => higher,
        (Some(a), Some(b)) if a.1 == b.1 => Type::inferred(a.0.max(b.0), a.1),
        _ => higher.unbounded(),
    })
}

/// The type in which values of two types meet, if they do. It has room for both, but keeps the look of neither.
pub fn meeting(a: Type, b: Type) -> Option<Type> {
    match (a, b) {
        (Type::Time, Type::Interval) | (Type::Interval, Type::Time) => return Some(Type::Interval),
        (Type::Character(_), Type::Character(_) | Type::Varchar(_)) | (Type::Varchar(_), Type::Character(_)) => {
            return Some(Type::Character(None));
        }
        _ => {}
    }
    Some(match (wider(a, b)?, a.digits(), b.digits()) {
        (Type::Real, ..) if a != b => Type::Double,
        (Type::Varchar(_) | Type::Name | Type::Character(_), ..) => Type::Text,
        (ty, Some(a), Some(b)) if !ty.is_integer() => {
            Type::inferred((a.0 - a.1).max(b.0 - b.1) + a.1.max(b.1), a.1.max(b.1))
        }
        (ty, ..) => ty,
    })
}

/// The type of the branches of a `construct`, such as `CASE` or `UNION`.
pub fn common_type<'a>(values: impl IntoIterator<Item = &'a Value>, construct: &str) -> Result<Type> {
    let (mut common, mut has_text, mut has_null) = (None::<Type>, false, false);
    for value in values {
        match (value, common) {
            (Value::Null, _) => has_null = true,
            (Value::Quoted(..) | Value::Parameter(_), _) => has_text = true,
            (Value::Typed(scalar), None) => common = Some(scalar.ty),
            (Value::Typed(scalar), Some(ty)) => {
                let names = (ty.unbounded(), scalar.ty.unbounded());
                let mismatch =
                    || TYPE_MISMATCH.error(format!("{construct} types {} and {} cannot be matched", names.0, names.1));
                let is_char = [ty, scalar.ty].map(|ty| ty.element().unwrap_or(ty) == Type::Char);
                // Arrays are all of one category, and `text[]` is the only one to which `"char"[]` converts unasked.
                let is_mixed =
                    is_char[0] != is_char[1] && ![ty.element(), scalar.ty.element()].contains(&Some(Type::Text));
                common = Some(wider(ty, scalar.ty).filter(|_| !is_mixed).ok_or_else(mismatch)?);
            }
        }
    }
    Ok(match common.unwrap_or(Type::Text) {
        // PostgreSQL would leave the literal unpadded, or bring it to the type's own form.
        Type::Foreign(foreign) if has_text && !matches!(foreign, Foreign::Enum(_) | Foreign::Collated) => {
            return Err(foreign.refusal(&format!("{construct} with a literal")));
        }
        Type::Decimal { precision, scale, .. } if has_null && !has_text => Type::inferred(precision, scale),
        ty if has_text || has_null => ty.unbounded(),
        ty => ty,
    })
}

impl Binder<'_> {
    /// Converts to a type that the caller has found fit.
    pub(in crate::bind) fn convert(&mut self, mut value: Value, to: Type) -> Result<Scalar> {
        self.note_zoned_literal(&value, to);
        match (value.ty(), to) {
            (None | Some(Type::Text | Type::Varchar(_) | Type::Name), Type::Oid(kind)) if kind != Object::Any => {
                if let (Value::Quoted(name, at), Object::Relation) = (&mut value, kind) {
                    self.refer_by_string(name, *at)?;
                    if let Some((_, relation)) = self.stored_literal_at(*at) {
                        *name = quote_qualified(&relation.name);
                    }
                }
                let name = self.convert(value, Type::Text)?;
                return self.object(kind, name);
            }
            (Some(Type::Oid(kind)), _) if kind != Object::Any && to.is_text() => {
                return Ok(self.name_of(kind, value.settle())?.cast(to));
            }
            (Some(from), _) if from != to => from.refuse_foreign("an implicit conversion")?,
            _ => {}
        }
        let value = self.guard_conversion(value, to);
        let value = if let Value::Typed(scalar) = value { self.toward(scalar, to).into() } else { value };
        Ok(match value {
            Value::Null => Scalar::null(to),
            Value::Parameter(index) => {
                self.parameters[index].ty.get_or_insert(to.unbounded());
                Scalar::null(to)
            }
            Value::Quoted(text, at) => {
                self.check_enum_literal(to, &text).map_err(|error| self.at(at, error))?;
                Scalar::of_value(to, &self.parse_literal(to, &text).map_err(|error| self.at(at, error))?)
            }
            Value::Typed(scalar) if to.is_text() && to != Type::Name && !scalar.ty.is_text() => {
                scalar.cast(Type::Text).cast(to)
            }
            Value::Typed(scalar) => scalar.cast(to),
        })
    }

    /// Converts an argument of the function `name`, which must fit this type unasked.
    pub(in crate::bind) fn argument(&mut self, name: &str, value: &Value, to: Type) -> Result<Scalar> {
        match value.ty() {
            Some(from) if !is_implicit(from, to) => {
                Err(UNDEFINED_FUNCTION.error(format!("function {name} takes type {to} here, not type {from}")))
            }
            _ => self.convert(value.clone(), to),
        }
    }

    /// Converts all to their common type.
    pub(in crate::bind) fn unify(&mut self, values: Vec<Value>, construct: &str) -> Result<Vec<Scalar>> {
        let ty = common_type(&values, construct)?;
        values.into_iter().map(|value| self.convert(value, ty)).collect()
    }

    /// Converts as when storing into a column, or names the type that can't be.
    pub(in crate::bind) fn assign(
        &mut self,
        value: Value,
        to: Type,
        mismatch: impl FnOnce(String) -> String,
    ) -> Result<Scalar> {
        match value.ty() {
            Some(from) if !is_assignable(from, to) => Err(TYPE_MISMATCH.error(mismatch(value.type_name()))),
            _ => self.convert(value, to),
        }
    }

    /// Converts as `CAST` does.
    pub(in crate::bind) fn cast(&mut self, mut value: Value, to: Type) -> Result<Scalar> {
        to.refuse_foreign("a cast")?;
        // PostgreSQL gives the bare byte, which need not be text.
        if let (Some(Type::Char), Type::Character(_)) = (value.ty(), to) {
            return Err(unsupported("a cast of type \"char\" to character (cast it to text)"));
        }
        if let Some(Type::Foreign(foreign)) = value.ty().filter(|_| to.is_text()) {
            value = self.foreign_as_text(foreign, value.settle(), to)?.into();
        }
        if let Type::Varchar(Some(length)) | Type::Character(Some(length)) = to {
            let text = self.convert(value, Type::Varchar(None))?.cast(Type::Text);
            return Ok(Scalar::call(
                Function::Strings(Strings::Left),
                vec![self.guard_characters(text), Scalar::literal(Type::Int, length)],
                Type::Text,
            )
            .cast(to));
        }
        if (value.ty(), to) == (Some(Type::Int), Type::Char) {
            return Ok(value.settle().cast(to));
        } else if value.ty().is_some_and(|from| !is_castable(from, to)) {
            return Err(CANNOT_COERCE.error(format!("cannot cast type {} to {}", value.type_name(), to.unbounded())));
        }
        self.convert(value, to)
    }

    /// PostgreSQL's cast `to` a type of text, which for some types is not their printed form.
    fn foreign_as_text(&mut self, foreign: Foreign, value: Scalar, to: Type) -> Result<Scalar> {
        let definition = match foreign {
            Foreign::Collated | Foreign::Nondeterministic => return Err(foreign.refusal("a cast")),
            // `VERIFY` compares a view's values by their text.
            Foreign::XML if matches!(to, Type::Text | Type::Varchar(_)) && (self.in_view || self.rebound.is_none()) => {
                return Err(foreign.refusal("a cast"));
            }
            Foreign::Char(_) | Foreign::ByteChar(_) if to == Type::Char => "a",
            Foreign::Char(_) | Foreign::ByteChar(_) => "rtrim(a, ' ')",
            Foreign::Inet if to == Type::Name => "a",
            Foreign::Inet => "a || CASE WHEN a LIKE '%/%' THEN '' WHEN a LIKE '%:%' THEN '/128' ELSE '/32' END",
            Foreign::Enum(_) | Foreign::Other(_) | Foreign::Composite(_) => "a",
        };
        self.substitute(definition, vec![value.cast(Type::Text)])
    }

    /// An expression that must be a boolean, as the argument of `construct`.
    pub(in crate::bind) fn condition(&mut self, expr: &Expr, construct: &str) -> Result<Scalar> {
        let value = self.expr(expr)?;
        self.assign(value, Type::Boolean, |ty| format!("argument of {construct} must be type boolean, not type {ty}"))
    }
}
