//! Which text is in the `C` collation, the only one that Seamline can sort by.
//!
//! In PostgreSQL, an expression has the collation of its operands. If none has one, as in `doc ->> 'name'` or a literal,
//! it has the database's default. So a statement that reads a followed table whose database has a linguistic default may
//! sort only text that is known to derive from a column, or from a `COLLATE "C"`. If that database's encoding has another order
//! than UTF-8, its `C` is not Seamline's, and neither its columns, a `name` nor a `COLLATE "C"` count for sorting.

use std::collections::{BTreeMap, BTreeSet};

use recursive::recursive;
use seamline_core::catalog::{self, Column};
use seamline_core::{Result, SqlState};
use sqlparser::ast::ObjectName;

use super::ctype::Ctypes;
use super::{Binder, Table};
use crate::error::{TYPE_MISMATCH, unsupported};
use crate::rel::Rel;
use crate::scalar::{Derivation, Function, Id, Node, Scalar, Unicode, Var};
use crate::value::Type;

/// What `COLLATE` can name.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Collation {
    Default,
    C,
    CUtf8,
}

impl Collation {
    pub fn named(name: &ObjectName) -> Option<Self> {
        match name.to_string().trim_start_matches("pg_catalog.") {
            "\"default\"" | "default" => Some(Self::Default),
            "\"C\"" | "\"POSIX\"" => Some(Self::C),
            "\"C.utf8\"" | "\"C.UTF-8\"" => Some(Self::CUtf8),
            _ => None,
        }
    }
}

/// Gives a column the collation that it is declared with.
pub(super) fn declare(column: &mut Column, name: &ObjectName) -> Result<()> {
    let collation = Collation::named(name).ok_or_else(|| unsupported(format!("COLLATE {name}")))?;
    check_collatable(Type::of(column))?;
    column.collation = match collation {
        Collation::Default => None,
        Collation::C => Some(catalog::Collation::C),
        Collation::CUtf8 => Some(catalog::Collation::CUtf8),
    };
    Ok(())
}

fn check_collatable(ty: Type) -> Result<()> {
    match ty.is_collatable() {
        true => Ok(()),
        false => Err(TYPE_MISMATCH.error(format!("collations are not supported by type {ty}"))),
    }
}

/// Whose `C` a text is in. Both give letters the same case.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum C {
    /// That of a followed database, which sorts by the bytes of its encoding.
    Upstream,
    /// Seamline's, which sorts by those of UTF-8.
    Own,
}

/// The columns that are known to be in `C`.
#[derive(Clone, Default)]
pub(super) struct InC {
    columns: BTreeMap<Id, C>,
    /// The arguments of the functions whose bodies are being bound, if those were written with `RETURN`. PostgreSQL binds such a
    /// body when it is created, so its parameters have the default collation, whichever the arguments have.
    pub in_default: Vec<Scalar>,
    /// Whether text was put in order before any table with a linguistic default had been met.
    has_unchecked_order: bool,
    /// Whether a call has been bound that a followed table could need a guard for.
    pub has_guardable_call: bool,
    /// Whether a followed table that needs guards was first met after such a call.
    pub lacks_guards: bool,
    pub ctypes: Ctypes,
}

impl InC {
    #[recursive]
    fn of(&self, value: &Scalar) -> Option<C> {
        match &value.node {
            _ if !value.ty.is_collatable() || self.in_default.contains(value) => None,
            Node::Column(id) => self.columns.get(id).copied(),
            // A `name` is in `C`, unless it was made of other text.
            Node::Literal(_) => (value.ty == Type::Name).then_some(C::Upstream),
            Node::Call(_, of) if value.ty == Type::Name && !of.iter().any(|it| it.ty.is_collatable()) => {
                Some(C::Upstream)
            }
            // Only `collate` makes such a cast.
            Node::Call(Function::Cast, of) if of[0].ty == value.ty => Some(C::Upstream),
            Node::Call(_, operands) => operands.iter().filter_map(|operand| self.of(operand)).max(),
        }
    }

