//! Arrays and JSON: the expressions and functions that take values of any type.

use seamline_core::Result;
use sqlparser::ast::{AccessExpr, Expr, Subscript};

use super::coerce::{Value, common_type, meeting, wider};
use super::signature::undefined;
use crate::bind::Binder;
use crate::error::{INDETERMINATE_TYPE, TYPE_MISMATCH, refuse, unsupported};
use crate::parse::fold;
use crate::scalar::{Arithmetic, Arrays, Comparison, Documents, Function, Scalar};
use crate::value::Type;

/// `information_schema._pg_expandarray` gives rows of an element and its position. Such a row is an array here.
pub const EXPANDED_FIELDS: [&str; 2] = ["x", "n"];

fn arrays(function: Arrays, arguments: Vec<Scalar>, ty: Type) -> Scalar {
    Scalar::call(Function::Arrays(function), arguments, ty)
}

fn int(value: i32) -> Scalar {
    Scalar::literal(Type::Int, value)
}

/// The array of `elements`, which have this type.
pub fn array_of(elements: Vec<Scalar>, element: Type) -> Result<Scalar> {
    let ty = element.array()?;
    Ok(if elements.is_empty() { Scalar::literal(ty, "{}") } else { arrays(Arrays::Make, elements, ty) })
}

fn cardinality(array: &Scalar) -> Scalar {
    arrays(Arrays::Length, vec![array.clone()], Type::Int)
}

/// A position from 1, as the subscript that this array has there, or the reverse. A catalog's vectors start at 0.
pub fn shifted(array: Type, direction: Arithmetic, position: Scalar) -> Scalar {
    match array {
        Type::Vector(_) => Scalar::call(Function::Arithmetic(direction), vec![position, int(1)], Type::Int),
        _ => position,
    }
}

pub fn is_array(value: &Value) -> bool {
    value.ty().and_then(Type::element).is_some()
}

