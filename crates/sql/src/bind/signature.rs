//! The functions and operators that have fixed signatures, and PostgreSQL's way of choosing among those of one name.

use seamline_core::{Error, Result, SqlState};

use super::Binder;
use super::coerce::{Family, Value, is_implicit, rank};
use crate::error::{AMBIGUOUS_FUNCTION, UNDEFINED_FUNCTION, unsupported};
use crate::scalar::{Arrays, Calendar, Documents, Function, Math, Scalar, Strings};
use crate::value::{Rounding, Type};

/// Enough for any field of a time, the longest interval's microseconds included.
const MAX_FIELD_DIGITS: u8 = 24;

pub struct Signature {
    takes: Vec<Type>,
    gives: Type,
    /// `None` for one of PostgreSQL's that we lack, and that must not be mistaken for a neighbour.
    function: Option<Function>,
    /// A last argument that the kernel needs and the caller didn't write.
    implied: Option<Scalar>,
}

impl Signature {
    pub fn new(takes: &[Type], gives: Type, function: Function) -> Self {
        Self { takes: takes.to_vec(), gives, function: Some(function), implied: None }
    }

    fn missing(takes: &[Type]) -> Self {
        Self { takes: takes.to_vec(), gives: Type::Text, function: None, implied: None }
    }

    fn implying(self, ty: Type, value: &str) -> Self {
        Self { implied: Some(Scalar::literal(ty, value)), ..self }
    }

    /// The result of a call with sample values in place of its columns. Some functions lack some patterns, units or
    /// powers, and this finds that out when a view is created instead of when it is read.
    fn try_out(&self, function: Function, arguments: &[Value]) -> Result<Option<String>> {
        let samples = arguments.iter().zip(&self.takes).map(|(value, &ty)| match value {
            Value::Typed(scalar) if scalar.as_literal().flatten().is_none() => Scalar::literal(
                ty,
                match rank(ty).0 {
                    Family::Time => "epoch",
                    Family::Number if scalar.ty.digits().is_none_or(|digits| digits.1 > 0) => "1.5",
                    _ => "1",
                },
            ),
            other => other.clone().settle().cast(ty),
        });
        let call = Scalar::call(function, samples.chain(self.implied.clone()).collect(), self.gives);
        Ok(self.gives.to_text(&call.constant()?, 0))
    }
}

