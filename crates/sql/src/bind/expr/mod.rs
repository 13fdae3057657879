//! Expressions, by their syntax.

pub mod aggregate;
pub mod array;
pub mod call;
pub mod catalog;
mod choices;
pub mod coerce;
pub mod folds;
pub mod function;
mod geometry;
mod lenient;
pub mod library;
pub mod operator;
pub mod ordered_set;
mod partial_match;
pub mod privileges;
mod range;
mod regression;
pub mod resolve;
mod row;
pub mod signature;
pub mod subquery;
pub mod time;
pub mod window;
pub mod zone;

use seamline_core::{Result, SqlState};
use sqlparser::ast::{
    self, BinaryOperator, CaseWhen, CastKind, CeilFloorKind, DateTimeField, Expr, TrimWhereField, UnaryOperator,
};
use sqlparser::tokenizer::Location;

pub(super) use self::coerce::Value;
pub use self::coerce::sql_type;
use self::operator::as_comparison;
use super::collation::Collation;
use super::{Binder, Parameter, bounded_value};
use crate::error::{UNDEFINED_PARAMETER, unsupported};
use crate::scalar::{Comparison, Function, Patterns, Scalar};
use crate::value::{Foreign, Numeric, Type};

pub fn unnest(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// Whether it is a call of `^`, after any signs.
fn is_power(mut expr: &Expr) -> bool {
    while let Expr::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, expr: operand } = expr {
        expr = operand;
    }
    matches!(expr, Expr::BinaryOp { op: BinaryOperator::PGExp, .. })
}

fn negate_if(negated: bool, test: Scalar) -> Scalar {
    if negated { test.not() } else { test }
}

/// `IS NULL`, or `IS NOT NULL`. For a composite value, each must hold of all its fields, so one is not the other's negation.
fn null_test(value: Scalar, negated: bool) -> Scalar {
    let Type::Foreign(Foreign::Composite(_)) = value.ty else { return negate_if(negated, value.is_null()) };
    let call = |function, text, literals: &[&str], ty| {
        let literals = literals.iter().map(|literal| Scalar::literal(Type::Text, literal));
        Scalar::call(Function::Patterns(function), [text].into_iter().chain(literals).collect(), ty)
    };
    // A NULL field prints as nothing. Any other is in quotes if it is empty, or has a comma, a parenthesis or a quote.
    let printed = value.cast(Type::Text);
    let test = match negated {
        false => call(Patterns::IsMatch, printed, &["^[(],*[)]$", ""], Type::Boolean),
        true => {
            let unquoted = call(Patterns::Replace, printed, &[r#""[^"]*""#, "x", "g"], Type::Text);
            call(Patterns::IsMatch, unquoted, &["[(,][,)]", ""], Type::Boolean).not()
        }
    };
    test.or_else(Scalar::boolean(!negated))
}

/// A number has the first of `integer`, `bigint` and `numeric` that holds it.
fn number(text: &str) -> Result<Scalar> {
    if let Ok(value) = text.parse::<i64>() {
        return Ok(Scalar::literal(if i32::try_from(value).is_ok() { Type::Int } else { Type::BigInt }, value));
    }
    let value = Numeric::parse(text)
        .ok_or_else(|| SqlState::SYNTAX_ERROR.error(format!("trailing junk after numeric literal \"{text}\"")))??;
    let printed = value.to_string();
    let digits = printed.bytes().filter(u8::is_ascii_digit).count();
    let ty =
        u8::try_from(digits).map_or(Type::Numeric, |digits| Type::inferred(digits, value.scale().unwrap_or(0) as u8));
    Ok(Scalar::literal(ty, printed))
}

/// The text of `-expr`, if `expr` is a number with any count of minus signs. They are part of the literal, and so decide
/// its type: `-2147483648` is an `integer`, and its negation a `bigint`.
pub fn negated_literal(mut expr: &Expr) -> Option<String> {
    let mut is_negative = true;
    while let Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } = unnest(expr) {
        (expr, is_negative) = (inner, !is_negative);
    }
    let Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(text, false), .. }) = unnest(expr) else {
        return None;
    };
    Some(if is_negative { format!("-{text}") } else { text.clone() })
}

