//! PostgreSQL's way of choosing among the functions of one name.

use seamline_core::{Error, Result, SqlState};
use sqlparser::ast::ObjectName;

use super::coerce::{Family, Value, is_implicit, rank};
use super::library::signatures;
use super::signature::{Body, Signature, describe, undefined};
use super::zone::Zones;
use crate::bind::{Binder, Name};
use crate::error::{AMBIGUOUS_FUNCTION, unsupported};
use crate::parse::reparse;
use crate::scalar::{Arithmetic, Calendar, Function, Math, Node, Scalar, Strings};
use crate::value::{MAX_PRECISION, Rounding, Type};

/// Enough for any field of a time, the longest interval's microseconds included.
const MAX_FIELD_DIGITS: u8 = 24;

impl Signature {
    /// The result of a call with sample values in place of its columns. Some functions lack some patterns, units or
    /// powers, and this finds that out when a view is created instead of when it is read.
    fn try_out(&self, function: Function, arguments: &[Value]) -> Result<Option<String>> {
        let samples = arguments.iter().zip(&self.takes).map(|(value, &ty)| match value {
            Value::Typed(scalar) if scalar.as_literal().flatten().is_none() => Scalar::literal(
                ty,
                match rank(ty).0 {
                    Family::Time => "epoch",
                    Family::Alone(Type::Time) => "01:00",
                    Family::Number if scalar.ty.digits().is_none_or(|digits| digits.1 > 0) => "1.5",
                    Family::Text if function == Function::Calendar(Calendar::Zone) => "UTC",
                    _ => "1",
                },
            ),
            other => other.clone().settle().cast(ty),
        });
        let call = Scalar::call(function, samples.chain(self.implied.clone()).collect(), self.gives);
        Ok(self.gives.to_text(&call.constant()?, 0))
    }
}

/// A scaled integer, or a numeric that was made of one, as a decimal.
fn as_decimal(value: &Scalar) -> Option<Scalar> {
    let (value, (precision, scale)) = match &value.node {
        Node::Call(Function::Cast, from) if value.ty == Type::Numeric => (&from[0], from[0].ty.digits()?),
        Node::Literal(Some(text)) if value.ty == Type::Numeric && text.ends_with(|c: char| c.is_ascii_digit()) => {
            let length = u8::try_from(text.len()).ok()?;
            (value, (length, text.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u8)))
        }
        _ => (value, value.ty.digits()?),
    };
    (precision <= MAX_PRECISION).then(|| value.clone().cast(Type::inferred(precision, scale)))
}

/// `round` of a decimal, or of a quotient of two, to a constant number of places. Its result is a decimal again, so
/// neither it nor a sum of it takes a numeric.
fn round_to_decimal(arguments: &[Value]) -> Option<Scalar> {
    let (value, places) = match arguments {
        [Value::Typed(value)] => (value, 0),
        [Value::Typed(value), Value::Typed(places)] => (value, places.as_literal()??.parse::<u8>().ok()?),
        _ => return None,
    };
    let digits = |decimal: &Scalar| decimal.ty.digits().expect("a decimal");
    let result =
        |whole: u8| Some(Type::inferred(places.checked_add(whole + 1)?, places)).filter(|&ty| ty != Type::Numeric);
    if let Node::Call(Function::Arithmetic(Arithmetic::Divide), sides) = &value.node
        && value.ty == Type::Numeric
    {
        let (a, b) = (as_decimal(&sides[0])?, as_decimal(&sides[1])?);
        let ty = result(digits(&a).0 - digits(&a).1 + digits(&b).1)?;
        return Some(Scalar::call(Function::Math(Math::RoundedQuotient), vec![a, b], ty));
    }
    let decimal = as_decimal(value)?;
    let ty = result(digits(&decimal).0 - digits(&decimal).1)?;
    Some(decimal.cast(ty))
}

/// Whether a type is the one that its family prefers.
fn is_preferred(ty: Type) -> bool {
    matches!(ty, Type::Double | Type::Text | Type::TimestampTz)
}