/// Operators go by their symbols. Arithmetic on numbers and comparisons are not here, as they take any types.
pub fn signatures(name: &str) -> Vec<Signature> {
    use Type::{BigInt, Boolean, Date, Double, Int, Interval, Numeric, Real, SmallInt, Text, Timestamp, TimestampTz};
    let math = |takes: &[Type], function| Signature::new(takes, takes[0], Function::Math(function));
    let text = |takes: &[Type], gives, function| Signature::new(takes, gives, Function::Strings(function));
    let time = |takes: &[Type], gives, function| Signature::new(takes, gives, Function::Calendar(function));
    let numbers = |function| [SmallInt, Int, BigInt, Numeric, Real, Double].map(|ty| math(&[ty], function));
    let bits = |function| [SmallInt, Int, BigInt].map(|ty| math(&[ty, ty], function)).into();
    let shift = |function| [SmallInt, Int, BigInt].map(|ty| math(&[ty, Int], function)).into();
    let float = |function| vec![math(&[Double], function)];
    let inexact = |function| vec![math(&[Double], function), Signature::missing(&[Numeric])];
    let round = |how, with_places: bool| {
        let plain = [math(&[Double], Math::Round(how)), math(&[Numeric], Math::Round(how)).implying(Int, "0")];
        plain.into_iter().chain(with_places.then(|| math(&[Numeric, Int], Math::Round(how)))).collect()
    };
    let padded = |takes: &[Type], function| {
        vec![text(takes, Text, function).implying(Text, " "), text(&[takes, &[Text]].concat(), Text, function)]
    };
    let moved = |function| {
        let by_interval = [Timestamp, TimestampTz, Interval].map(|ty| time(&[ty, Interval], ty, function));
        by_interval.into_iter().chain([time(&[Date, Int], Date, function)])
    };
    let stamps = [Timestamp, TimestampTz];
    match name {
        "+" => moved(Calendar::Add).collect(),
        "-" => moved(Calendar::Subtract)
            .chain(stamps.map(|ty| time(&[ty, ty], Interval, Calendar::Difference)))
            .chain([time(&[Date, Date], Int, Calendar::Difference), time(&[Interval], Interval, Calendar::Negate)])
            .chain(numbers(Math::Negate))
            .chain(documents(name))
            .collect(),
        "*" => vec![time(&[Interval, Double], Interval, Calendar::Multiply)],
        "/" => vec![time(&[Interval, Double], Interval, Calendar::Divide)],
        "&" => bits(Math::BitAnd),
        "|" => bits(Math::BitOr),
        "#" => bits(Math::BitXor),
        "<<" => shift(Math::ShiftLeft),
        ">>" => shift(Math::ShiftRight),
        "^" | "power" | "pow" => vec![math(&[Double, Double], Math::Power), math(&[Numeric, Numeric], Math::Power)],
        "~" => vec![text(&[Text, Text], Boolean, Strings::Matches { any_case: false })],
        "~*" => vec![text(&[Text, Text], Boolean, Strings::Matches { any_case: true })],
        "abs" => numbers(Math::Abs).into(),
        "sign" => vec![math(&[Double], Math::Sign), math(&[Numeric], Math::Sign)],
        "sqrt" => vec![math(&[Double], Math::Sqrt), math(&[Numeric], Math::Sqrt)],
        "round" => round(Rounding::Nearest, true),
        "trunc" => round(Rounding::TowardZero, true),
        "ceil" | "ceiling" => round(Rounding::Up, false),
        "floor" => round(Rounding::Down, false),
        "scale" => vec![Signature::new(&[Numeric], Int, Function::Math(Math::Scale))],
        "trim_scale" => vec![math(&[Numeric], Math::TrimScale)],
        "exp" => inexact(Math::Exp),
        "ln" => inexact(Math::Ln),
        "log" | "log10" => inexact(Math::Log10).into_iter().chain([Signature::missing(&[Numeric, Numeric])]).collect(),
        "cbrt" => float(Math::Cbrt),
        "sin" => float(Math::Sin),
        "cos" => float(Math::Cos),
        "tan" => float(Math::Tan),
        "asin" => float(Math::Asin),
        "acos" => float(Math::Acos),
        "atan" => float(Math::Atan),
        "atan2" => vec![math(&[Double, Double], Math::Atan2)],
        "radians" => float(Math::Radians),
        "degrees" => float(Math::Degrees),
        "length" | "char_length" | "character_length" => vec![text(&[Text], Int, Strings::Length)],
        "octet_length" => vec![text(&[Text], Int, Strings::OctetLength)],
        "ascii" => vec![text(&[Text], Int, Strings::Ascii)],
        "chr" => vec![text(&[Int], Text, Strings::Chr)],
        "lower" => vec![text(&[Text], Text, Strings::Lower)],
        "upper" => vec![text(&[Text], Text, Strings::Upper)],
        "initcap" => vec![text(&[Text], Text, Strings::Initcap)],
        "reverse" => vec![text(&[Text], Text, Strings::Reverse)],
        "md5" => vec![text(&[Text], Text, Strings::Md5)],
        "substr" => {
            vec![text(&[Text, Int], Text, Strings::Substring), text(&[Text, Int, Int], Text, Strings::Substring)]
        }
        "substring" => signatures("substr").into_iter().chain([Signature::missing(&[Text, Text])]).collect(),
        "left" => vec![text(&[Text, Int], Text, Strings::Left)],
        "right" => vec![text(&[Text, Int], Text, Strings::Right)],
        "repeat" => vec![text(&[Text, Int], Text, Strings::Repeat)],
        "btrim" => padded(&[Text], Strings::Trim { start: true, end: true }),
        "ltrim" => padded(&[Text], Strings::Trim { start: true, end: false }),
        "rtrim" => padded(&[Text], Strings::Trim { start: false, end: true }),
        "lpad" => padded(&[Text, Int], Strings::Pad { start: true }),
        "rpad" => padded(&[Text, Int], Strings::Pad { start: false }),
        "strpos" => vec![text(&[Text, Text], Int, Strings::Position)],
        "starts_with" | "^@" => vec![text(&[Text, Text], Boolean, Strings::StartsWith)],
        "replace" => vec![text(&[Text, Text, Text], Text, Strings::Replace)],
        "translate" => vec![text(&[Text, Text, Text], Text, Strings::Translate)],
        "split_part" => vec![text(&[Text, Text, Int], Text, Strings::SplitPart)],
        "date_trunc" => {
            let missing = [Signature::missing(&[Text, Interval]), Signature::missing(&[Text, TimestampTz, Text])];
            stamps.map(|ty| time(&[Text, ty], ty, Calendar::Truncate)).into_iter().chain(missing).collect()
        }
        "date_bin" => stamps.map(|ty| time(&[Interval, ty, ty], ty, Calendar::Bin)).into(),
        "extract" => {
            [Date, Timestamp, TimestampTz, Interval].map(|ty| time(&[ty, Text], Numeric, Calendar::Extract)).into()
        }
        "make_date" => vec![time(&[Int, Int, Int], Date, Calendar::MakeDate)],
        "to_timestamp" => vec![time(&[Double], TimestampTz, Calendar::FromEpoch), Signature::missing(&[Text, Text])],
        "to_char" => {
            let missing = [Signature::missing(&[Double, Text]), Signature::missing(&[Interval, Text])];
            stamps.map(|ty| time(&[ty, Text], Text, Calendar::Format)).into_iter().chain(missing).collect()
        }
        "string_to_array" => [&[Text; 2][..], &[Text; 3]]
            .map(|takes| Signature::new(takes, Type::TEXTS, Function::Arrays(Arrays::Split)))
            .into(),
        _ => documents(name),
    }
}

