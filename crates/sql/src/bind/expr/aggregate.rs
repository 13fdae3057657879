//! SQL's aggregates, as expressions over the few that can be maintained: `avg` is a sum divided by a count, and a sum
//! of floats is a sum of their terms. The same expressions serve in groups and in windows.

use std::collections::BTreeMap;

use recursive::recursive;
use seamline_core::Result;

use super::call::Call;
use super::coerce::Value;
use super::operator::compute;
use super::signature::undefined;
use crate::bind::{Binder, Clause};
use crate::error::{GROUPING_ERROR, INVALID_COLUMN_REFERENCE, unsupported};
use crate::rel::{Aggregate, Sort};
use crate::scalar::{
    Arithmetic, Arrays, Calendar, Comparison, Documents, Fold, Function, Math, Node, Scalar, Strings, Sums,
};
use crate::value::{Rounding, Type};

/// The widest decimal that is summed as an integer. It leaves 14 digits for the number of rows.
const MAX_SUMMED_PRECISION: u8 = 24;
/// Each doubles the size of the expression that adds their sums.
const MAX_SUMMED_SCALES: usize = 3;

pub fn is_aggregate(name: &str) -> bool {
    let names = "count sum avg min max bool_and bool_or every string_agg array_agg json_agg jsonb_agg json_object_agg jsonb_object_agg \
        variance var_samp var_pop stddev stddev_samp stddev_pop";
    names.split(' ').any(|aggregate| aggregate == name)
}

/// Gives a column for each aggregate that is asked of it.
pub struct Folds<'a> {
    pub distinct: bool,
    pub column: &'a mut dyn FnMut(Aggregate) -> Scalar,
}

