//! Calls of aggregates. Each becomes an expression over [`Folds`], which serves in groups and in windows alike.

use seamline_core::Result;

use super::call::Call;
use super::coerce::Value;
use super::folds::Folds;
use super::regression::is_regression;
use super::signature::undefined;
use crate::bind::{Binder, Clause};
use crate::error::{GROUPING_ERROR, INVALID_COLUMN_REFERENCE, refuse, unsupported};
use crate::rel::{Aggregate, Sort};
use crate::scalar::{Arrays, Fold, Function, Scalar, Strings, Sums};
use crate::value::Type;

pub const ARGUMENTS: Clause = Clause::Row("the arguments of an aggregate");

pub fn is_aggregate(name: &str) -> bool {
    let names = "count sum avg min max bool_and bool_or every string_agg array_agg json_agg jsonb_agg json_object_agg jsonb_object_agg \
        variance var_samp var_pop stddev stddev_samp stddev_pop approx_count_distinct bit_and bit_or bit_xor";
    names.split(' ').any(|aggregate| aggregate == name) || is_regression(name) || extreme_by(name).is_some()
}

/// Which key's row the aggregate with this name takes its value from, if it is `arg_max` or its kin.
fn extreme_by(name: &str) -> Option<Fold> {
    match name {
        "arg_max" | "max_by" => Some(Fold::Max),
        "arg_min" | "min_by" => Some(Fold::Min),
        _ => None,
    }
}

/// A call's bound arguments.
pub struct Operands {
    pub values: Vec<Scalar>,
    pub order: Vec<Sort>,
    /// The type of the list that is being made, if the value is the text of an element.
    pub list: Option<Type>,
    /// Whether that text begins with a line break, which the first element is not to have.
    pub breaks_lines: bool,
}

impl Binder<'_> {
    /// An aggregate of the current `SELECT`'s groups.
    pub(in crate::bind) fn aggregate(&mut self, call: &Call) -> Result<Scalar> {
        let operands =
            self.of_own_rows("aggregate functions", |binder| binder.within(ARGUMENTS, |binder| binder.operands(call)))?;
        let column = &mut |aggregate| self.aggregate_column(aggregate);
        expand(&call.name, operands, Folds { distinct: call.distinct, column })
    }

    /// Binds all the operands of an aggregate or of `GROUPING`. Such a call belongs to the innermost query whose columns they
    /// name, in subqueries too. That query's clause must allow these `calls`, and only the current query is supported.
    pub(in crate::bind) fn of_own_rows<T>(
        &mut self,
        calls: &str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = Vec::from_iter(self.scopes.iter().map(|scope| scope.reads));
        let (operands, current) = (bind(self)?, before.len() - 1);
        let owner = (0..=current).rfind(|&level| self.scopes[level].reads > before[level]).unwrap_or(current);
        if let Clause::Row(clause) = self.scopes[owner].clause {
            return Err(GROUPING_ERROR.error(format!("{calls} are not allowed in {clause}")));
        }
        refuse([(owner != current, "an aggregate or GROUPING of an outer query's columns alone")]).map(|()| operands)
    }

    /// The column for an aggregate of the current `SELECT`. Equal aggregates share one.
    pub(super) fn aggregate_column(&mut self, aggregate: Aggregate) -> Scalar {
        let known = self.scope().aggregates.iter().find(|known| known.1 == aggregate).map(|known| known.0);
        Scalar::from(known.unwrap_or_else(|| {
            let var = self.ids.var(aggregate.ty());
            self.scope().aggregates.push((var, aggregate));
            var
        }))
    }

    /// The arguments of an aggregate. For a row that `FILTER` leaves out, none is evaluated and the first is NULL, which
    /// all aggregates skip.
    pub(in crate::bind) fn operands(&mut self, call: &Call) -> Result<Operands> {
        if call.star != call.arguments.is_empty() || call.star && call.name != "count" {
            return Err(undefined(&call.name, &[]));
        }
        let wanted = match call.name.as_str() {
            "bool_and" | "bool_or" | "every" => Type::Boolean,
            name if is_regression(name) => Type::Double,
            _ => Type::Text,
        };
        let values = self.arguments_of(&call.name, &call.arguments)?.into_iter().map(|value| match value {
            Value::Typed(scalar) => Ok(scalar),
            untyped => self.convert(untyped, wanted),
        });
        let mut values: Vec<_> = values.collect::<Result<_>>()?;
        let mut order = call.order.iter().map(|item| self.sort(item)).collect::<Result<Vec<_>>>()?;
        if call.distinct && (call.name.ends_with("_agg") || !order.is_empty()) {
            self.guard_key_orders(&mut values);
        }
        if call.distinct && order.iter().any(|sort| values.iter().all(|value| value.clone().key() != sort.key)) {
            return Err(INVALID_COLUMN_REFERENCE
                .error("in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"));
        }
        if matches!(&*call.name, "min" | "max") {
            // The least or greatest `"char"` is that of its texts.
            let text =
                values.first().filter(|value| value.ty == Type::Char).map(|value| value.clone().cast(Type::Text));
            self.check_sortable(text.as_ref().or(values.first()))?;
        }
        if let (Some(_), [_, key]) = (extreme_by(&call.name), &mut values[..]) {
            key.ty.refuse_foreign(&call.name)?;
            self.check_sortable([&*key])?;
            *key = self.guard_key_order(key.clone()).equality_key()?;
        }
        for value in values.iter().filter(|_| call.distinct) {
            // PostgreSQL sorts by all arguments to find the distinct ones, and a list shows that order.
            if call.name.ends_with("_agg") && value.as_literal().is_none() {
                value.ty.refuse_foreign(&format!("{} with DISTINCT", call.name))?;
                self.check_sortable([value])?;
            }
            order.push(Sort::ascending(value.clone().equality_key()?));
        }
        // The text of an element is never NULL, so it isn't skipped.
        let (mut list, mut breaks_lines) = (None, false);
        if let ("array_agg", [value]) = (call.name.as_str(), &mut values[..]) {
            list = Some(value.ty.array()?);
            *value = Scalar::call(Function::Arrays(Arrays::Quote), vec![value.clone()], Type::Text);
        } else if let (Some(ty @ ("json" | "jsonb")), [value]) = (call.name.strip_suffix("_agg"), &mut values[..]) {
            list = Some(Type::named(ty)?);
            let document = self.as_json(value.clone(), Type::named(ty)?);
            // PostgreSQL starts a new line for each array or row but the first.
            breaks_lines = value.ty.element().is_some() || self.is_row(call.arguments[0]);
            let start = if breaks_lines { "\n " } else { "" };
            *value = append(Scalar::literal(Type::Text, start), document.cast(Type::Text))
                .or_else(Scalar::literal(Type::Text, "null"));
        } else if let (Some(ty), [key, value]) = (call.name.strip_suffix("_object_agg"), &values[..]) {
            list = Some(Type::named(ty)?);
            let value = match value.ty {
                Type::Jsonb => self.as_json(value.clone(), Type::named(ty)?),
                _ => value.clone(),
            };
            let object = self.plain_function("json_build_object", vec![key.clone().into(), value.into()])?;
            let cut = |function, text, count| {
                Scalar::call(Function::Strings(function), vec![text, Scalar::literal(Type::Int, count)], Type::Text)
            };
            values = vec![cut(Strings::Left, cut(Strings::Substring, object.cast(Type::Text), 2), -1)];
        }
        if let Some(filter) = call.filter {
            let test = self.condition(filter, "FILTER")?;
            values.extend(values.is_empty().then(|| Scalar::boolean(true)));
            let (first, others) = values.split_first_mut().expect("a first argument");
            let others = others.iter_mut().chain(order.iter_mut().map(|sort| &mut sort.key));
            for operand in others.filter(|other| other.as_literal().is_none()).chain([first]) {
                *operand = operand.clone().only_if(test.clone());
            }
        }
        Ok(Operands { values, order, list, breaks_lines })
    }
}