    fn has(&self, value: &Scalar) -> bool {
        self.of(value).is_some()
    }

    fn derive<'s>(&mut self, var: Var, operands: impl IntoIterator<Item = &'s Scalar>) {
        let known = self.columns.get(&var.id).copied();
        let operands = Vec::from_iter(operands);
        operands.iter().for_each(|operand| self.ctypes.derive(var, operand));
        if let Some(whose) = operands.into_iter().filter_map(|operand| self.of(operand)).chain(known).max() {
            self.columns.insert(var.id, whose);
        }
    }

    /// Adds the columns that `rel` computes from those that it has.
    #[recursive]
    fn learn(&mut self, rel: &Rel) {
        rel.inputs().into_iter().for_each(|input| self.learn(input));
        match rel {
            Rel::Project(_, values) | Rel::Unnest(_, _, values) => {
                values.iter().for_each(|(var, value)| self.derive(*var, [value]));
            }
            Rel::Aggregate { keys, aggregates, .. } => {
                keys.iter().for_each(|(var, value)| self.derive(*var, [value]));
                aggregates.iter().for_each(|(var, aggregate)| self.derive(*var, &aggregate.arguments));
            }
            Rel::Window(_, windows) => windows.iter().for_each(|(var, window)| self.derive(*var, &window.arguments)),
            Rel::Values(vars, rows) => {
                rows.iter().flat_map(|row| vars.iter().zip(row)).for_each(|(var, value)| self.derive(*var, [value]));
            }
            Rel::Union(..) | Rel::Recursion(_) => {
                let columns = rel.inputs().into_iter().flat_map(|input| rel.columns().into_iter().zip(input.columns()));
                columns.for_each(|(var, column)| self.derive(var, [&column.into()]));
            }
            Rel::Scan(..) | Rel::Filter(..) | Rel::Join { .. } | Rel::Sort { .. } => {}
        }
    }
}