impl Folds<'_> {
    fn fold(&mut self, function: Fold, value: Scalar) -> Scalar {
        (self.column)(Aggregate { distinct: self.distinct, ..Aggregate::of(function, vec![value]) })
    }

    fn count(&mut self, value: Scalar) -> Scalar {
        self.fold(Fold::Count, if self.distinct { value.key() } else { value })
    }

    /// The exact sum: a numeric for integers, and a double for floats.
    fn sum(&mut self, value: Scalar) -> Scalar {
        if value.ty.digits().is_some_and(|(precision, _)| precision <= MAX_SUMMED_PRECISION) {
            return self.fold(Fold::Sum, value);
        } else if let Some(sum) = self.sum_by_scales(&value).or_else(|| self.sum_by_limbs(&value)) {
            return sum;
        }
        let ty = if value.ty.is_float() { Type::Double } else { value.ty.unbounded() };
        let mut value = value.cast(ty);
        // Equal numerics count once whatever their scales, but the sum still shows the largest.
        let mut scale = None;
        if self.distinct && ty == Type::Numeric {
            let own = Scalar::call(Function::Math(Math::Scale), vec![value.clone()], Type::Int);
            scale = Some((self.column)(Aggregate::of(Fold::Max, vec![own])).or_else(Scalar::literal(Type::Int, 0)));
            value = Scalar::call(Function::Math(Math::TrimScale), vec![value], ty);
        }
        let terms = self.fold(Fold::Sum, Scalar::call(Function::Sums(Sums::ToTerms), vec![value], Type::Bytea));
        let sum = Scalar::call(Function::Sums(Sums::FromTerms), vec![terms], ty);
        match scale {
            Some(scale) => Scalar::call(Function::Math(Math::Round(Rounding::Nearest)), vec![sum, scale], ty),
            None => sum,
        }
    }

    /// The sum of a choice between decimals of different scales, such as `CASE ... ELSE 0 END`. Each scale has a sum of its
    /// own, so no row takes a numeric, and the total still shows the largest scale that any row had.
    fn sum_by_scales(&mut self, value: &Scalar) -> Option<Scalar> {
        let mut precisions = BTreeMap::new();
        (value.ty == Type::Numeric && !self.distinct).then_some(())?;
        with_outcomes(value, value.ty, &mut |outcome| {
            let (precision, scale) = outcome.ty.digits()?;
            let widest = precisions.entry(scale).or_default();
            *widest = precision.max(*widest);
            Some(outcome)
        })?;
        (precisions.len() <= MAX_SUMMED_SCALES).then_some(())?;
        let sums = precisions.into_iter().map(|(scale, precision)| {
            let ty = Type::inferred(precision, scale);
            let only = &mut |outcome: Scalar| {
                Some(if outcome.ty.digits()?.1 == scale { outcome.cast(ty) } else { Scalar::null(ty) })
            };
            self.sum(with_outcomes(value, ty, only).expect("all are decimals")).cast(Type::Numeric)
        });
        sums.reduce(|a, b| compute(Arithmetic::Add, a.clone(), b.clone()).or_else(a).or_else(b))
    }

    /// The sum of a wide decimal, or of a product of two that is too wide to be one. No row takes a numeric.
    fn sum_by_limbs(&mut self, value: &Scalar) -> Option<Scalar> {
        let as_decimal = |factor: &Scalar| {
            let factor = if let Node::Call(Function::Cast, from) = &factor.node
                && factor.ty == Type::Numeric
            {
                &from[0]
            } else {
                factor
            };
            factor
                .ty
                .digits()
                .map(|(precision, scale)| (factor.clone().cast(Type::inferred(precision, scale)), precision, scale))
        };
        let (a, b) = match &value.node {
            _ if self.distinct => return None,
            Node::Call(Function::Arithmetic(Arithmetic::Multiply), factors) => {
                (as_decimal(&factors[0])?, as_decimal(&factors[1])?)
            }
            _ => (as_decimal(value)?, as_decimal(&Scalar::literal(Type::inferred(1, 0), 1))?),
        };
        // A limb has over 19 digits.
        let count = (a.1 + b.1).div_ceil(19);
        let limbs = (0..count).map(|index| {
            let limb = Function::Sums(Sums::Limb { index, is_top: index + 1 == count });
            self.fold(Fold::Sum, Scalar::call(limb, vec![a.0.clone(), b.0.clone()], Type::inferred(20, 0)))
        });
        Some(Scalar::call(Function::Sums(Sums::FromLimbs(a.2 + b.2)), limbs.collect(), Type::Numeric))
    }

    fn average(&mut self, value: Scalar) -> Scalar {
        let (sum, count) = (self.sum(value.clone()), self.count(value));
        match sum.ty {
            Type::Interval => {
                Scalar::call(Function::Calendar(Calendar::Divide), vec![sum, count.cast(Type::Double)], Type::Interval)
            }
            _ => compute(Arithmetic::Divide, sum, count),
        }
    }

    /// From the exact count, sum and sum of squares, so nothing cancels.
    fn variance(&mut self, value: Scalar, of_sample: bool, root: bool) -> Scalar {
        use Arithmetic::{Divide, Multiply, Subtract};
        let result = if value.ty.is_float() { Type::Double } else { Type::Numeric };
        let value = match value.ty.digits() {
            Some((precision, scale)) => value.cast(Type::inferred(precision, scale)),
            None if result == Type::Double => value.cast(Type::Double),
            None => value,
        };
        let number = |value: i32| Scalar::literal(Type::Numeric, value);
        let rows = self.count(value.clone());
        let count = rows.clone().cast(Type::Numeric);
        let spread = if result == Type::Double {
            let [sum, squares] = [Sums::ToTerms, Sums::SquareToTerms].map(|terms| {
                self.fold(Fold::Sum, Scalar::call(Function::Sums(terms), vec![value.clone()], Type::Bytea))
            });
            Scalar::call(Function::Sums(Sums::Spread), vec![rows, sum, squares], result)
        } else {
            let square = match value.ty {
                Type::Numeric => Scalar::call(Function::Sums(Sums::Square), vec![value.clone()], value.ty),
                _ => compute(Multiply, value.clone(), value.clone()),
            };
            let (sum, squares) = (self.sum(value), self.sum(square));
            compute(Subtract, compute(Multiply, count.clone(), squares), compute(Multiply, sum.clone(), sum))
        };
        let pairs = compute(Multiply, count.clone(), compute(Subtract, count, number(of_sample.into())));
        let is_zero = |value: &Scalar| value.clone().key().compare(Comparison::Equal, number(0).cast(value.ty).key());
        let mut variance = compute(Divide, spread.clone().cast(result), pairs.clone().cast(result));
        if root {
            let scale = (result == Type::Numeric)
                .then(|| Scalar::call(Function::Math(Math::Scale), vec![variance.clone()], Type::Int));
            let scale = scale.map(|scale| scale.or_else(Scalar::literal(Type::Int, 0)));
            variance = Scalar::call(Function::Math(Math::Sqrt), [variance].into_iter().chain(scale).collect(), result);
        }
        is_zero(&pairs).choose(Scalar::null(result), is_zero(&spread).choose(number(0).cast(result), variance))
    }
}

