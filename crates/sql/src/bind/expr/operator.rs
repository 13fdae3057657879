//! Operators: comparisons, arithmetic, and the rest.

use seamline_core::Result;
use sqlparser::ast::BinaryOperator;

use super::array::is_array;
use super::coerce::{Value, common_type, meeting};
use super::library::signatures;
use super::signature::{describe, undefined};
use crate::bind::Binder;
use crate::error::{AMBIGUOUS_FUNCTION, refuse, unsupported};
use crate::scalar::{Arithmetic, Calendar, Comparison, Function, Node, Scalar, Strings};
use crate::value::rows::reader;
use crate::value::time::DAY;
use crate::value::{Interval, Type};

const COMPARISONS: [(&str, Comparison); 6] = [
    ("=", Comparison::Equal),
    ("<>", Comparison::NotEqual),
    ("<", Comparison::Less),
    ("<=", Comparison::AtMost),
    (">", Comparison::Greater),
    (">=", Comparison::AtLeast),
];

/// The operators that PostgreSQL has for so many types that two literals without a type can't choose one.
const AMBIGUOUS_OF_LITERALS: &str = "@> <@ && ?|";

/// The most days, and days' worth of hours, that can be taken from the present without leaving the range of timestamps.
const MAX_AGE_DAYS: i64 = 1_000_000;

pub fn as_comparison(operator: &BinaryOperator) -> Option<Comparison> {
    let symbol = operator.to_string();
    COMPARISONS.iter().find(|entry| entry.0 == symbol).map(|entry| entry.1)
}

/// A literal in the type of what it is compared with, if that loses nothing. The other side can then stay a plain
/// column, which is quicker and may be a key.
fn narrow(literal: &Scalar, to: Type, meeting: Type) -> Option<Scalar> {
    (literal.as_literal().is_some()
        && to != meeting
        && to.digits().is_some()
        && meeting.is_number()
        && !meeting.is_float())
    .then_some(())?;
    let narrowed = literal.clone().cast(to);
    let same = narrowed.clone().cast(meeting).key().compare(Comparison::Same, literal.clone().cast(meeting).key());
    (same == Scalar::boolean(true)).then_some(narrowed)
}

/// Addition, subtraction or multiplication of scaled integers, if the result is sure to fit one.
pub(super) fn scaled(operation: Arithmetic, a: &Scalar, b: &Scalar) -> Option<Scalar> {
    let (a_digits, b_digits) = (a.ty.digits()?, b.ty.digits()?);
    let (result, operands) = match operation {
        Arithmetic::Add | Arithmetic::Subtract => {
            let scale = a_digits.1.max(b_digits.1);
            let result = Type::inferred((a_digits.0 - a_digits.1).max(b_digits.0 - b_digits.1) + 1 + scale, scale);
            (result, [result, result])
        }
        Arithmetic::Multiply => {
            let result = Type::inferred(a_digits.0 + b_digits.0, a_digits.1 + b_digits.1);
            (result, [a_digits, b_digits].map(|(precision, scale)| Type::inferred(precision, scale)))
        }
        Arithmetic::Divide | Arithmetic::Remainder => return None,
    };
    let operands = vec![a.clone().cast(operands[0]), b.clone().cast(operands[1])];
    (result != Type::Numeric).then(|| Scalar::call(Function::Arithmetic(operation), operands, result))
}

/// `extract(epoch FROM span) / 3600` compares with 48 as `span` does with 48 hours. Returns that span and that interval.
fn as_interval_bound(number: &Value, limit: &Value) -> Option<(Value, Value)> {
    let (Value::Typed(number), Value::Typed(limit)) = (number, limit) else { return None };
    let exact = |value: &Scalar| {
        (value.ty.is_number() && value.ty != Type::Real && value.as_literal().is_some())
            .then(|| value.clone().cast(Type::Text).cast(Type::Numeric))
    };
    let Node::Call(function, arguments) = &number.node else { return None };
    let (inner, limit) = match (function, &arguments[..]) {
        (Function::Cast, [inner]) if number.ty == Type::Numeric && !inner.ty.is_float() => (inner, exact(limit)?),
        (Function::Arithmetic(Arithmetic::Divide), [inner, divisor])
            if divisor.as_literal()??.parse::<f64>().is_ok_and(|it| it >= 1.0 && it.fract() == 0.0) =>
        {
            (inner, compute(Arithmetic::Multiply, exact(limit)?, exact(divisor)?))
        }
        (Function::Calendar(Calendar::Extract), [field, span])
            if field.as_literal()??.eq_ignore_ascii_case("epoch") =>
        {
            // Near such a limit, no rounding hides a microsecond.
            let seconds =
                exact(limit)?.as_literal()??.parse::<f64>().ok().filter(|it| it.fract() == 0.0 && it.abs() < 1e9)?;
            return Some((span.clone().into(), Scalar::literal(Type::Interval, format!("{seconds} seconds")).into()));
        }
        _ => return None,
    };
    as_interval_bound(&inner.clone().into(), &limit.into())
}

