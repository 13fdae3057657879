//! What a function takes and gives, and how it is computed.

use seamline_core::{Catalog, Error};

use super::coerce::Value;
use crate::error::UNDEFINED_FUNCTION;
use crate::introspect::pg_catalog::names::Entries;
use crate::scalar::{Function, Scalar};
use crate::value::Type;

pub struct Signature {
    pub takes: Vec<Type>,
    pub gives: Type,
    pub body: Body,
    /// A last argument that the kernel needs and the caller didn't write.
    pub implied: Option<Scalar>,
}

#[derive(Clone, Copy)]
pub enum Body {
    Kernel(Function),
    /// An expression of other functions, whose arguments are `a`, `b` and so on.
    Sql(&'static str),
    /// The same, for one that depends on the session's time zone.
    InZone(&'static str),
    /// All its arguments and results, given the catalog and the search path.
    Lookup(fn(&Catalog, &[String]) -> Entries),
    /// `pg_get_viewdef`, which has to bind the views that it shows.
    ViewDefinition,
    /// The same for `pg_get_function_sqlbody`.
    FunctionDefinition,
    /// One of PostgreSQL's that we lack, and that must not be mistaken for a neighbour.
    Missing,
}

impl Signature {
    pub fn new(takes: &[Type], gives: Type, function: Function) -> Self {
        Self { gives, body: Body::Kernel(function), ..Self::missing(takes) }
    }

    pub fn sql(takes: &[Type], expression: &'static str) -> Self {
        Self { body: Body::Sql(expression), ..Self::missing(takes) }
    }

    pub fn lookup(takes: &[Type], gives: Type, entries: fn(&Catalog, &[String]) -> Entries) -> Self {
        Self { gives, body: Body::Lookup(entries), ..Self::missing(takes) }
    }

    pub fn missing(takes: &[Type]) -> Self {
        Self { takes: takes.to_vec(), gives: Type::Text, body: Body::Missing, implied: None }
    }

    pub fn implying(self, ty: Type, value: &str) -> Self {
        Self { implied: Some(Scalar::literal(ty, value)), ..self }
    }
}

/// A call as errors show it.
pub fn describe(name: &str, arguments: &[Value]) -> String {
    let types: Vec<_> = arguments.iter().map(Value::type_name).collect();
    match types.as_slice() {
        _ if name.starts_with(|c: char| c.is_alphabetic() || c == '_') => {
            format!("function {name}({})", types.join(", "))
        }
        [left, right] => format!("operator {left} {name} {right}"),
        _ => format!("operator {name} {}", types.join(" ")),
    }
}

pub fn undefined(name: &str, arguments: &[Value]) -> Error {
    let call = describe(name, arguments);
    if let Some(foreign) = arguments.iter().find_map(|value| value.ty()?.foreign()) {
        return foreign.refusal(&call);
    }
    UNDEFINED_FUNCTION.error(match call.strip_prefix("operator ") {
        Some(operation) => format!("operator does not exist: {operation}"),
        None => format!("{call} does not exist"),
    })
}