/// A numeric that is one of some integers and decimals, as the same choice among what `replace` makes of those.
#[recursive]
fn with_outcomes(value: &Scalar, ty: Type, replace: &mut dyn FnMut(Scalar) -> Option<Scalar>) -> Option<Scalar> {
    match &value.node {
        Node::Literal(None) => Some(Scalar::null(ty)),
        Node::Literal(Some(text)) if text.ends_with(|last: char| last.is_ascii_digit()) => {
            let scale = text.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u8);
            replace(Scalar::literal(Type::inferred(text.len().try_into().ok()?, scale), text))
        }
        Node::Call(Function::Cast, from) => replace(from[0].clone()),
        Node::Call(Function::Case, arguments) => {
            let is_test = |index: usize| index.is_multiple_of(2) && index + 1 < arguments.len();
            let each = |(index, argument): (usize, &Scalar)| {
                if is_test(index) { Some(argument.clone()) } else { with_outcomes(argument, ty, replace) }
            };
            Some(Scalar::call(Function::Case, arguments.iter().enumerate().map(each).collect::<Option<_>>()?, ty))
        }
        Node::Call(Function::Coalesce, choices) if let [first, second] = &choices[..] => {
            let Node::Call(Function::Cast, from) = &first.node else { return None };
            with_outcomes(&from[0].is_null().choose(second.clone(), first.clone()), ty, replace)
        }
        _ => None,
    }
}

/// A call's bound arguments.
pub struct Operands {
    pub values: Vec<Scalar>,
    pub order: Vec<Sort>,
    /// The type of the list that is being made, if the value is the text of an element.
    pub list: Option<Type>,
}

impl Binder<'_> {
    /// An aggregate of the current `SELECT`'s groups.
    pub(in crate::bind) fn aggregate(&mut self, call: &Call) -> Result<Scalar> {
        if let Clause::Row(clause) = self.scope().clause {
            return Err(GROUPING_ERROR.error(format!("aggregate functions are not allowed in {clause}")));
        }
        let operands = self.within(Clause::Row("the arguments of an aggregate"), |binder| binder.operands(call))?;
        operands
            .values
            .iter()
            .filter(|_| call.distinct)
            .try_for_each(|value| value.clone().equality_key().map(drop))?;
        let (scope, outer) = self.scopes.split_last_mut().expect("the statement's own scope");
        let read: Vec<_> = operands.values.iter().flat_map(Scalar::columns).collect();
        let is_outer = |id| outer.iter().flat_map(|scope| &scope.names).any(|name| name.value.columns().contains(id));
        if !read.is_empty() && read.iter().all(is_outer) {
            return Err(unsupported("an aggregate of an outer query's columns alone"));
        }
        let mut column = |aggregate: Aggregate| {
            let known = scope.aggregates.iter().find(|known| known.1 == aggregate).map(|known| known.0);
            Scalar::from(known.unwrap_or_else(|| {
                let var = self.ids.var(aggregate.ty());
                scope.aggregates.push((var, aggregate));
                var
            }))
        };
        expand(&call.name, operands, Folds { distinct: call.distinct, column: &mut column })
    }

    /// The arguments of an aggregate. `FILTER` makes the first NULL, which they all skip.
    pub(in crate::bind) fn operands(&mut self, call: &Call) -> Result<Operands> {
        if call.star != call.arguments.is_empty() || call.star && call.name != "count" {
            return Err(undefined(&call.name, &[]));
        }
        let wanted =
            if matches!(call.name.as_str(), "bool_and" | "bool_or" | "every") { Type::Boolean } else { Type::Text };
        let values = self.exprs(call.arguments.iter().copied())?.into_iter().map(|value| match value {
            Value::Typed(scalar) => Ok(scalar),
            untyped => self.convert(untyped, wanted),
        });
        let mut values: Vec<_> = values.collect::<Result<_>>()?;
        let mut order = call.order.iter().map(|item| self.sort(item)).collect::<Result<Vec<_>>>()?;
        if call.distinct && order.iter().any(|sort| values.iter().all(|value| value.clone().key() != sort.key)) {
            return Err(INVALID_COLUMN_REFERENCE
                .error("in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"));
        }
        if let (true, Some(value)) = (call.distinct, values.first()) {
            order.push(Sort::ascending(value.clone().key()));
        }
        // The text of an element is never NULL, so it isn't skipped.
        let mut list = None;
        if let ("array_agg", [value]) = (call.name.as_str(), &mut values[..]) {
            list = Some(value.ty.array()?);
            *value = Scalar::call(Function::Arrays(Arrays::Quote), vec![value.clone()], Type::Text);
        } else if let (Some(ty @ ("json" | "jsonb")), [value]) = (call.name.strip_suffix("_agg"), &mut values[..]) {
            list = Some(Type::named(ty)?);
            let document = Scalar::call(Function::Documents(Documents::From), vec![value.clone()], Type::Json);
            // PostgreSQL starts a new line for each array but the first.
            let start = if value.ty.element().is_some() { "\n " } else { "" };
            *value = append(Scalar::literal(Type::Text, start), document.cast(Type::Text))
                .or_else(Scalar::literal(Type::Text, "null"));
        } else if let (Some(ty), [key, value]) = (call.name.strip_suffix("_object_agg"), &values[..]) {
            list = Some(Type::named(ty)?);
            let object = self.plain_function("json_build_object", vec![key.clone().into(), value.clone().into()])?;
            values = vec![self.substitute("left(substr(a::text, 2), -1)", vec![object])?];
        }
        if let Some(filter) = call.filter {
            let test = self.condition(filter, "FILTER")?;
            let first = if values.is_empty() { Scalar::boolean(true) } else { values.remove(0) };
            let null = Scalar::null(first.ty);
            values.insert(0, test.choose(first, null));
        }
        Ok(Operands { values, order, list })
    }
}