/// The candidates that fit arguments of these types best. An argument without a type is a literal or a parameter.
fn best(mut candidates: Vec<Signature>, given: &[Option<Type>], is_operator: bool) -> Vec<Signature> {
    /// Keeps those with the highest score.
    fn narrow(candidates: &mut Vec<Signature>, score: impl Fn(&[Type]) -> usize) {
        let highest = candidates.iter().map(|it| score(&it.takes)).max();
        candidates.retain(|it| Some(score(&it.takes)) == highest);
    }
    let count = |takes: &[Type], fits: &dyn Fn(Type, Type) -> bool| {
        given.iter().zip(takes).filter(|&(given, &wanted)| given.is_some_and(|given| fits(given, wanted))).count()
    };
    let known = Vec::from_iter(given.iter().flatten().copied());
    candidates.retain(|it| it.takes.len() == given.len() && count(&it.takes, &is_implicit) == known.len());
    if let (true, &[only]) = (is_operator, &known[..]) {
        narrow(&mut candidates, |takes| takes.iter().all(|&ty| ty == only).into());
    }
    narrow(&mut candidates, |takes| count(takes, &|given, wanted| given == wanted));
    narrow(&mut candidates, |takes| count(takes, &|given, wanted| given == wanted || is_preferred(wanted)));
    // A literal is taken for text if any candidate allows it, and otherwise only if all agree on its family.
    let open = || (0..given.len()).filter(|&place| given[place].is_none());
    let is_settled = |place: usize| {
        let family =
            |it: &Signature| if it.takes[place] == Type::Time { Family::Time } else { rank(it.takes[place]).0 };
        candidates.iter().any(|it| family(it) == Family::Text)
            || candidates.iter().all(|it| family(it) == family(&candidates[0]))
    };
    if open().all(is_settled) {
        for place in open() {
            narrow(&mut candidates, |takes| {
                usize::from(is_preferred(takes[place])) + usize::from(takes[place] == Type::Text)
            });
        }
    }
    if let Some(&only) = known.first().filter(|&first| known.iter().all(|ty| ty == first)) {
        narrow(&mut candidates, |takes| takes.iter().all(|&ty| is_implicit(only, ty)).into());
    }
    candidates
}

/// The error of a call that may mean a built-in function or a user's.
fn not_unique(name: &str, arguments: &[Value]) -> Error {
    let call = describe(name, arguments);
    AMBIGUOUS_FUNCTION
        .error(format!("{call} is not unique: write pg_catalog.{name}, or the schema of your own function"))
}