impl Binder<'_> {
    /// Has the `fresh` binder know from the start of the followed tables that this one has met too late, if it has.
    pub(crate) fn with_hindsight(&self, fresh: impl FnOnce() -> Self) -> Option<Self> {
        let is_late = self.in_c.lacks_guards || self.in_c.has_unchecked_order && self.has_linguistic_default();
        let in_c = InC { ctypes: self.in_c.ctypes.with_hindsight(), ..InC::default() };
        (is_late || self.in_c.ctypes.needs_hindsight()).then(|| Self {
            followed: self.followed.clone(),
            in_c,
            ..fresh()
        })
    }

    /// Whether a value is known to be in `C`.
    pub(super) fn is_in_c(&mut self, value: &Scalar) -> bool {
        self.learn_scopes();
        self.in_c.has(value)
    }

    /// Whether a value is known to be in a `C` that has the order of UTF-8.
    fn has_own_order(&self, value: &Scalar) -> bool {
        self.in_c.of(value).is_some_and(|whose| whose == C::Own || !self.has_other_byte_order())
    }

    /// Notes the columns that the queries which are being bound compute.
    pub(super) fn learn_scopes(&mut self) {
        for scope in &self.scopes {
            scope.subqueries.iter().for_each(|subquery| self.in_c.learn(&subquery.rel));
            scope.group_keys.iter().for_each(|key| self.in_c.derive(key.var, [&key.value]));
            scope.aggregates.iter().for_each(|(var, aggregate)| self.in_c.derive(*var, &aggregate.arguments));
            scope.windows.iter().for_each(|(var, window)| self.in_c.derive(*var, &window.arguments));
            scope.sets.iter().for_each(|(var, array)| self.in_c.derive(*var, [array]));
        }
    }

    fn has_linguistic_default(&self) -> bool {
        self.followed.iter().any(|types| types.has_linguistic_default)
    }

    fn has_other_byte_order(&self) -> bool {
        self.followed.iter().any(|types| types.has_other_byte_order)
    }

    /// Notes the stored columns of a scan, but for those with these indices. Text in another collation has a type of its own.
    pub(super) fn note_stored_collations(&mut self, scan: &Table, in_default: &BTreeSet<usize>) {
        let stored = scan.columns.iter().enumerate().filter(|(index, _)| !in_default.contains(index));
        let texts = stored.map(|(_, column)| column.var).filter(|var| var.ty.is_collatable());
        self.in_c
            .columns
            .extend(texts.map(|var| (var.id, if var.ty.foreign().is_some() { C::Upstream } else { C::Own })));
    }

    /// Must be called before expressions name the columns that `rel` computes.
    pub(super) fn note_collations(&mut self, rel: &Rel) {
        if self.has_linguistic_default() || self.in_c.ctypes.has_collate {
            self.in_c.learn(rel);
        }
    }

    /// The indices of the columns that would have the database's default collation upstream, if that is not `C`.
    pub(super) fn in_default_collation(&mut self, table: &Table) -> BTreeSet<usize> {
        self.note_collations(&table.rel);
        let is_in_default =
            |var: &Var| var.ty.is_collatable() && var.ty.foreign().is_none() && !self.has_own_order(&(*var).into());
        let vars = table.vars().into_iter().enumerate().filter(|_| self.has_linguistic_default());
        vars.filter(|(_, var)| is_in_default(var)).map(|(index, _)| index).collect()
    }

    /// `COLLATE`. Calls that do nothing mark the result's order and its ctype.
    pub(super) fn collate(&mut self, value: Scalar, collation: Collation) -> Result<Scalar> {
        check_collatable(value.ty)?;
        if collation == Collation::Default && self.has_linguistic_default() && self.in_c.has(&value) {
            return Err(refusal("COLLATE \"default\""));
        }
        let is_collated = value.ty.foreign().is_some_and(|foreign| foreign.is_collated());
        let value = if is_collated && collation != Collation::Default { value.cast(Type::Text) } else { value };
        if value.ty.foreign().is_some() {
            return Ok(value);
        }
        let mark = |mark, value: Scalar| Scalar { ty: value.ty, node: Node::Call(mark, vec![value]) };
        let needs_order = self.has_linguistic_default() && collation != Collation::Default && !self.in_c.has(&value);
        let value = if needs_order { mark(Function::Cast, value) } else { value };
        let named = match collation {
            Collation::C => Unicode::CollateC,
            Collation::CUtf8 => Unicode::Collate,
            Collation::Default if self.in_c.ctypes.has_collate => Unicode::Derived(Derivation::ExplicitDefault),
            Collation::Default => return Ok(value),
        };
        self.in_c.ctypes.has_collate = true;
        Ok(mark(Function::Unicode(named), value))
    }

    /// Fails if PostgreSQL would put these values in order by the default collation of a followed table's database.
    pub(super) fn check_sortable<'s>(&mut self, values: impl IntoIterator<Item = &'s Scalar>) -> Result<()> {
        if !self.has_linguistic_default() {
            self.in_c.has_unchecked_order |= values.into_iter().any(|it| it.ty.is_collatable() || it.ty.has_jsonb());
            return Ok(());
        }
        self.learn_scopes();
        let values = Vec::from_iter(values);
        if values.iter().any(|value| value.ty.has_jsonb()) {
            // Its strings are always in the default collation.
            return Err(refusal("the order of jsonb"));
        }
        let is_text = values.iter().any(|value| value.ty.is_collatable() && value.ty.foreign().is_none());
        match is_text && !values.iter().any(|value| self.has_own_order(value)) {
            true if self.has_other_byte_order() => Err(SqlState::NOT_SUPPORTED.error(
                "the order of this text would follow the encoding of a followed table's database, which is not \
                 supported: create the table with the option collation = 'C' to use the order of UTF-8",
            )),
            true => Err(refusal("the order of this text")),
            false => Ok(()),
        }
    }
}

fn refusal(what: &str) -> seamline_core::Error {
    SqlState::NOT_SUPPORTED.error(format!(
        "{what} would follow the default collation of a followed table's database, which is not supported: write \
         (text) COLLATE \"C\", or create the table with the option collation = 'C'"
    ))
}