impl Binder<'_> {
    pub(super) fn expr(&mut self, expr: &Expr) -> Result<Value> {
        self.value_of(expr).inspect(|value| self.note_operand(expr, value))
    }

    fn value_of(&mut self, expr: &Expr) -> Result<Value> {
        match unnest(expr) {
            Expr::Value(literal) => self.literal(&literal.value, literal.span.start),
            expr if let Some(key) = self.scope().key_spelt_as(expr)? => self.refer_by_repeat(expr).map(|()| key.into()),
            // It may come to a plain expression, but it isn't written as that.
            expr @ Expr::Subquery(_) => {
                self.deeper(|binder| binder.compound(expr)).and_then(|it| bounded_value(it.into()))
            }
            expr => {
                let value = self.deeper(|binder| binder.compound(expr))?;
                self.scope().check_spelling(expr, &value)?;
                bounded_value(self.scope().as_key(value).into())
            }
        }
    }

    pub(super) fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Value>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    /// An expression where nothing asks for a type.
    pub(super) fn scalar(&mut self, expr: &Expr) -> Result<Scalar> {
        Ok(self.expr(expr)?.settle())
    }

    fn literal(&mut self, literal: &ast::Value, at: Location) -> Result<Value> {
        use ast::Value::*;
        Ok(match literal {
            Null => Value::Null,
            Boolean(value) => Scalar::boolean(*value).into(),
            Number(text, false) => number(text).map_err(|error| self.at(at, error))?.into(),
            SingleQuotedString(text) | EscapedStringLiteral(text) | UnicodeStringLiteral(text) => {
                Value::Quoted(text.clone(), at)
            }
            DollarQuotedString(quoted) => Value::Quoted(quoted.value.clone(), at),
            Placeholder(name)
                if let Some((value, _)) =
                    self.arguments.iter().zip(1..).find(|(_, number)| *name == format!("${number}")) =>
            {
                value.clone().into()
            }
            Placeholder(_) if self.references.is_some() => return Err(unsupported("a parameter in a view")),
            Placeholder(name) => {
                let number = name.strip_prefix('$').and_then(|number| number.parse::<u16>().ok()).map(usize::from);
                let Some(number) =
                    number.filter(|&number| number > 0 && (self.describing || number <= self.parameters.len()))
                else {
                    return Err(self.at(at, UNDEFINED_PARAMETER.error(format!("there is no parameter {name}"))));
                };
                self.parameters.resize_with(number.max(self.parameters.len()), || Parameter { ty: None, value: None });
                match &self.parameters[number - 1] {
                    Parameter { ty: None, .. } => Value::Parameter(number - 1),
                    Parameter { ty: Some(ty), .. } if self.is_generic => Scalar::parameter(*ty, number - 1).into(),
                    Parameter { ty: Some(ty), value: None } => Scalar::null(*ty).into(),
                    Parameter { ty: Some(Type::Foreign(Foreign::Enum(_))), value: Some(value) } => {
                        // The tables that have the enum may be named later in the statement, so its context checks the label.
                        Value::Quoted(value.clone(), at)
                    }
                    Parameter { ty: Some(ty), value: Some(value) } => Scalar::literal(*ty, value).into(),
                }
            }
            other => return Err(self.at(at, unsupported(format!("the literal {other}")))),
        })
    }

    pub(super) fn compound(&mut self, expr: &Expr) -> Result<Scalar> {
        self.with_derived_collation(expr, |binder| binder.by_syntax(expr))
    }

    fn by_syntax(&mut self, expr: &Expr) -> Result<Scalar> {
        match expr {
            Expr::Identifier(column) => self.column(std::slice::from_ref(column)),
            Expr::CompoundIdentifier(parts) => self.column(parts),
            Expr::Function(call) => self.function(call),
            _ if is_power(expr) => Ok(self.power(None, &[], expr)?.settle()),
            Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.connective(expr, op),
            Expr::BinaryOp { left, op, right } if let Some(value) = self.of_pairs(left, op, right)? => Ok(value),
            Expr::BinaryOp { left, op, right } => match as_comparison(op) {
                Some(comparison) => self.compare_exprs(comparison, left, right),
                None => {
                    let takes_path = matches!(op, BinaryOperator::AtQuestion | BinaryOperator::AtAt);
                    let (left, right) =
                        (self.expr(left)?, self.expr(if takes_path { call::as_path(right) } else { right })?);
                    let symbol = match op {
                        BinaryOperator::PGCustomBinaryOperator(path) if path.len() == 1 || path[0] == "pg_catalog" => {
                            path[path.len() - 1].clone()
                        }
                        _ => op.to_string(),
                    };
                    self.operator(&symbol, left, right)
                }
            },
            Expr::UnaryOp { op, expr } => self.unary(op, expr),
            Expr::IsNull(row) | Expr::IsNotNull(row) if self.is_row(row) => {
                self.row_is_null(row, matches!(expr, Expr::IsNotNull(_)))
            }
            Expr::IsNull(value) => Ok(null_test(self.scalar(value)?, false)),
            Expr::IsNotNull(value) => Ok(null_test(self.scalar(value)?, true)),
            Expr::IsTrue(test) | Expr::IsNotTrue(test) => {
                let test = Scalar::test(Function::IsTrue, vec![self.condition(test, "IS TRUE")?]);
                Ok(negate_if(matches!(expr, Expr::IsNotTrue(_)), test))
            }
            Expr::IsFalse(test) | Expr::IsNotFalse(test) => {
                let test = Scalar::test(Function::IsTrue, vec![self.condition(test, "IS FALSE")?.not()]);
                Ok(negate_if(matches!(expr, Expr::IsNotFalse(_)), test))
            }
            Expr::IsUnknown(test) => Ok(self.condition(test, "IS UNKNOWN")?.is_null()),
            Expr::IsNotUnknown(test) => Ok(self.condition(test, "IS NOT UNKNOWN")?.is_null().not()),
            Expr::IsNotDistinctFrom(left, right) => self.compare_exprs(Comparison::Same, left, right),
            Expr::IsDistinctFrom(left, right) => Ok(self.compare_exprs(Comparison::Same, left, right)?.not()),
            Expr::Between { expr, negated, low, high } => {
                let bounds = [(Comparison::AtLeast, low), (Comparison::AtMost, high)].map(|(comparison, bound)| {
                    let test =
                        self.compare_exprs(if *negated { comparison.opposite() } else { comparison }, expr, bound)?;
                    Ok(self.scope().as_key(test))
                });
                let connective = if *negated { Function::Or } else { Function::And };
                Ok(Scalar::test(connective, bounds.into_iter().collect::<Result<_>>()?))
            }
            Expr::InList { expr, list, negated } => Ok(negate_if(*negated, self.in_list(expr, list)?)),
            Expr::InSubquery { expr, subquery, negated } => {
                Ok(negate_if(*negated, self.any(expr, Comparison::Equal, subquery)?))
            }
            Expr::AnyOp { left, compare_op, right, .. } => self.quantified(left, compare_op, right, false),
            Expr::AllOp { left, compare_op, right } => self.quantified(left, compare_op, right, true),
            Expr::Exists { subquery, negated } => Ok(negate_if(*negated, self.exists(subquery)?)),
            Expr::Subquery(query) => self.scalar_subquery(query),
            Expr::Like { negated, any: false, expr: text, pattern, escape_char }
            | Expr::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                // `sqlparser` reads these quantifiers as calls.
                let is_quantifier = |name: String| ["all", "some"].iter().any(|word| name.eq_ignore_ascii_case(word));
                if matches!(&**pattern, Expr::Function(call) if is_quantifier(call.name.to_string())) {
                    return Err(unsupported("LIKE with ALL or SOME"));
                }
                let (text, pattern, escape) =
                    (self.expr(text)?, self.expr(pattern)?, self.exprs(escape_char.as_deref())?.pop());
                Ok(negate_if(*negated, self.like(text, pattern, escape, matches!(expr, Expr::ILike { .. }))?))
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                let (text, regex) = (
                    self.expr(expr)?,
                    self.named("similar_to_escape", [&**pattern].into_iter().chain(escape_char.as_deref()))?,
                );
                Ok(negate_if(*negated, self.operator("~", text, regex.into())?))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                let value = match (unnest(expr), sql_type(data_type)) {
                    (Expr::Array(array), Ok(Type::Array(element))) => {
                        self.array(&array.elem, Some(element.ty()))?.into()
                    }
                    _ => self.expr(expr)?,
                };
                self.cast_as_written(value, data_type)
            }
            Expr::Cast { kind: CastKind::TryCast, expr, data_type, format: None } => {
                let value = self.expr(expr)?;
                self.try_cast(value, data_type)
            }
            Expr::Array(array) if array.named => self.array(&array.elem, None),
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            Expr::TypedString(typed) => {
                let value = self.literal(&typed.value.value, typed.value.span.start)?;
                self.cast_as_written(value, &typed.data_type)
            }
            Expr::Interval(interval) => self.interval(interval),
            Expr::AtTimeZone { timestamp, time_zone } => self.named("timezone", [&**time_zone, timestamp]),
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                self.named("overlay", [expr, overlay_what, overlay_from].into_iter().chain(overlay_for).map(|it| &**it))
            }
            Expr::Collate { expr, collation } if let Some(collation) = Collation::named(collation) => {
                let value = self.scalar(expr)?;
                self.collate(value, collation)
            }
            Expr::Extract { field, expr, .. } => {
                let arguments = vec![
                    Scalar::literal(Type::Text, field.to_string().trim_matches(['\'', '"'])).into(),
                    self.expr(expr)?,
                ];
                self.resolve("extract", arguments)
            }
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.named("ceil", [&**expr])
            }
            Expr::Floor { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.named("floor", [&**expr])
            }
            Expr::Position { expr, r#in } => self.named("position", [&**r#in, expr]),
            Expr::Substring { expr, substring_from: None, substring_for: Some(count), .. } => {
                let (text, count) = (self.expr(expr)?, self.expr(count)?);
                let arguments = vec![text, Scalar::literal(Type::Int, 1).into(), self.cast(count, Type::Int)?.into()];
                self.resolve("substring", arguments)
            }
            Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let start = substring_from.as_deref();
                self.named(
                    if *shorthand { "substr" } else { "substring" },
                    [&**expr].into_iter().chain(start).chain(substring_for.as_deref()),
                )
            }
            Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.named(trim_function(trim_where), [&**expr].into_iter().chain(characters))
            }
            other => Err(unsupported(construct(other))),
        }
    }

    fn named<'e>(&mut self, name: &str, arguments: impl IntoIterator<Item = &'e Expr>) -> Result<Scalar> {
        let arguments = self.exprs(arguments)?;
        self.resolve(name, arguments)
    }

    /// A chain of `AND`s or of `OR`s, which may be very long.
    fn connective(&mut self, mut expr: &Expr, connective: &BinaryOperator) -> Result<Scalar> {
        let mut operands = Vec::new();
        while let Expr::BinaryOp { left, op, right } = expr
            && op == connective
        {
            operands.push(&**right);
            expr = left;
        }
        operands.push(expr);
        let (name, function) =
            if *connective == BinaryOperator::And { ("AND", Function::And) } else { ("OR", Function::Or) };
        let tests: Vec<_> =
            operands.iter().rev().map(|operand| self.condition(operand, name)).collect::<Result<_>>()?;
        let decisive = Scalar::boolean(function == Function::Or);
        Ok(if tests.contains(&decisive) && tests.iter().any(Scalar::can_fail) {
            decisive
        } else {
            Scalar::test(function, tests)
        })
    }

    fn unary(&mut self, operator: &UnaryOperator, operand: &Expr) -> Result<Scalar> {
        match (operator, unnest(operand)) {
            (UnaryOperator::Not, _) => Ok(self.condition(operand, "NOT")?.not()),
            (UnaryOperator::Minus, _) if let Some(text) = negated_literal(operand) => number(&text),
            (UnaryOperator::Minus | UnaryOperator::Plus, _) => {
                self.expr(operand).and_then(|it| self.signed(operator, it))
            }
            _ => Err(unsupported(format!("the operator {operator}"))),
        }
    }

    fn signed(&mut self, sign: &UnaryOperator, value: Value) -> Result<Scalar> {
        match value {
            value if *sign == UnaryOperator::Minus => self.resolve("-", vec![value]),
            Value::Typed(number) if number.ty.is_number() => Ok(number),
            other => self.argument("+", &other, Type::Double),
        }
    }

    /// The text `base ^ signs expr`, of which `expr` may be a chain of `^` with signs in it. The parser gives a sign all the
    /// rest of such a chain, and PostgreSQL only the next operand.
    fn power(&mut self, base: Option<Value>, signs: &[&UnaryOperator], expr: &Expr) -> Result<Value> {
        self.deeper(|binder| match expr {
            Expr::BinaryOp { left, op: BinaryOperator::PGExp, right } => {
                let base = binder.power(base, signs, left)?;
                binder.power(Some(base), &[], right)
            }
            Expr::UnaryOp { op: sign @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } if is_power(expr) => {
                binder.power(base, &[signs, &[sign]].concat(), expr)
            }
            operand => {
                let mut value = binder.expr(operand)?;
                for sign in signs.iter().rev() {
                    value = binder.signed(sign, value).map(|signed| binder.scope().as_key(signed))?.into();
                }
                let Some(base) = base else { return Ok(value) };
                binder.operator("^", base, value).map(|power| binder.scope().as_key(power).into())
            }
        })
    }

    /// Compares two values, or two rows of them from left to right.
    fn compare_exprs(&mut self, comparison: Comparison, left: &Expr, right: &Expr) -> Result<Scalar> {
        let Some((left, right)) = row::listed(left).zip(row::listed(right)).filter(|(left, _)| !left.is_empty()) else {
            return match (self.expr(left)?, self.expr(right)?) {
                // This is a test for NULL, which a type without equality can take too.
                (Value::Null, Value::Typed(other)) | (Value::Typed(other), Value::Null)
                    if comparison == Comparison::Same =>
                {
                    Ok(other.is_null())
                }
                (left, right) => self.compare(comparison, left, right),
            };
        };
        if left.len() != right.len() {
            return Err(SqlState::SYNTAX_ERROR.error("unequal number of entries in row expressions"));
        }
        let pairs = self.exprs(left)?.into_iter().zip(self.exprs(right)?);
        let pairs: Vec<_> =
            pairs.map(|(left, right)| self.comparable(comparison, left, right)).collect::<Result<_>>()?;
        let test = |(left, right): &(Scalar, Scalar), comparison| left.clone().compare(comparison, right.clone());
        let scope = &*self.scope();
        let each = || pairs.iter().map(|pair| scope.as_key(test(pair, comparison))).collect();
        Ok(match comparison {
            Comparison::Equal | Comparison::Same => Scalar::test(Function::And, each()),
            Comparison::NotEqual => Scalar::test(Function::Or, each()),
            _ => {
                // The first pair that is not equal decides.
                let (last, others) = pairs.split_last().expect("a row has values");
                let differs = |pair| Scalar::test(Function::IsTrue, vec![test(pair, Comparison::Equal)]).not();
                let branches = others.iter().flat_map(|pair| [differs(pair), test(pair, comparison)]);
                Scalar::test(Function::Case, branches.chain([test(last, comparison)]).collect())
            }
        })
    }

    fn in_list(&mut self, expr: &Expr, list: &[Expr]) -> Result<Scalar> {
        if row::listed(expr).is_some() {
            let choices = list.iter().map(|item| self.compare_exprs(Comparison::Equal, expr, item));
            return Ok(Scalar::test(Function::Or, choices.collect::<Result<_>>()?));
        }
        let (value, mut items) = (self.expr(expr)?, Vec::new());
        for item in list {
            let reads = self.scope().reads;
            let (item, scope) = (self.expr(item)?, self.scope());
            // What repeats a key of GROUP BY word for word isn't bound again.
            let columns = if let Value::Typed(item) = &item { item.columns() } else { Default::default() };
            let has_key = scope.group_keys.iter().any(|key| columns.contains(&key.var.id));
            items.push((item, scope.reads == reads && !has_key));
        }
        self.is_in(value, items)
    }

    /// `ANY` or `ALL`, of a subquery or of an array. All pass just when none fails.
    fn quantified(&mut self, left: &Expr, operator: &BinaryOperator, right: &Expr, all: bool) -> Result<Scalar> {
        let comparison = as_comparison(operator).ok_or_else(|| unsupported(format!("{operator} with ANY or ALL")))?;
        let comparison = if all { comparison.opposite() } else { comparison };
        let any = match unnest(right) {
            Expr::Subquery(query) => self.any(left, comparison, query)?,
            Expr::Array(rows) if matches!(unnest(left), Expr::Tuple(_)) => {
                let choices = rows.elem.iter().map(|row| self.compare_exprs(comparison, left, row));
                Scalar::test(Function::Or, choices.collect::<Result<_>>()?)
            }
            Expr::Array(array) if !array.elem.is_empty() && !self.scope().has_array_key() => {
                let (value, elements) = (self.expr(left)?, self.exprs(&array.elem)?);
                let elements = self.unify(elements, "ARRAY")?;
                self.compare_with_any(value, comparison, elements.into_iter().map(Value::from).collect())?
            }
            array => {
                let (value, array) = (self.expr(left)?, self.expr(array)?);
                self.any_element(value, comparison, array)?
            }
        };
        Ok(negate_if(all, any))
    }

    fn case(&mut self, operand: Option<&Expr>, branches: &[CaseWhen], otherwise: Option<&Expr>) -> Result<Scalar> {
        let operand = operand.map(|operand| self.scalar(operand)).transpose()?;
        // The ELSE goes first, as it has the first say in the type.
        let (mut tests, mut results) = (Vec::new(), vec![self.exprs(otherwise)?.pop().unwrap_or(Value::Null)]);
        for branch in branches {
            tests.push(match &operand {
                None => self.condition(&branch.condition, "CASE/WHEN")?,
                Some(operand) => {
                    let value = self.expr(&branch.condition)?;
                    self.compare(Comparison::Equal, operand.clone().into(), value)?
                }
            });
            results.push(self.expr(&branch.result)?);
        }
        let mut results = self.unify(results, "CASE")?;
        let otherwise = results.remove(0);
        let is_possible = |(test, _): &(Scalar, Scalar)| test.as_literal().is_none() || *test == Scalar::boolean(true);
        let (ty, branches) = (otherwise.ty, tests.into_iter().zip(results).filter(is_possible));
        Ok(Scalar::call(Function::Case, branches.flat_map(<[Scalar; 2]>::from).chain([otherwise]).collect(), ty))
    }
}

pub fn trim_function(side: &Option<TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        _ => "btrim",
    }
}

/// What to call an expression that we lack.
fn construct(expr: &Expr) -> &'static str {
    match expr {
        Expr::Collate { .. } => "COLLATE other than \"C\" and \"C.utf8\"",
        Expr::Tuple(_) => "a row as a value",
        _ => "this kind of expression",
    }
}