impl Binder<'_> {
    /// The types that a user's function with this name takes for so many arguments, if a client's call could mean it.
    pub(super) fn rival(&self, written: &ObjectName, count: usize) -> Result<Option<Vec<Type>>> {
        let found = if self.is_stored { None } else { self.find_function(written)? };
        let parameters = found.and_then(|(_, function)| function.columns.split_at_checked(count));
        let given = parameters.filter(|(_, rest)| rest.iter().all(|it| it.default.is_some())).map(|(given, _)| given);
        Ok(given.map(|given| given.iter().map(Type::of).collect()))
    }

    /// Whether a user's function fits these `arguments` better than each built-in one of its `name`.
    pub(super) fn prefers_users(&self, written: &ObjectName, name: &str, arguments: &[Value]) -> Result<bool> {
        let Some(takes) = self.rival(written, arguments.len())? else { return Ok(false) };
        let mut candidates = signatures(name);
        if candidates.is_empty() || candidates.iter().any(|it| it.takes == takes) {
            return Ok(false);
        }
        candidates.push(Signature::missing(&takes));
        let given = Vec::from_iter(arguments.iter().map(|value| value.ty().map(Type::unbounded)));
        match &best(candidates, &given, false)[..] {
            [only] => Ok(only.takes == takes),
            tied if tied.iter().any(|it| it.takes == takes) => Err(not_unique(name, arguments)),
            _ => Ok(false),
        }
    }

    /// Fails if a user's function takes just these `arguments`, beside a built-in one that has no list of signatures to compare it with.
    pub(super) fn check_has_no_rival(&self, written: &ObjectName, name: &str, arguments: &[Value]) -> Result<()> {
        let fits = |(value, &ty): (&Value, &Type)| value.ty().map_or(ty == Type::Text, |own| own.unbounded() == ty);
        match self.rival(written, arguments.len())? {
            Some(takes) if signatures(name).is_empty() && arguments.iter().zip(&takes).all(fits) => {
                Err(not_unique(name, arguments))
            }
            _ => Ok(()),
        }
    }

    /// Calls the function or operator of this name that fits best.
    pub(in crate::bind) fn resolve(&mut self, name: &str, arguments: Vec<Value>) -> Result<Scalar> {
        let given = Vec::from_iter(arguments.iter().map(|value| value.ty().map(Type::unbounded)));
        let is_operator = !name.starts_with(|c: char| c.is_alphabetic() || c == '_');
        let signature = match <[Signature; 1]>::try_from(best(signatures(name), &given, is_operator)) {
            Ok([signature]) => signature,
            Err(none) if none.is_empty() => return Err(undefined(name, &arguments)),
            Err(_) => return Err(AMBIGUOUS_FUNCTION.error(format!("{} is not unique", describe(name, &arguments)))),
        };
        let function = match signature.body {
            Body::Kernel(function) => function,
            Body::Missing => return Err(unsupported(describe(name, &arguments))),
            Body::Sql(text) => {
                let mut arguments = self.converted(arguments, &signature)?;
                if name == "md5" {
                    arguments[0] = self.guard_bytes(arguments[0].clone());
                }
                return self.substitute(text, arguments);
            }
            Body::InZone(text) => {
                let arguments = self.converted(arguments, &signature)?;
                return self.substitute_in(self.zones.clone(), text, arguments);
            }
            Body::ViewDefinition => {
                let oid = self.converted(arguments, &signature)?.remove(0);
                return self.view_definition(oid);
            }
            Body::FunctionDefinition => {
                let oid = self.converted(arguments, &signature)?.remove(0);
                return self.function_definition(oid);
            }
            Body::Lookup(entries) => {
                let arguments = self.converted(arguments, &signature)?;
                return Ok(self.lookup(arguments, entries)?.cast(signature.gives));
            }
        };
        if let (Function::Math(Math::Negate | Math::Abs), [Value::Typed(number)]) = (function, arguments.as_slice())
            && let Type::Decimal { precision, scale, .. } = number.ty
        {
            return Ok(Scalar::call(function, vec![number.clone()], Type::inferred(precision, scale)));
        }
        if function == Function::Math(Math::Round(Rounding::Nearest))
            && signature.gives == Type::Numeric
            && let Some(rounded) = round_to_decimal(&arguments)
        {
            return Ok(rounded);
        }
        let is_needed = self.in_view || name == "extract";
        let gives = match if is_needed { signature.try_out(function, &arguments) } else { Ok(None) } {
            Err(error) if self.in_view && error.state == SqlState::NOT_SUPPORTED => return Err(error),
            // One field always has one scale. A decimal is far quicker, and is its own key.
            Ok(Some(sample)) if name == "extract" && arguments[0].clone().settle().as_literal().is_some() => {
                Type::inferred(MAX_FIELD_DIGITS, sample.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u8))
            }
            _ => signature.gives,
        };
        let arguments = self.converted(arguments, &signature)?;
        if let Function::Strings(case @ (Strings::Lower | Strings::Upper | Strings::Initcap)) = function {
            return Ok(self.change_case(case, arguments.into_iter().next().expect("one argument"), None));
        }
        if function == Function::Strings(Strings::Chr) {
            return Ok(self.guard_codes(Scalar::call(function, arguments, gives)));
        }
        if let Some(guarded) = self.guard_part(function, &arguments, gives) {
            return Ok(guarded);
        }
        let twin = self.in_unicode(function, &arguments);
        let arguments = if twin.is_some() { arguments } else { self.guard_collation(function, arguments) };
        let arguments = self.guard_encoding(function, arguments);
        self.call_in_zone(twin.unwrap_or(function), arguments, gives)
    }

    fn converted(&mut self, arguments: Vec<Value>, signature: &Signature) -> Result<Vec<Scalar>> {
        let converted = arguments.into_iter().zip(&signature.takes).map(|(value, &ty)| self.convert(value, ty));
        converted.chain(signature.implied.clone().map(Ok)).collect()
    }

    /// The expression in `text`, of these arguments.
    pub(in crate::bind) fn substitute(&mut self, text: &str, arguments: Vec<Scalar>) -> Result<Scalar> {
        self.substitute_in(Zones::default(), text, arguments)
    }

    fn substitute_in(&mut self, zones: Zones, text: &str, arguments: Vec<Scalar>) -> Result<Scalar> {
        let name = |(value, letter): (Scalar, char)| Name::new(None, letter.into(), value);
        let expr = reparse(text, |parser| parser.parse_expr())?;
        self.apart(text, |binder| {
            binder.zones = zones;
            binder.scope().names = arguments.into_iter().zip('a'..).map(name).collect();
            binder.scalar(&expr)
        })
    }
}
