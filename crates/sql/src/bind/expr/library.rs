//! The functions and operators that have fixed signatures.

use super::catalog;
use super::signature::{Body, Signature};
use crate::scalar::{Arrays, Bytes, Calendar, Documents, Function, JsonPath, Math, Patterns, Strings, Templates};
use crate::value::{Foreign, Rounding, Type};

const MAKE_TIME: &str = "CASE make_timestamp(2000, 1, 1, a, b, c) WHEN '2000-01-02' THEN '24:00' \
                         ELSE make_timestamp(2000, 1, 1, a, b, c)::time END";
/// An offset such as `+05:30` is east of UTC here, unlike after `AT TIME ZONE`.
const MAKE_TIMESTAMP_IN_ZONE: &str = "CASE WHEN g IS NOT NULL THEN \
    timezone(regexp_replace(g, '^[+-](0?[0-9]|1[0-5])(:[0-5][0-9])?$', 'UTC'), \
    make_timestamp(a, b, c, d, e, f)) - CASE WHEN g ~ '^[+-][0-9]+$' THEN g || ':00' WHEN g ~ '^[+-]' THEN g ELSE '0' END::interval END";
/// Each period may be given from either end. One with a NULL is known only to begin at its other end.
const OVERLAPS: &str = "CASE WHEN least(a, b) > least(c, d) AND least(a, b) < greatest(c, d) \
                        OR least(c, d) > least(a, b) AND least(c, d) < greatest(a, b) THEN true \
                        WHEN num_nulls(a, b, c, d) = 0 THEN least(a, b) = least(c, d) END";

/// Operators go by their symbols. Arithmetic on numbers and comparisons are not here, as they take any types.
pub fn signatures(name: &str) -> Vec<Signature> {
    [scalars, documents, json_paths, patterns, bytes, shorthands, missing, catalog::signatures]
        .iter()
        .flat_map(|family| family(name))
        .collect()
}

