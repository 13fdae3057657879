//! PostgreSQL's rules for the collation of an expression, and its errors where that has none.
//!
//! An expression takes after the operands *that it is written with*. A `COLLATE` in them comes first; then a column's own collation, or
//! the type `name`, which is in `C`; and last the default. A column of a view or a subquery has the collation of its expression.
//!
//! The calls that compute an expression may have other operands: `nullif(a, b)` is a `CASE` whose only result is `a`, and `md5` goes
//! by way of bytes. So each expression is compared with its written operands once it is bound, and [marked](Unicode::Derived) if
//! the two disagree. No function has to take care of that itself.
//!
//! Stored SQL raises none of the errors, as an earlier release may have accepted it.

use std::mem;

use seamline_core::Result;
use sqlparser::ast::{self, Expr, FunctionArguments};

use super::Binder;
use super::ctype::Operand;
use super::expr::call::arguments;
use super::expr::{Value, unnest};
use crate::error::{COLLATION_MISMATCH, INDETERMINATE_COLLATION};
use crate::parse::fold;
use crate::scalar::{Derivation, Function, Node, Scalar, Unicode, Var};
use crate::value::Type;

/// The functions that compare texts or classify their characters, beside those of regular expressions.
const NEED_A_COLLATION: &str = "array_position array_remove greatest initcap least lower max min replace split_part \
    starts_with string_to_array string_to_table strpos upper";

fn address(expr: &Expr) -> usize {
    std::ptr::from_ref(unnest(expr)).addr()
}

impl Derivation {
    /// That of a value with no text among its operands.
    pub(super) fn of_type(ty: Type) -> Self {
        if ty == Type::Name { Self::ImplicitC } else { Self::Default }
    }

    pub(super) fn merge(self, other: Self) -> Self {
        match (self.min(other), self.max(other)) {
            (Self::ImplicitUnicode, Self::ImplicitC) => Self::Conflict,
            (_, prevailing) => prevailing,
        }
    }

    /// That of a query's output, as other queries see it.
    pub(super) fn of_column(self) -> Self {
        match self {
            Self::Conflict => Self::Unset,
            Self::ExplicitDefault => Self::Default,
            Self::ExplicitUnicode => Self::ImplicitUnicode,
            Self::ExplicitC => Self::ImplicitC,
            implicit => implicit,
        }
    }

    /// That of a subquery as a value.
    fn of_subquery(self) -> Self {
        if self == Self::Conflict { self } else { self.of_column() }
    }
}

fn is_named(call: &ast::Function, test: impl Fn(&str) -> bool) -> bool {
    call.name.0.last().and_then(|it| it.as_ident()).is_some_and(|name| test(&fold(name)))
}

/// Whether it is `text[]` here, and `name[]` in PostgreSQL.
fn gives_names(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if is_named(call, |name| name == "current_schemas"))
}

/// Whether it is a call that gives text, and takes a `name` in PostgreSQL where it takes a `text` here.
fn takes_a_name(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if is_named(call, |name| name == "convert_from"))
}

/// The operands that have a say in an expression's collation, unless all do. Those of `OVER` and `ORDER BY` have none.
fn deciding(expr: &Expr) -> Option<Vec<&Expr>> {
    match expr {
        Expr::Case { conditions, else_result, .. } => {
            Some(conditions.iter().map(|branch| &branch.result).chain(else_result.as_deref()).collect())
        }
        // It gives no text in PostgreSQL.
        Expr::Function(call) if is_named(call, |name| name == "pg_typeof") => Some(Vec::new()),
        Expr::Function(call) if let FunctionArguments::List(list) = &call.args => {
            Some(arguments(&list.args).ok()?.into_iter().chain(call.within_group.iter().map(|it| &it.expr)).collect())
        }
        _ => None,
    }
}

/// Whether it fails without a collation. Comparisons are checked where their operands are paired.
fn needs_a_collation(expr: &Expr) -> bool {
    match expr {
        Expr::Function(call) => is_named(call, |name| {
            name.starts_with("regexp_") || NEED_A_COLLATION.split_whitespace().any(|own| own == name)
        }),
        Expr::BinaryOp { op, .. } => matches!(op.to_string().trim_start_matches('!'), "~" | "~*" | "~~*" | "^@"),
        _ => matches!(expr, Expr::ILike { .. } | Expr::SimilarTo { .. } | Expr::Position { .. }),
    }
}