/// Arithmetic on two numbers.
pub fn compute(operation: Arithmetic, a: Scalar, b: Scalar) -> Scalar {
    let ty = meeting(a.ty, b.ty).expect("two numbers").unbounded();
    let exact = (ty == Type::Numeric).then(|| scaled(operation, &a, &b)).flatten();
    exact.unwrap_or_else(|| Scalar::call(Function::Arithmetic(operation), vec![a.cast(ty), b.cast(ty)], ty))
}

impl Binder<'_> {
    pub(in crate::bind) fn operator(&mut self, symbol: &str, left: Value, right: Value) -> Result<Scalar> {
        if let Some(&(_, comparison)) = COMPARISONS.iter().find(|entry| entry.0 == symbol) {
            return self.compare(comparison, left, right);
        }
        let types = [left.ty(), right.ty()];
        match symbol {
            _ if types == [None, None] && AMBIGUOUS_OF_LITERALS.split(' ').any(|own| own == symbol) => {
                Err(AMBIGUOUS_FUNCTION.error(format!("{} is not unique", describe(symbol, &[left, right]))))
            }
            "-" if types[0].is_none() && types[1].is_some_and(Type::is_text) => self.resolve(symbol, vec![left, right]),
            "-" if types == [Some(Type::Jsonb), None] => {
                let key = self.convert(right, Type::Text)?;
                self.resolve(symbol, vec![left, key.into()])
            }
            _ if is_array(&left) || is_array(&right) => self.array_operator(symbol, left, right),
            "||" if types.contains(&Some(Type::Char)) => Err(unsupported("|| for type \"char\" (cast it to text)")),
            "<@" => self.resolve("@>", vec![right, left]),
            "||" if types.into_iter().flatten().map(|ty| matches!(ty, Type::Jsonb | Type::Bytea)).min()
                == Some(true) =>
            {
                self.resolve(symbol, vec![left, right])
            }
            "+" => self.arithmetic(symbol, Arithmetic::Add, left, right),
            "-" => self.arithmetic(symbol, Arithmetic::Subtract, left, right),
            "*" => self.arithmetic(symbol, Arithmetic::Multiply, left, right),
            "/" => self.arithmetic(symbol, Arithmetic::Divide, left, right),
            "%" | "mod" => self.arithmetic(symbol, Arithmetic::Remainder, left, right),
            "||" if [&left, &right].iter().any(|side| side.ty().is_none_or(Type::is_text)) => {
                let sides = vec![self.convert(left, Type::Text)?, self.convert(right, Type::Text)?];
                Ok(Scalar::call(Function::Strings(Strings::Append), sides, Type::Text))
            }
            "~" | "~*" => self.resolve(symbol, vec![left.with_padding(), right]),
            "~~" | "~~*" => self.like(left, right, None, symbol == "~~*"),
            "!~" | "!~*" | "!~~" | "!~~*" => Ok(self.operator(&symbol[1..], left, right)?.not()),
            _ if signatures(symbol).is_empty() => Err(unsupported(format!("the operator {symbol}"))),
            _ => self.resolve(symbol, vec![left, right]),
        }
    }

    pub(in crate::bind) fn compare(&mut self, comparison: Comparison, left: Value, right: Value) -> Result<Scalar> {
        let mut is_safe_in_view = false;
        for (age, comparison, limit) in [(&left, comparison, &right), (&right, comparison.flip(), &left)] {
            let in_seconds = (self.in_view || self.rebound.is_some()).then(|| as_interval_bound(age, limit)).flatten();
            let (age, limit) = in_seconds.as_ref().map_or((age, limit), |(age, limit)| (age, limit));
            if let Some((later, earlier)) = self.age_as_times(age, limit)? {
                let rewritten = self.compare(comparison, later, earlier)?;
                if !self.is_as_written {
                    return Ok(rewritten);
                }
                is_safe_in_view = !rewritten.can_fail();
                break;
            } else if let Some((Value::Typed(span), limit)) = in_seconds.filter(|_| self.in_view)
                && matches!(span.node, Node::Call(Function::Calendar(Calendar::Difference), _))
            {
                // In this form it can bound a range join.
                return self.compare(comparison, span.into(), limit);
            }
        }
        let (left, right) = self.comparable(comparison, left, right)?;
        let test = self.compare_keys(left, comparison, right);
        // A test that can't fail guards those that can, and must do so here too.
        Ok(if is_safe_in_view { test.or_null() } else { test })
    }

    /// In a view, `now() - at` compares with a `limit` as `now() - limit` does with `at`, where only one side moves.
    fn age_as_times(&mut self, age: &Value, limit: &Value) -> Result<Option<(Value, Value)>> {
        let Value::Typed(Scalar { ty, node: Node::Call(Function::Calendar(Calendar::Difference), times) }) = age else {
            return Ok(None);
        };
        let Some(moving) = times.iter().position(|time| self.is_of_clock(time)) else { return Ok(None) };
        if limit.ty().is_some_and(|own| own != *ty) {
            return Ok(None);
        }
        let limit = self.convert(limit.clone(), *ty)?;
        // Dates differ by a number of days. Intervals are compared as if each month had 30.
        let length = limit.as_literal().and_then(|_| limit.constant().ok()).and_then(|limit| match ty {
            Type::Interval => reader(&limit)(0),
            _ => reader(&limit)(0).map(|days| Interval { days, ..Interval::default() }),
        });
        let is_near = |days: i64| days.abs() < MAX_AGE_DAYS;
        if !length.is_some_and(|it| it.months == 0 && is_near(it.days.into()) && is_near(it.micros / DAY)) {
            return Ok(None);
        }
        // The days of an age all have 24 hours, as they have in UTC. A time of day would wrap around at midnight if it were
        // moved, so it becomes the interval since then.
        let unwrapped = |time: Scalar| if time.ty == Type::Time { time.cast(Type::Interval) } else { time };
        let mut times = [0, 1].map(|index| Value::from(unwrapped(times[index].clone())));
        times[moving] =
            self.substitute(["a - b", "a + b"][moving], vec![times[moving].clone().settle(), limit])?.into();
        Ok(Some(times.into()))
    }

    /// The keys by which two values are compared.
    pub(in crate::bind) fn comparable(
        &mut self,
        comparison: Comparison,
        left: Value,
        right: Value,
    ) -> Result<(Scalar, Scalar)> {
        let known = left.ty().or(right.ty()).filter(|ty| !matches!(ty, Type::Varchar(_)));
        let known = known.map_or(Type::Text, Type::unbounded);
        // Arrays are compared only with their own kind. The catalog's have text where PostgreSQL's have names.
        let is_mixed = matches!((left.ty(), right.ty()), (Some(Type::Array(a)), Some(Type::Array(b))) if a != b && ![a, b].iter().all(|it| matches!(it.ty(), Type::Name | Type::Text)));
        let Some(ty) = meeting(left.ty().unwrap_or(known), right.ty().unwrap_or(known))
            .filter(|&ty| ty != Type::Json && !is_mixed)
        else {
            let symbol = COMPARISONS.iter().find(|entry| entry.1 == comparison).map_or("=", |entry| entry.0);
            return Err(undefined(symbol, &[left, right]));
        };
        refuse([(ty.element() == Some(Type::Json), "comparing values of type json")])?;
        let is_equality = matches!(comparison, Comparison::Equal | Comparison::NotEqual | Comparison::Same);
        if let Some(foreign) = ty.foreign().filter(|foreign| !(is_equality && foreign.has_equality())) {
            return Err(foreign.refusal("this comparison"));
        }
        let [left, right] =
            [left, right].map(|side| if let Value::Typed(side) = side { Ok(side) } else { self.convert(side, known) });
        let (mut left, mut right) = (left?, right?);
        self.check_compared(&left, &right)?;
        if !is_equality {
            self.check_sortable([&left, &right])?;
            self.guard_key_orders([&mut left, &mut right]);
        }
        let [left, right] = self.with_plain_numerics([left, right]);
        Ok(if [left.ty, right.ty] == [Type::Numeric; 2] {
            (left.key(), right.key())
        } else if let Some(right) = narrow(&right, left.ty, ty) {
            (left, right)
        } else if let Some(left) = narrow(&left, right.ty, ty) {
            (left, right)
        } else {
            (self.toward(left, ty).cast(ty).key(), self.toward(right, ty).cast(ty).key())
        })
    }

    /// Two operands, as `numeric` if PostgreSQL has them so and the clause [wants that](crate::bind::Scope::wants_plain_numerics).
    /// The cast of an integer may be a key of `GROUP BY`.
    fn with_plain_numerics(&mut self, sides: [Scalar; 2]) -> [Scalar; 2] {
        let is_exact = sides.iter().all(|side| side.ty.is_number() && !side.ty.is_float());
        let scope = self.scope();
        if !scope.wants_plain_numerics() || !is_exact || sides.iter().all(|side| side.ty.is_integer()) {
            return sides;
        }
        sides.map(|side| match side.ty {
            Type::Numeric => side,
            ty if ty.is_integer() => scope.as_key(side.cast(Type::Numeric)),
            // PostgreSQL casts no decimal, so this must differ from a cast that is written.
            _ if side.as_literal().is_none() => {
                Scalar::call(Function::Coalesce, vec![side.cast(Type::Numeric)], Type::Numeric)
            }
            _ => side.cast(Type::Numeric),
        })
    }

    /// `IN`. Each item comes with whether it is a constant, which here is whatever names no column of this `SELECT`.
    pub(in crate::bind) fn is_in(&mut self, mut value: Value, mut list: Vec<(Value, bool)>) -> Result<Scalar> {
        // Several constants take the common type of all, where a lone one would be compared as it is.
        let constants = Vec::from_iter(list.iter_mut().filter_map(|(item, is_constant)| is_constant.then_some(item)));
        let has_several = constants.len() > 1;
        if has_several
            && let Ok(ty) = common_type([&value].into_iter().chain(constants.iter().map(|item| &**item)), "IN")
            && ty.element().is_none()
        {
            let untyped = value.ty().is_none().then_some(&mut value);
            let may_change = |own: Type| {
                ty.is_float()
                    || matches!(
                        (own, ty),
                        (_, Type::TimestampTz | Type::Name | Type::Character(_)) | (Type::Character(_), _)
                    )
                    || (own, ty) == (Type::BigInt, Type::OID)
            };
            for item in constants.into_iter().chain(untyped).filter(|item| item.ty().is_none_or(may_change)) {
                *item = self.convert(item.clone(), ty.unbounded())?.into();
            }
        }
        // The others are short for `=`, and so may be keys of GROUP BY.
        let (mut constants, mut choices) = (Vec::new(), Vec::new());
        for (item, is_constant) in list {
            if has_several && is_constant {
                constants.push(item);
            } else {
                let test = self.compare(Comparison::Equal, value.clone(), item)?;
                choices.push(self.scope().as_key(test));
            }
        }
        choices.extend(has_several.then(|| self.compare_with_any(value, Comparison::Equal, constants)).transpose()?);
        Ok(if choices.len() == 1 { choices.remove(0) } else { Scalar::test(Function::Or, choices) })
    }

    /// Whether `value` compares so with any of a `list` that is not empty, each as the operator would by itself. The literals
    /// that it may equal are gathered into one test.
    pub(super) fn compare_with_any(
        &mut self,
        value: Value,
        comparison: Comparison,
        list: Vec<Value>,
    ) -> Result<Scalar> {
        let (mut literals, mut choices) = (Vec::<Scalar>::new(), Vec::new());
        for item in list {
            if comparison != Comparison::Equal {
                choices.push(self.compare(comparison, value.clone(), item)?);
                continue;
            }
            match self.comparable(Comparison::Equal, value.clone(), item)? {
                (value, item)
                    if matches!(item.node, Node::Literal(Some(_)))
                        && literals.first().is_none_or(|first| *first == value) =>
                {
                    literals.extend(literals.is_empty().then_some(value).into_iter().chain([item]));
                }
                (value, item) => choices.push(self.compare_keys(value, Comparison::Equal, item)),
            }
        }
        choices.extend((!literals.is_empty()).then(|| Scalar::test(Function::In, literals)));
        Ok(if choices.len() == 1 { choices.remove(0) } else { Scalar::test(Function::Or, choices) })
    }

    pub(in crate::bind) fn like(
        &mut self,
        text: Value,
        pattern: Value,
        escape: Option<Value>,
        any_case: bool,
    ) -> Result<Scalar> {
        refuse([([&text, &pattern].iter().any(|side| side.ty() == Some(Type::Bytea)), "LIKE for type bytea")])?;
        if [&text, &pattern].iter().any(|side| side.ty().is_some_and(|ty| !ty.is_text())) {
            return Err(undefined(if any_case { "~~*" } else { "~~" }, &[text, pattern]));
        }
        let strings = |function, arguments| Scalar::call(Function::Strings(function), arguments, Type::Text);
        let escape = escape.map_or(Ok(Scalar::literal(Type::Text, "\\")), |escape| {
            self.argument("like_escape", &escape, Type::Text)
        })?;
        let (mut text, pattern) = (self.convert(text.with_padding(), Type::Text)?, self.convert(pattern, Type::Text)?);
        if pattern.as_literal().flatten().is_none_or(|pattern| pattern.contains('_')) {
            text = self.guard_characters(text);
        }
        let sides = [text, strings(Strings::Escape, vec![pattern, escape])];
        let lower = |side: usize| self.change_case(Strings::Lower, sides[side].clone(), Some(&sides[1 - side]));
        let sides = if any_case { [0, 1].map(lower) } else { sides };
        Ok(Scalar::test(Function::Strings(Strings::Like), sides.into()))
    }

    fn arithmetic(&mut self, symbol: &str, operation: Arithmetic, left: Value, right: Value) -> Result<Scalar> {
        use Type::{Date, Interval, Time, Timestamp, TimestampTz};
        let types = (left.ty(), right.ty());
        let is_number = |ty: Type| ty.is_number() && !(ty.is_float() && operation == Arithmetic::Remainder);
        let known = types.0.or(types.1).map(Type::unbounded);
        match (operation, known, types) {
            (_, None, _) | (Arithmetic::Add, Some(Date), (None, _) | (_, None)) => {
                Err(AMBIGUOUS_FUNCTION.error(format!("{} is not unique", describe(symbol, &[left, right]))))
            }
            (_, Some(known), (a, b)) if a.into_iter().chain(b).all(is_number) => {
                let (a, b) = (self.convert(left, a.unwrap_or(known))?, self.convert(right, b.unwrap_or(known))?);
                let [a, b] = self.with_plain_numerics([a, b]);
                Ok(compute(operation, a, b))
            }
            // A literal is first taken to be of the other side's type.
            (Arithmetic::Subtract, Some(known), (None, _) | (_, None)) => {
                let sides = vec![self.convert(left, known)?.into(), self.convert(right, known)?.into()];
                self.resolve(symbol, sides)
            }
            (Arithmetic::Add | Arithmetic::Subtract, _, (Some(Date), Some(Interval | Time))) => {
                self.resolve(symbol, vec![left.settle().cast(Timestamp).into(), right])
            }
            (Arithmetic::Add, _, (a, Some(Date | Timestamp | TimestampTz)))
                if !matches!(a, Some(Date | Timestamp | TimestampTz)) =>
            {
                self.arithmetic(symbol, operation, right, left)
            }
            (Arithmetic::Add, Some(Interval), (None, _)) => self.arithmetic(symbol, operation, right, left),
            (Arithmetic::Multiply, _, (_, Some(Interval | Time))) => self.resolve(symbol, vec![right, left]),
            _ => self.resolve(symbol, vec![left, right]),
        }
    }
}