/// The aggregate with this name.
pub fn expand(name: &str, operands: Operands, mut folds: Folds) -> Result<Scalar> {
    let Operands { values, order, list, breaks_lines } = operands;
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
            if breaks_lines {
                let start = Function::Strings(Strings::Trim { start: true, end: false });
                elements = Scalar::call(start, vec![elements, text("\n ")], Type::Text);
            }
            return Ok(append(append(text(open), elements), text(close)).cast(ty));
        }
        [value, _] if name == "string_agg" && value.ty == Type::Bytea => {
            return Err(unsupported("string_agg of bytea"));
        }
        [y, x] if is_regression(name) && y.ty.is_number() && x.ty.is_number() => {
            return Ok(folds.once_for_each(&[y, x], |folds| folds.regression(name, y, x)));
        }
        [value, key] if let Some(extreme) = extreme_by(name) => {
            return Ok(folds.value_at(extreme, value.clone(), key.clone()));
        }
        [value] => value.clone(),
        _ => return Err(mismatch()),
    };
    let ty = value.ty;
    Ok(match (name, ty) {
        ("count", _) => folds.count(value),
        ("approx_count_distinct", _) => folds.approximate_distinct(value),
        ("sum", Type::SmallInt | Type::Int) => folds.sum(value).cast(Type::BigInt),
        ("sum", Type::Time) => folds.sum(value.cast(Type::Interval)),
        ("avg", Type::Time) => folds.average(value.cast(Type::Interval)),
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
                .cast(if let Type::Character(_) = ty { ty.unbounded() } else { plain })
        }
        ("min" | "max", Type::Character(None)) => {
            return Err(unsupported(format!("{name} of a character without a length")));
        }
        ("min" | "max", Type::Array(_)) => return Err(unsupported(format!("{name} of arrays"))),
        ("bool_and" | "every", Type::Boolean) => Aggregate::extreme(Fold::Min, value, folds.column),
        ("bit_and", _) if ty.is_integer() => folds.bits(Sums::AllBits, value),
        ("bit_or", _) if ty.is_integer() => folds.bits(Sums::AnyBits, value),
        ("bit_xor", _) if ty.is_integer() => folds.bits(Sums::OddBits, value),
        ("bool_or", Type::Boolean) => Aggregate::extreme(Fold::Max, value, folds.column),
        _ if ty.is_number() && (name.starts_with("var") || name.starts_with("stddev")) => {
            let (of_sample, root) = (!name.ends_with("_pop"), name.starts_with("stddev"));
            folds.once_for_each(&[&value], |folds| folds.variance(value.clone(), of_sample, root))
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