impl Binder<'_> {
    /// `ARRAY[...]`, with the type of the cast around it, if there is one.
    pub(in crate::bind) fn array(&mut self, elements: &[Expr], element: Option<Type>) -> Result<Scalar> {
        let values = self.exprs(elements)?;
        let element = match element {
            Some(element) => element,
            None if values.is_empty() => return Err(INDETERMINATE_TYPE.error("cannot determine type of empty array")),
            None => common_type(&values, "ARRAY")?.unbounded(),
        };
        array_of(values.into_iter().map(|value| self.cast(value, element)).collect::<Result<_>>()?, element)
    }

    /// Subscripts, perhaps after a table's name and a column's.
    pub(in crate::bind) fn access(&mut self, root: &Expr, chain: &[AccessExpr]) -> Result<Scalar> {
        let names = chain.iter().map_while(|step| match (root, step) {
            (Expr::Identifier(_), AccessExpr::Dot(Expr::Identifier(name))) => Some(name.clone()),
            _ => None,
        });
        let names: Vec<_> = names.collect();
        let (rest, mut value) = match root {
            Expr::Identifier(first) if !names.is_empty() => {
                (&chain[names.len()..], self.scalar(&Expr::CompoundIdentifier([vec![first.clone()], names].concat()))?)
            }
            _ => (chain, self.scalar(root)?),
        };
        if rest.len() > 1 && value.ty.element().is_some() {
            return Err(unsupported("an array of more than one dimension"));
        }
        for step in rest {
            value = match step {
                AccessExpr::Subscript(subscript) => self.subscript(value, subscript)?,
                AccessExpr::Dot(Expr::Identifier(field))
                    if let Some(place) = EXPANDED_FIELDS.iter().position(|own| *own == fold(field))
                        && value.ty.element() == Some(Type::Int) =>
                {
                    arrays(Arrays::At, vec![value, int(place as i32 + 1)], Type::Int)
                }
                AccessExpr::Dot(_) => return Err(unsupported("a field of a row")),
            };
        }
        Ok(value)
    }

    fn subscript(&mut self, value: Scalar, subscript: &Subscript) -> Result<Scalar> {
        let ty = value.ty;
        let mut place = |expr: Option<&Expr>, default| {
            let Some(place) = self.exprs(expr)?.pop() else { return Ok(int(default)) };
            let place = self.assign(place, Type::Int, |_| "array subscript must have type integer".into())?;
            Result::<_>::Ok(shifted(ty, Arithmetic::Add, place))
        };
        match (ty.element(), subscript) {
            (Some(element), Subscript::Index { index }) => {
                Ok(arrays(Arrays::At, vec![value, place(Some(index), 0)?], element))
            }
            (Some(element), Subscript::Slice { lower_bound, upper_bound, stride: None }) => {
                let (from, to) = (place(lower_bound.as_ref(), 1)?, place(upper_bound.as_ref(), i32::MAX)?);
                Ok(arrays(Arrays::Slice, vec![value, from, to], element.array()?))
            }
            (None, Subscript::Index { index }) if ty == Type::Jsonb => {
                let step = self.expr(index)?;
                if step.ty().is_some_and(|ty| !(ty.is_text() || matches!(ty, Type::SmallInt | Type::Int))) {
                    return Err(TYPE_MISMATCH.error("a subscript of jsonb must be an integer or a text"));
                }
                let path = array_of(vec![self.convert(step, Type::Text)?], Type::Text)?;
                self.resolve("#>", vec![value.into(), path.into()])
            }
            // It asks for the first letter of `typname`.
            (None, Subscript::Index { index }) if ty.is_text() && self.is_dumping() => {
                let place = self.scalar(index)?;
                self.substitute("substr(a, b + 1, 1)", vec![value, place])
            }
            _ if ty == Type::Name => Err(unsupported("a subscript of a name")),
            _ => Err(TYPE_MISMATCH.error(format!("cannot subscript type {} in this way", ty.unbounded()))),
        }
    }

    /// Two arguments as arrays of one type. One that is not `an_array` is an element, and becomes an array of one.
    fn aligned(&mut self, name: &str, sides: [Value; 2], an_array: [bool; 2]) -> Result<Vec<Scalar>> {
        let mismatch = || undefined(name, &sides);
        let elements = sides.iter().zip(an_array).filter_map(|(side, an_array)| {
            side.ty().map(|ty| if an_array { ty.element().ok_or_else(mismatch) } else { Ok(ty.unbounded()) })
        });
        let element = match elements.collect::<Result<Vec<_>>>()?[..] {
            // The catalog has text where PostgreSQL has names, and so had `current_user` in views of earlier releases.
            [Type::Name, Type::Text] | [Type::Text, Type::Name] if matches!(name, "@>" | "<@" | "&&") => Type::Text,
            [a, b] if a != b && (matches!(name, "@>" | "<@" | "&&") || name != "=" && [a, b].contains(&Type::Char)) => {
                return Err(mismatch());
            }
            [a, b] if name == "=" => meeting(a, b).ok_or_else(mismatch)?.unbounded(),
            [a, b] => wider(a, b).ok_or_else(mismatch)?.unbounded(),
            [only] => only,
            _ => Type::Text,
        };
        let compares = !matches!(name, "||" | "array_cat" | "array_append" | "array_prepend");
        refuse([(compares && element == Type::Json, "comparing values of type json")])?;
        let sides = sides.into_iter().zip(an_array).map(|(side, an_array)| match an_array {
            true => self.convert(side, element.array()?),
            false => array_of(vec![self.convert(side, element)?], element),
        });
        sides.collect()
    }

    /// An operator with an array on either side.
    pub(in crate::bind) fn array_operator(&mut self, symbol: &str, left: Value, right: Value) -> Result<Scalar> {
        let (function, sides) = match symbol {
            "||" => (Arrays::Concatenate, [left, right]),
            "@>" => (Arrays::Contains, [left, right]),
            "<@" => (Arrays::Contains, [right, left]),
            "&&" => (Arrays::Overlaps, [left, right]),
            _ => return self.resolve(symbol, vec![left, right]),
        };
        let an_array = sides.each_ref().map(|side| symbol != "||" || side.ty().is_none() || is_array(side));
        let sides = self.aligned(symbol, sides, an_array)?;
        let ty = if symbol == "||" { sides[0].ty } else { Type::Boolean };
        Ok(arrays(function, sides, ty))
    }

    /// `ANY` of an array. Equality with a constant one is spelt out, so that it can look rows up by their key.
    pub(in crate::bind) fn any_element(
        &mut self,
        value: Value,
        comparison: Comparison,
        array: Value,
    ) -> Result<Scalar> {
        let array = match (array, value.ty()) {
            (Value::Typed(array), _) if array.ty.element().is_some() => array,
            (Value::Typed(_), _) => {
                return Err(
                    seamline_core::SqlState::WRONG_KIND.error("op ANY/ALL (array) requires array on right side")
                );
            }
            (untyped, own) => self.convert(untyped, own.unwrap_or(Type::Text).array()?)?,
        };
        if let (Comparison::Equal, Some(Some(text)), Some(element)) =
            (comparison, array.as_literal(), array.ty.element())
            && let items @ [_, ..] = array.ty.items(text)?.as_slice()
        {
            let literal =
                |item: Option<&str>| item.map_or(Scalar::null(element), |item| Scalar::literal(element, item));
            return self.compare_with_any(
                value,
                comparison,
                items.iter().map(|item| literal(item.as_deref()).into()).collect(),
            );
        }
        let mut sides = self.aligned("=", [value, array.into()], [false, true])?;
        if !matches!(comparison, Comparison::Equal | Comparison::NotEqual) {
            self.check_sortable(&sides)?;
            self.guard_key_orders(&mut sides);
        }
        Ok(arrays(Arrays::Any(comparison), sides, Type::Boolean))
    }

    /// The function of arrays with this name, if it takes these arguments.
    pub(in crate::bind) fn array_function(&mut self, name: &str, arguments: &[Value]) -> Result<Option<Scalar>> {
        let pair = |a: &Value, b: &Value| [a.clone(), b.clone()];
        let (function, sides) = match (name, arguments) {
            ("array_cat", [a, b]) => (Arrays::Concatenate, self.aligned(name, pair(a, b), [true, true])?),
            ("array_append", [a, b]) => (Arrays::Concatenate, self.aligned(name, pair(a, b), [true, false])?),
            ("array_prepend", [a, b]) => (Arrays::Concatenate, self.aligned(name, pair(a, b), [false, true])?),
            ("array_remove", [a, b]) => (Arrays::Remove, self.aligned(name, pair(a, b), [true, false])?),
            ("array_position", [a, b]) => (Arrays::Position, self.aligned(name, pair(a, b), [true, false])?),
            (_, [first @ Value::Typed(array), rest @ ..]) if is_array(first) => return self.measure(name, array, rest),
            _ => return Ok(None),
        };
        let ty = if function == Arrays::Position { Type::Int } else { sides[0].ty };
        Ok(Some(arrays(function, sides, ty)))
    }

    fn measure(&mut self, name: &str, array: &Scalar, rest: &[Value]) -> Result<Option<Scalar>> {
        let (value, dimension) = match (name, rest) {
            ("cardinality", []) => return Ok(Some(cardinality(array))),
            ("array_to_string", [_] | [_, _]) => {
                let array = self.printed(array.clone(), false);
                let rest = rest.iter().map(|text| self.argument(name, text, Type::Text));
                let arguments = [Ok(array)].into_iter().chain(rest).collect::<Result<_>>()?;
                return Ok(Some(arrays(Arrays::Join, arguments, Type::Text)));
            }
            ("array_ndims", []) => (int(1), int(1).into()),
            ("array_length", [dimension]) => (cardinality(array), dimension.clone()),
            ("array_lower", [dimension]) => (shifted(array.ty, Arithmetic::Subtract, int(1)), dimension.clone()),
            ("array_upper", [dimension]) => {
                (shifted(array.ty, Arithmetic::Subtract, cardinality(array)), dimension.clone())
            }
            _ => return Ok(None),
        };
        // An empty array has no dimension at all.
        let is_first = self.argument(name, &dimension, Type::Int)?.compare(Comparison::Equal, int(1));
        let exists =
            Scalar::test(Function::And, vec![is_first, cardinality(array).compare(Comparison::Greater, int(0))]);
        Ok(Some(exists.choose(value, Scalar::null(Type::Int))))
    }

    /// A value as `json`, to become a part of a `whole` of either type. Only `json` keeps the order of its keys.
    pub(super) fn as_json(&mut self, value: Scalar, whole: Type) -> Scalar {
        let value = if whole == Type::Json { self.guard_key_order(value) } else { value };
        Scalar::call(Function::Documents(Documents::From), vec![self.printed(value, true)], Type::Json)
    }

    /// The function that makes or walks JSON with this name, if it takes these arguments.
    pub(in crate::bind) fn json_function(&mut self, name: &str, arguments: &[Value]) -> Result<Option<Scalar>> {
        let (ty, name) = if name.contains("jsonb") {
            (Type::Jsonb, name.replace("jsonb", "json"))
        } else {
            (Type::Json, name.into())
        };
        let documents = |function, arguments| Scalar::call(Function::Documents(function), arguments, Type::Json);
        let mut json = |value: &Value| self.as_json(value.clone().settle(), ty);
        let made = match (name.as_str(), arguments) {
            ("to_json", [value @ Value::Typed(_)]) => json(value),
            ("array_to_json", [value]) if is_array(value) && ty == Type::Json => json(value),
            ("json_build_array", []) => Scalar::literal(Type::Json, "[]"),
            ("json_build_object", []) => Scalar::literal(Type::Json, "{}"),
            ("json_build_array", _) => documents(Documents::Array, arguments.iter().map(json).collect()),
            ("json_build_object", _) => {
                let (members, []) = arguments.as_chunks() else {
                    let message = "argument list must have even number of elements";
                    return Err(seamline_core::SqlState::INVALID_ARGUMENT.error(message));
                };
                // A key that is JSON itself is an error, as NULL is.
                let parts = members.iter().flat_map(|[key, value]| match key.ty() {
                    Some(Type::Json | Type::Jsonb) => [Scalar::null(Type::Json), json(value)],
                    _ => [json(key), json(value)],
                });
                documents(Documents::Object, parts.collect())
            }
            ("json_extract_path" | "json_extract_path_text", [value, steps @ ..]) if !steps.is_empty() => {
                let steps = steps.iter().map(|step| self.argument(&name, step, Type::Text)).collect::<Result<_>>()?;
                let value = self.argument(&name, value, ty)?.into();
                let operator = if name.ends_with("text") { "#>>" } else { "#>" };
                return self.resolve(operator, vec![value, array_of(steps, Type::Text)?.into()]).map(Some);
            }
            _ => return Ok(None),
        };
        Ok(Some(made.cast(ty)))
    }
}
