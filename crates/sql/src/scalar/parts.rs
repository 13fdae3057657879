//! The functions and types that an expression's results depend on, by their stored names: see [`seamline_core::semantics`].

use std::collections::BTreeSet;

use seamline_core::semantics::{TIME_ZONES, UNICODE};
use serde::Serialize;
use serde_json::Value;

use super::{Calendar, Function, Node, Scalar};
use crate::value::Type;

impl Scalar {
    /// The parts that it uses.
    pub(super) fn parts(&self) -> BTreeSet<String> {
        let (mut parts, mut pending) = (BTreeSet::new(), vec![self]);
        while let Some(Self { ty, node }) = pending.pop() {
            parts.extend(ty.element().iter().chain([ty]).map(|ty| format!("type {}", name(ty))));
            let Node::Call(function, arguments) = node else { continue };
            parts.insert(format!("function {}", name(function)));
            parts.extend(looks_up_zones(function, *ty, arguments).then(|| TIME_ZONES.into()));
            parts.extend(matches!(function, Function::Unicode(_)).then(|| UNICODE.into()));
            pending.extend(arguments);
        }
        parts
    }
}

/// Whether a call may depend on the rules of a time zone.
fn looks_up_zones(function: &Function, returns: Type, arguments: &[Scalar]) -> bool {
    let is_time = |it: &Scalar| matches!(it.ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    match function {
        Function::Local(_) | Function::Calendar(Calendar::Zone) => true,
        // Text may name a zone.
        Function::Cast => returns.has_zone() && !arguments.iter().all(is_time),
        _ => false,
    }
}

/// The stored name of a variant and of those within it, such as `Strings.Trim`, without any parameters.
fn name(variant: &impl Serialize) -> String {
    let (mut value, mut names) = (&serde_json::to_value(variant).expect("plain data"), Vec::new());
    loop {
        let (name, inner) = match value {
            Value::Array(parameters) if !parameters.is_empty() => (None, &parameters[0]),
            Value::Object(fields) if let Some((name, inner)) = fields.iter().next() => (Some(name), inner),
            Value::String(name) => (Some(name), &Value::Null),
            _ => return names.join("."),
        };
        if name.is_some_and(|name| name.starts_with(char::is_lowercase)) {
            return names.join(".");
        }
        names.extend(name.map(String::as_str));
        value = inner;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scalar::Strings;

    #[test]
    fn an_expression_names_its_functions_its_types_and_any_use_of_time_zones() {
        let parts = |function, from, ty| {
            let call = Scalar { ty, node: Node::Call(function, vec![Scalar { ty: from, node: Node::Column(0) }]) };
            Vec::from_iter(call.parts()).join(", ")
        };
        let trim = Function::Strings(Strings::Trim { start: true, end: false });
        assert_eq!(parts(trim, Type::Varchar(Some(3)), Type::Text), "function Strings.Trim, type Text, type Varchar");
        assert!(parts(Function::Calendar(Calendar::Zone), Type::TimestampTz, Type::Timestamp).contains(TIME_ZONES));
        assert!(parts(Function::Cast, Type::Text, Type::TimestampTz).contains(TIME_ZONES));
        assert!(!parts(Function::Cast, Type::Date, Type::TimestampTz).contains(TIME_ZONES));
    }
}