impl Binder<'_> {
    /// The collation in which these values meet, if any is a text.
    pub(super) fn derivation<'s>(&mut self, values: impl IntoIterator<Item = &'s Scalar>) -> Option<Derivation> {
        let mut texts = values.into_iter().filter(|it| it.ty.element().unwrap_or(it.ty).is_collatable()).peekable();
        if self.in_c.ctypes.has_collate && texts.peek().is_some() {
            self.learn_scopes();
        }
        texts.filter_map(|it| self.in_c.ctypes.of(it, &self.in_c.in_default)).reduce(Derivation::merge)
    }

    /// Notes the `value` of an expression, for the one that it is written in.
    pub(super) fn note_operand(&mut self, expr: &Expr, value: &Value) {
        self.in_c.ctypes.has_collate |= value.ty() == Some(Type::Name);
        let derivation = match value {
            Value::Typed(text) if text.ty.element().unwrap_or(text.ty).is_collatable() => {
                if self.in_c.ctypes.has_collate { self.derivation([text]) } else { Some(Derivation::Default) }
            }
            Value::Typed(_) => return,
            _ => None,
        };
        // A conversion to text would keep only the column's id, and lose the type that its collation is known by.
        if let (Value::Typed(name), Some(derivation), Some(Type::Name)) = (value, derivation, value.ty())
            && let Some(column) = name.as_var()
        {
            self.in_c.ctypes.remember(column, derivation);
        }
        self.in_c.ctypes.operands.push(Operand { address: address(expr), derivation });
    }

    /// What `bind` makes of an expression, in the collation of the operands that it is written with.
    pub(super) fn with_derived_collation(
        &mut self,
        expr: &Expr,
        bind: impl FnOnce(&mut Self) -> Result<Scalar>,
    ) -> Result<Scalar> {
        let outer = mem::take(&mut self.in_c.ctypes.operands);
        let value = bind(self);
        let (mut operands, value) = (mem::replace(&mut self.in_c.ctypes.operands, outer), value?);
        self.in_c.ctypes.has_collate |= value.ty == Type::Name || gives_names(expr) || takes_a_name(expr);
        let derived = match expr {
            _ if gives_names(expr) => Some(Derivation::ImplicitC),
            _ if !self.in_c.ctypes.has_collate => return Ok(value),
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Collate { .. } => return Ok(value),
            Expr::CompoundFieldAccess { .. } => return Ok(value),
            Expr::Exists { .. } | Expr::InSubquery { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. } => {
                return Ok(value);
            }
            Expr::Subquery(_) => self.derivation([&value]).map(Derivation::of_subquery),
            Expr::Function(call) if matches!(call.args, FunctionArguments::Subquery(_)) => {
                self.derivation([&value]).map(Derivation::of_subquery)
            }
            _ => {
                if let Some(deciding) = deciding(expr) {
                    operands.retain(|operand| deciding.iter().any(|it| address(it) == operand.address));
                }
                let literal = if takes_a_name(expr) { Derivation::ImplicitC } else { Derivation::Default };
                let of_literal = (value.ty != Type::Name).then_some(literal);
                let merged = self.merged(operands.iter().filter_map(|it| it.derivation.or(of_literal)))?;
                self.require_collation(merged.filter(|_| needs_a_collation(expr)))?;
                merged.or(Some(Derivation::of_type(value.ty)))
            }
        };
        Ok(self.in_collation(value, derived))
    }

    /// The same `value`, marked as being in the `wanted` collation if it is a text in another.
    fn in_collation(&mut self, value: Scalar, wanted: Option<Derivation>) -> Scalar {
        match wanted.zip(self.derivation([&value])) {
            Some((wanted, own)) if wanted != own && value.ty.foreign().is_none() => {
                Scalar { ty: value.ty, node: Node::Call(Function::Unicode(Unicode::Derived(wanted)), vec![value]) }
            }
            _ => value,
        }
    }

    /// The `arguments` of a user's function as a quoted body sees them: all in the collation in which the first `given` meet, or if
    /// there is none, each in that of its type.
    pub(super) fn in_one_collation(&mut self, arguments: Vec<Scalar>, given: usize) -> Vec<Scalar> {
        self.in_c.ctypes.has_collate |= arguments.iter().any(|it| it.ty == Type::Name);
        let met = self.derivation(&arguments[..given]).map(Derivation::of_column).filter(|it| *it != Derivation::Unset);
        let mark = |value: Scalar| {
            let wanted = met.unwrap_or(Derivation::of_type(value.ty));
            self.in_collation(value, Some(wanted))
        };
        arguments.into_iter().map(mark).collect()
    }

    /// Fails unless the column of a recursive query, whose terms give it these values, has the collation of its first term.
    pub(super) fn check_recursive_collation(&mut self, query: &str, column: &str, terms: [Var; 2]) -> Result<()> {
        let terms = terms.map(|var| self.derivation([&var.into()]));
        let overall = self.merged(terms.into_iter().flatten())?;
        match terms[0].zip(overall) {
            Some((first, overall)) if first.of_column() != overall.of_column() && !self.is_stored => {
                Err(COLLATION_MISMATCH.error(format!(
                    "recursive query \"{query}\" column \"{column}\" has another collation in its non-recursive term than \
                     overall: add a COLLATE clause to that term"
                )))
            }
            _ => Ok(()),
        }
    }

    fn merged(&self, operands: impl Iterator<Item = Derivation> + Clone) -> Result<Option<Derivation>> {
        let explicit = operands.clone().filter(|it| *it >= Derivation::ExplicitDefault);
        if explicit.clone().min() != explicit.max() && !self.is_stored {
            return Err(COLLATION_MISMATCH.error("collation mismatch between explicit collations"));
        }
        Ok(operands.reduce(Derivation::merge))
    }

    fn require_collation(&self, derivation: Option<Derivation>) -> Result<()> {
        match derivation {
            Some(Derivation::Conflict | Derivation::Unset) if !self.is_stored => Err(INDETERMINATE_COLLATION.error(
                "could not determine which collation to use, as columns in \"C\" and in \"C.utf8\" meet: add a COLLATE clause",
            )),
            _ => Ok(()),
        }
    }

    /// Fails unless two values have a collation to be compared in.
    pub(super) fn check_compared(&mut self, left: &Scalar, right: &Scalar) -> Result<()> {
        if !self.in_c.ctypes.has_collate {
            return Ok(());
        }
        let sides = [left, right].map(|side| self.derivation([side]));
        self.require_collation(self.merged(sides.into_iter().flatten())?)
    }

    /// Fails unless a value has a collation to be sorted or grouped in.
    pub(super) fn check_key(&mut self, key: &Scalar) -> Result<()> {
        match self.in_c.ctypes.has_collate.then(|| self.derivation([key])).flatten() {
            Some(Derivation::Conflict) if !self.is_stored => Err(COLLATION_MISMATCH
                .error("collation mismatch between implicit collations \"C\" and \"C.utf8\": add a COLLATE clause")),
            derivation => self.require_collation(derivation),
        }
    }
}