/// Those of numbers, text and time.
fn scalars(name: &str) -> Vec<Signature> {
    use Type::{
        BigInt, Boolean, Date, Double, Int, Interval, Numeric, Real, SmallInt, Text, Time, Timestamp, TimestampTz,
    };
    let math = |takes: &[Type], function| Signature::new(takes, takes[0], Function::Math(function));
    let text = |takes: &[Type], gives, function| Signature::new(takes, gives, Function::Strings(function));
    let time = |takes: &[Type], gives, function| Signature::new(takes, gives, Function::Calendar(function));
    let numbers = |function| [SmallInt, Int, BigInt, Numeric, Real, Double].map(|ty| math(&[ty], function));
    let bits = |function| [SmallInt, Int, BigInt].map(|ty| math(&[ty, ty], function)).into();
    let shift = |function| [SmallInt, Int, BigInt].map(|ty| math(&[ty, Int], function)).into();
    let float = |function| vec![math(&[Double], function)];
    let inexact = |function| vec![math(&[Double], function), math(&[Numeric], function)];
    let round = |how, with_places: bool| {
        let plain = [math(&[Double], Math::Round(how)), math(&[Numeric], Math::Round(how)).implying(Int, "0")];
        plain.into_iter().chain(with_places.then(|| math(&[Numeric, Int], Math::Round(how)))).collect()
    };
    let padded = |takes: &[Type], function| {
        vec![text(takes, Text, function).implying(Text, " "), text(&[takes, &[Text]].concat(), Text, function)]
    };
    let moved = |function| {
        let by_interval = [Timestamp, TimestampTz, Interval, Time].map(|ty| time(&[ty, Interval], ty, function));
        by_interval.into_iter().chain([time(&[Date, Int], Date, function)])
    };
    let stamps = [Timestamp, TimestampTz];
    match name {
        "+" => moved(Calendar::Add).collect(),
        "-" => moved(Calendar::Subtract)
            .chain([Timestamp, TimestampTz, Time].map(|ty| time(&[ty, ty], Interval, Calendar::Difference)))
            .chain([time(&[Date, Date], Int, Calendar::Difference), time(&[Interval], Interval, Calendar::Negate)])
            .chain(numbers(Math::Negate))
            .collect(),
        "*" => vec![time(&[Interval, Double], Interval, Calendar::Multiply)],
        "/" => vec![time(&[Interval, Double], Interval, Calendar::Divide)],
        "&" => bits(Math::BitAnd),
        "|" => bits(Math::BitOr),
        "#" => bits(Math::BitXor),
        "<<" => shift(Math::ShiftLeft),
        ">>" => shift(Math::ShiftRight),
        "^" | "power" | "pow" => vec![math(&[Double, Double], Math::Power), math(&[Numeric, Numeric], Math::Power)],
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
        "log" => vec![math(&[Double], Math::Log10), math(&[Numeric, Numeric], Math::Log)],
        "log10" => float(Math::Log10),
        "gcd" => vec![math(&[Int, Int], Math::Gcd), math(&[BigInt, BigInt], Math::Gcd)],
        "width_bucket" => {
            [Double, Numeric].map(|ty| Signature::new(&[ty, ty, ty, Int], Int, Function::Math(Math::Bucket))).into()
        }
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
        "octet_length" => [Text, Type::Character(None)].map(|ty| text(&[ty], Int, Strings::OctetLength)).into(),
        "ascii" => vec![text(&[Text], Int, Strings::Ascii)],
        "chr" => vec![text(&[Int], Text, Strings::Chr)],
        "lower" => vec![text(&[Text], Text, Strings::Lower)],
        "upper" => vec![text(&[Text], Text, Strings::Upper)],
        "initcap" => vec![text(&[Text], Text, Strings::Initcap)],
        "reverse" => vec![text(&[Text], Text, Strings::Reverse)],
        "to_hex" => vec![text(&[BigInt], Text, Strings::Hex)],
        "substr" | "substring" => {
            vec![text(&[Text, Int], Text, Strings::Substring), text(&[Text, Int, Int], Text, Strings::Substring)]
        }
        "overlay" => vec![text(&[Text, Text, Int, Int], Text, Strings::Overlay)],
        "left" => vec![text(&[Text, Int], Text, Strings::Left)],
        "right" => vec![text(&[Text, Int], Text, Strings::Right)],
        "repeat" => vec![text(&[Text, Int], Text, Strings::Repeat)],
        "btrim" => padded(&[Text], Strings::Trim { start: true, end: true }),
        "ltrim" => padded(&[Text], Strings::Trim { start: true, end: false }),
        "rtrim" => padded(&[Text], Strings::Trim { start: false, end: true }),
        "lpad" => padded(&[Text, Int], Strings::Pad { start: true }),
        "rpad" => padded(&[Text, Int], Strings::Pad { start: false }),
        "strpos" | "position" => vec![text(&[Text, Text], Int, Strings::Position)],
        "starts_with" | "^@" => vec![text(&[Text, Text], Boolean, Strings::StartsWith)],
        "replace" => vec![text(&[Text, Text, Text], Text, Strings::Replace)],
        "translate" => vec![text(&[Text, Text, Text], Text, Strings::Translate)],
        "split_part" => vec![text(&[Text, Text, Int], Text, Strings::SplitPart)],
        "date_trunc" => [Timestamp, TimestampTz, Interval].map(|ty| time(&[Text, ty], ty, Calendar::Truncate)).into(),
        "date_bin" => stamps.map(|ty| time(&[Interval, ty, ty], ty, Calendar::Bin)).into(),
        "extract" => [Date, Timestamp, TimestampTz, Interval, Time]
            .map(|ty| time(&[Text, ty], Numeric, Calendar::Extract))
            .into(),
        "date_part" => {
            [Timestamp, TimestampTz, Interval, Time].map(|ty| time(&[Text, ty], Double, Calendar::Extract)).into()
        }
        "make_timestamp" => vec![time(&[Int, Int, Int, Int, Int, Double], Timestamp, Calendar::MakeTimestamp)],
        "make_interval" => (1..=7)
            .map(|count| time(&[Int, Int, Int, Int, Int, Int, Double][..count], Interval, Calendar::MakeInterval))
            .collect(),
        "similar_to_escape" => vec![
            text(&[Text], Text, Strings::Similar).implying(Text, "\\"),
            text(&[Text, Text], Text, Strings::Similar),
        ],
        "make_date" => vec![time(&[Int, Int, Int], Date, Calendar::MakeDate)],
        "to_timestamp" => vec![
            time(&[Double], TimestampTz, Calendar::FromEpoch),
            Signature::new(&[Text, Text], TimestampTz, Function::Templates(Templates::Read)),
        ],
        "to_date" => vec![Signature::new(&[Text, Text], Date, Function::Templates(Templates::Read))],
        "to_char" => {
            let write = |ty| Signature::new(&[ty, Text], Text, Function::Templates(Templates::Write));
            [Timestamp, TimestampTz, Interval, Int, Numeric, Real, Double].map(write).into()
        }
        "to_number" => vec![Signature::new(&[Text, Text], Numeric, Function::Templates(Templates::ReadNumber))],
        "age" => stamps.map(|ty| time(&[ty, ty], Interval, Calendar::Age)).into(),
        "justify_hours" | "justify_days" | "justify_interval" => {
            vec![time(
                &[Interval],
                Interval,
                Calendar::Justify { hours: name != "justify_days", days: name != "justify_hours" },
            )]
        }
        "timezone" => vec![
            time(&[Text, TimestampTz], Timestamp, Calendar::Zone),
            time(&[Text, Timestamp], TimestampTz, Calendar::Zone),
            time(&[Interval, TimestampTz], Timestamp, Calendar::Zone),
            time(&[Interval, Timestamp], TimestampTz, Calendar::Zone),
        ],
        "parse_ident" => {
            let parse = |takes: &[Type]| Signature::new(takes, Type::TEXTS, Function::Arrays(Arrays::ParseIdent));
            vec![parse(&[Text]).implying(Boolean, "t"), parse(&[Text, Boolean])]
        }
        "string_to_array" => [&[Text; 2][..], &[Text; 3]]
            .map(|takes| Signature::new(takes, Type::TEXTS, Function::Arrays(Arrays::Split)))
            .into(),
        _ => Vec::new(),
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
            new(&[Jsonb, Text], Jsonb, Documents::WithoutKey),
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

/// Those of JSON paths, which are text here. The variables may be left out, and so may whether errors are silent.
fn json_paths(name: &str) -> Vec<Signature> {
    use Type::{Boolean, Jsonb, Text};
    let (function, gives) = match name {
        "@?" => return vec![Signature::sql(&[Jsonb, Text], "jsonb_path_exists(a, b, '{}', true)")],
        "@@" => {
            return vec![
                Signature::sql(&[Jsonb, Text], "jsonb_path_match(a, b, '{}', true)"),
                Signature::missing(&[Text, Text]),
            ];
        }
        "jsonb_path_exists" => (JsonPath::Exists, Boolean),
        "jsonb_path_match" => (JsonPath::Match, Boolean),
        "jsonb_path_query" => (JsonPath::Query, Jsonb.array().expect("a scalar")),
        "jsonb_path_query_array" => (JsonPath::Array, Jsonb),
        "jsonb_path_query_first" => (JsonPath::First, Jsonb),
        _ => return Vec::new(),
    };
    (2..=4)
        .map(|count| Signature::new(&[Jsonb, Text, Jsonb, Boolean][..count], gives, Function::JsonPath(function)))
        .collect()
}

/// Those of regular expressions. The flags may be left out.
fn patterns(name: &str) -> Vec<Signature> {
    use Type::{Boolean, Int, Text};
    let new = |count, gives, function| Signature::new(&vec![Text; count], gives, Function::Patterns(function));
    let flagged =
        |count, gives, function| vec![new(count, gives, function).implying(Text, ""), new(count + 1, gives, function)];
    match name {
        "~" => vec![new(2, Boolean, Patterns::IsMatch).implying(Text, "")],
        "~*" => vec![new(2, Boolean, Patterns::IsMatch).implying(Text, "i")],
        "regexp_like" => flagged(2, Boolean, Patterns::IsMatch),
        "regexp_match" => flagged(2, Type::TEXTS, Patterns::Groups),
        "regexp_matches" => flagged(2, Type::TEXTS, Patterns::Matches),
        "regexp_replace" => flagged(3, Text, Patterns::Replace),
        "regexp_split_to_array" => flagged(2, Type::TEXTS, Patterns::Split),
        "regexp_count" => vec![new(2, Int, Patterns::Count).implying(Text, "")],
        "regexp_substr" => vec![new(2, Text, Patterns::First).implying(Text, "")],
        _ => Vec::new(),
    }
}

fn bytes(name: &str) -> Vec<Signature> {
    use Type::{Bytea, Int, Text};
    let new = |takes: &[Type], gives, function| Signature::new(takes, gives, Function::Bytes(function));
    match name {
        "||" => vec![new(&[Bytea, Bytea], Bytea, Bytes::Append)],
        "length" | "octet_length" => vec![new(&[Bytea], Int, Bytes::Length)],
        "md5" => vec![new(&[Bytea], Text, Bytes::Md5), Signature::sql(&[Text], "md5(convert_to(a, 'UTF8'))")],
        "sha256" => vec![new(&[Bytea], Bytea, Bytes::Sha256)],
        "sha512" => vec![new(&[Bytea], Bytea, Bytes::Sha512)],
        "encode" => vec![new(&[Bytea, Text], Text, Bytes::Encode)],
        "decode" => vec![new(&[Text, Text], Bytea, Bytes::Decode)],
        "convert_to" => vec![new(&[Text, Text], Bytea, Bytes::OfText)],
        "convert_from" => vec![new(&[Bytea, Text], Text, Bytes::ToText)],
        _ => Vec::new(),
    }
}

/// Those that are only a short way to write something else.
fn shorthands(name: &str) -> Vec<Signature> {
    use Type::{BigInt, Date, Int, Interval, Numeric, Text, Time, Timestamp, TimestampTz};
    let of = |choices: &[&[Type]], body| choices.iter().map(|takes| Signature::sql(takes, body)).collect::<Vec<_>>();
    match name {
        "log" | "log10" => of(&[&[Numeric]], "log(10, a)"),
        "div" => of(&[&[Numeric, Numeric]], "round(CASE WHEN abs(a) = 'Infinity' THEN a ELSE a - a % b END / b)"),
        "lcm" => {
            of(&[&[Int, Int], &[BigInt, BigInt]], "CASE WHEN a = 0 OR b = 0 THEN a * b ELSE abs(a / gcd(a, b) * b) END")
        }
        "bit_length" => of(&[&[Text], &[Type::Bytea]], "8 * octet_length(a)"),
        "to_hex" => of(&[&[Int]], "to_hex(a & 4294967295)"),
        "substring" => vec![
            Signature::sql(&[Text, Text], "(regexp_match(a, b))[1]"),
            Signature::sql(&[Text, Text, Text], "CASE WHEN a = a THEN substring(a, similar_to_escape(b, c)) END"),
        ],
        "+" => of(&[&[Interval, Time]], "b + a"),
        "make_interval" => of(&[&[]], "interval '0'"),
        "make_time" => of(&[&[Int, Int, Type::Double]], MAKE_TIME),
        "make_timestamptz" => {
            let takes = [Int, Int, Int, Int, Int, Type::Double, Text];
            let body = Body::InZone("make_timestamp(a, b, c, d, e, f)::timestamptz");
            vec![Signature { body, ..Signature::missing(&takes[..6]) }, Signature::sql(&takes, MAKE_TIMESTAMP_IN_ZONE)]
        }
        "overlaps" => {
            let forms = |ty| {
                [
                    ([ty, ty, ty, ty], OVERLAPS),
                    ([ty, Interval, ty, ty], "(a, a + b) OVERLAPS (c, d)"),
                    ([ty, ty, ty, Interval], "(a, b) OVERLAPS (c, c + d)"),
                    ([ty, Interval, ty, Interval], "(a, a + b) OVERLAPS (c, c + d)"),
                ]
            };
            let forms = [Timestamp, TimestampTz, Time].into_iter().flat_map(forms);
            forms.map(|(takes, body)| Signature { body: Body::InZone(body), ..Signature::missing(&takes) }).collect()
        }
        "overlay" => of(&[&[Text, Text, Int]], "overlay(a PLACING b FROM c FOR length(b))"),
        "quote_ident" => of(&[&[Text]], "CASE WHEN a IS NOT NULL THEN format('%I', a) END"),
        "quote_literal" => of(&[&[Text]], "CASE WHEN a IS NOT NULL THEN format('%L', a) END"),
        "quote_nullable" => of(&[&[Text]], "format('%L', a)"),
        "to_char" => of(&[&[BigInt, Text]], "to_char(a::numeric, b)"),
        "date_part" => of(&[&[Text, Date]], "date_part(a, b::timestamp)"),
        "isfinite" => of(&[&[Date], &[Timestamp], &[TimestampTz], &[Interval]], "a = a"),
        // A unit below a day keeps to the offset that its instant had.
        "date_trunc" => of(
            &[&[Text, TimestampTz, Text]],
            "CASE WHEN num_nulls(a, b, c) > 0 THEN NULL \
            WHEN date_trunc(a, timestamp '2000-01-01 23:00') > '2000-01-01' \
            THEN b - (timezone(c, b) - date_trunc(a, timezone(c, b))) ELSE timezone(c, date_trunc(a, timezone(c, b))) END",
        ),
        _ => Vec::new(),
    }
}

/// PostgreSQL's other signatures for the names above. They are refused by name, and take part in choosing among them.
fn missing(name: &str) -> Vec<Signature> {
    use Type::{Bytea, Int, Interval, Numeric, Text};
    let all = |choices: &[&[Type]]| choices.iter().map(|takes| Signature::missing(takes)).collect();
    let lengths =
        |takes: &[Type], fewest| (fewest..=takes.len()).map(|count| Signature::missing(&takes[..count])).collect();
    match name {
        "gcd" | "lcm" => all(&[&[Numeric, Numeric]]),
        "btrim" | "ltrim" | "rtrim" | "position" => all(&[&[Bytea, Bytea]]),
        "substr" => lengths(&[Bytea, Int, Int], 2),
        "substring" => all(&[&[Bytea, Int], &[Bytea, Int, Int]]),
        // These give a time with a zone.
        "timezone" => all(&[&[Text, Type::Time], &[Interval, Type::Time]]),
        "overlay" => lengths(&[Bytea, Bytea, Int, Int], 3),
        "regexp_count" => lengths(&[Text, Text, Int, Text], 3),
        "regexp_replace" => lengths(&[Text, Text, Text, Int, Int, Text], 4),
        "regexp_substr" => lengths(&[Text, Text, Int, Int, Text, Int], 3),
        // Of a MAC address.
        "trunc" => all(&[&[Type::Foreign(Foreign::Other(0))]]),
        "length" => all(&[&[Bytea, Type::Name]]),
        _ => Vec::new(),
    }
}