/// The aggregate with this name.
pub fn expand(name: &str, Operands { values, order, list }: Operands, mut folds: Folds) -> Result<Scalar> {
    let mismatch = || undefined(name, &values.iter().cloned().map(Value::from).collect::<Vec<_>>());
    let value = match values.as_slice() {
        [] => return Ok((folds.column)(Aggregate::of(Fold::Count, Vec::new()))),
        [value, separator] if name == "string_agg" && value.ty.is_text() && separator.ty.is_text() => {
            return string_agg(value.clone().cast(Type::Text), separator.clone().cast(Type::Text), order, folds);
        }
        [element] if let Some(ty) = list => {
            let text = |text: &str| Scalar::literal(Type::Text, text);
            let (open, comma, close) = match name {
                "array_agg" => ("{", ",", "}"),
                "json_agg" | "jsonb_agg" => ("[", ", ", "]"),
                _ => ("{ ", ", ", " }"),
            };
            let mut elements = string_agg(element.clone(), text(comma), order, folds)?;
            if name == "json_agg" {
                let start = Function::Strings(Strings::Trim { start: true, end: false });
                elements = Scalar::call(start, vec![elements, text("\n ")], Type::Text);
            }
            return Ok(append(append(text(open), elements), text(close)).cast(ty));
        }
        [value, _] if name == "string_agg" && value.ty == Type::Bytea => {
            return Err(unsupported("string_agg of bytea"));
        }
        [value] => value.clone(),
        _ => return Err(mismatch()),
    };
    let ty = value.ty;
    Ok(match (name, ty) {
        ("count", _) => folds.count(value),
        ("sum", Type::SmallInt | Type::Int) => folds.sum(value).cast(Type::BigInt),
        ("sum", Type::Real) => folds.sum(value).cast(ty),
        ("sum", _) if ty.is_number() || ty == Type::Interval => folds.sum(value),
        ("avg", _) if ty.is_number() || ty == Type::Interval => folds.average(value),
        ("min" | "max", _) if ty.is_ordered() && !matches!(ty, Type::Boolean | Type::Bytea | Type::Uuid) => {
            let plain = match ty {
                Type::Decimal { precision, scale, .. } => Type::inferred(precision, scale),
                Type::Varchar(_) | Type::Name | Type::Char => Type::Text,
                _ => ty,
            };
            Aggregate::extreme(if name == "min" { Fold::Min } else { Fold::Max }, value.cast(plain), folds.column)
        }
        ("min" | "max", Type::Array(_)) => return Err(unsupported(format!("{name} of arrays"))),
        ("bool_and" | "every", Type::Boolean) => Aggregate::extreme(Fold::Min, value, folds.column),
        ("bool_or", Type::Boolean) => Aggregate::extreme(Fold::Max, value, folds.column),
        _ if ty.is_number() && (name.starts_with("var") || name.starts_with("stddev")) => {
            if folds.distinct {
                return Err(unsupported(format!("{name}(DISTINCT ...)")));
            }
            folds.variance(value, !name.ends_with("_pop"), name.starts_with("stddev"))
        }
        _ => return Err(mismatch()),
    })
}

fn append(a: Scalar, b: Scalar) -> Scalar {
    Scalar::call(Function::Strings(Strings::Append), vec![a, b], Type::Text)
}

/// Each value with the separator before it, less the first separator.
fn string_agg(value: Scalar, separator: Scalar, mut order: Vec<Sort>, folds: Folds) -> Result<Scalar> {
    let separator = separator.or_else(Scalar::literal(Type::Text, ""));
    let skipped = separator
        .as_literal()
        .flatten()
        .ok_or_else(|| unsupported("string_agg with a computed separator"))?
        .chars()
        .count();
    let strings = |function, arguments| Scalar::call(Function::Strings(function), arguments, Type::Text);
    let part = append(separator, value);
    // Peers count once, so a row that FILTER left out must be no peer of one that it kept.
    order.extend(folds.distinct.then(|| Sort::ascending(part.is_null())));
    let joined = (folds.column)(Aggregate {
        function: Fold::Concatenate,
        arguments: vec![part],
        distinct: folds.distinct,
        order,
    });
    Ok(strings(Strings::Substring, vec![joined, Scalar::literal(Type::Int, skipped + 1)]))
}