/// Those of JSON. The functions of `json` and of `jsonb` differ only in that letter.
fn documents(name: &str) -> Vec<Signature> {
    use Type::{Boolean, Int, Json, Jsonb, Text};
    let new = |takes: &[Type], gives, function| Signature::new(takes, gives, Function::Documents(function));
    let part =
        |by, function| [Json, Jsonb].map(|ty| new(&[ty, by], if name.ends_with(">>") { Text } else { ty }, function));
    let own = if name.starts_with("jsonb") { Jsonb } else { Json };
    match name {
        "->" | "->>" => part(Text, Documents::Member).into_iter().chain(part(Int, Documents::Element)).collect(),
        "#>" | "#>>" => part(Type::TEXTS, Documents::Path).into(),
        "@>" => vec![new(&[Jsonb, Jsonb], Boolean, Documents::Contains)],
        "?" | "jsonb_exists" => vec![new(&[Jsonb, Text], Boolean, Documents::Has)],
        "?|" | "?&" => vec![new(&[Jsonb, Type::TEXTS], Boolean, Documents::HasOf { all: name == "?&" })],
        "||" => vec![new(&[Jsonb, Jsonb], Jsonb, Documents::Concatenate)],
        "-" => vec![
            new(&[Jsonb, Type::TEXTS], Jsonb, Documents::WithoutKeys),
            new(&[Jsonb, Int], Jsonb, Documents::WithoutElement),
        ],
        "#-" => vec![new(&[Jsonb, Type::TEXTS], Jsonb, Documents::WithoutPath)],
        "jsonb_set" => vec![
            new(&[Jsonb, Type::TEXTS, Jsonb], Jsonb, Documents::Set).implying(Boolean, "t"),
            new(&[Jsonb, Type::TEXTS, Jsonb, Boolean], Jsonb, Documents::Set),
        ],
        "jsonb_strip_nulls" => vec![new(&[Jsonb], Jsonb, Documents::StripNulls)],
        "json_typeof" | "jsonb_typeof" => vec![new(&[own], Text, Documents::Kind)],
        "json_array_length" | "jsonb_array_length" => vec![new(&[own], Int, Documents::Length)],
        _ => Vec::new(),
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
    UNDEFINED_FUNCTION.error(match call.strip_prefix("operator ") {
        Some(operation) => format!("operator does not exist: {operation}"),
        None => format!("{call} does not exist"),
    })
}

impl Binder<'_> {
    /// Calls the function or operator of this name that fits best: the one with the most arguments of just the right
    /// type, and then with the most of their family's preferred type.
    pub(super) fn resolve(&mut self, name: &str, arguments: Vec<Value>) -> Result<Scalar> {
        let score = |signature: &Signature| {
            let mut pairs = arguments.iter().map(Value::ty).zip(&signature.takes);
            (arguments.len() == signature.takes.len()).then_some(())?;
            pairs.try_fold((0, 0, 0), |(exact, textual, preferred), (given, &wanted)| match given {
                Some(given) if !is_implicit(given, wanted) => None,
                Some(given) if given.unbounded() == wanted => Some((exact + 1, textual, preferred)),
                None if wanted == Type::Text => Some((exact, textual + 1, preferred)),
                _ => Some((exact, textual, preferred + u8::from(matches!(wanted, Type::Double | Type::TimestampTz)))),
            })
        };
        let mut candidates = signatures(name);
        let best = candidates.iter().filter_map(score).max().ok_or_else(|| undefined(name, &arguments))?;
        candidates.retain(|signature| score(signature) == Some(best));
        let Ok([signature]) = <[Signature; 1]>::try_from(candidates) else {
            return Err(AMBIGUOUS_FUNCTION.error(format!("{} is not unique", describe(name, &arguments))));
        };
        let function = signature.function.ok_or_else(|| unsupported(describe(name, &arguments)))?;
        if let (Function::Math(Math::Negate | Math::Abs), [Value::Typed(number)]) = (function, arguments.as_slice())
            && let Type::Decimal { precision, scale, .. } = number.ty
        {
            return Ok(Scalar::call(function, vec![number.clone()], Type::inferred(precision, scale)));
        }
        let is_needed = self.in_view || name == "extract";
        let gives = match if is_needed { signature.try_out(function, &arguments) } else { Ok(None) } {
            Err(error) if self.in_view && error.state == SqlState::NOT_SUPPORTED => return Err(error),
            // One field always has one scale. A decimal is far quicker, and is its own key.
            Ok(Some(sample))
                if name == "extract"
                    && matches!(&arguments[1], Value::Typed(field) if field.as_literal().is_some()) =>
            {
                Type::inferred(MAX_FIELD_DIGITS, sample.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u8))
            }
            _ => signature.gives,
        };
        let converted = arguments.into_iter().zip(signature.takes).map(|(value, ty)| self.convert(value, ty));
        let converted = converted.chain(signature.implied.map(Ok)).collect::<Result<_>>()?;
        Ok(Scalar::call(function, converted, gives))
    }
}
