//! Which characters of a text have a case and a class, as `upper`, `ILIKE` and regular expressions must know.
//!
//! A query has one default, so that `upper(a) = upper(b)` holds for any equal texts. It is `C.utf8`, where all letters do. But a query
//! that reads only tables followed from PostgreSQL must give what it gives upstream, so its default is `C`, where only ASCII does.
//! A view keeps the default of its own query, whoever reads it.
//!
//! `bind/derivation.rs` has the rules by which an expression takes after its operands.

use std::collections::{BTreeMap, BTreeSet};

use recursive::recursive;
use seamline_core::catalog::{Collation, Column, Relation};
use seamline_core::{Catalog, Result};

use super::{Binder, Output, Table};
use crate::error::INDETERMINATE_COLLATION;
use crate::scalar::{Derivation, Function, Id, Node, Scalar, Unicode, Var};
use crate::value::Type;
use crate::value::letters::Ctype;

/// The kinds of table that a query reads, through any views.
#[derive(Clone, Copy, Default)]
pub(super) struct Tables {
    has_followed: bool,
    has_own: bool,
}

impl Tables {
    pub fn beneath(catalog: &Catalog, relation: &Relation) -> Self {
        let (mut tables, mut pending, mut seen) = (Self::default(), vec![relation], BTreeSet::new());
        while let Some(relation) = pending.pop() {
            let Some(sql) = relation.sql() else {
                *(if relation.follows_database() { &mut tables.has_followed } else { &mut tables.has_own }) = true;
                continue;
            };
            let unseen = sql.references.iter().filter(|it| !it.is_literal && seen.insert(it.relation));
            pending.extend(unseen.filter_map(|it| catalog.get(it.relation)).map(|it| &**it));
        }
        tables
    }

    pub fn default_ctype(self) -> Ctype {
        if self.has_followed && !self.has_own { Ctype::Ascii } else { Ctype::Unicode }
    }
}

/// A text within an expression.
#[derive(Clone)]
pub(super) struct Operand {
    /// Of its syntax, which it is known by.
    pub address: usize,
    /// None for a literal or a parameter without a type.
    pub derivation: Option<Derivation>,
}

/// What the binder knows of ctypes so far.
#[derive(Clone, Default)]
pub(super) struct Ctypes {
    /// The columns that don't have the default.
    columns: BTreeMap<Id, Derivation>,
    /// Those of them that have become columns of an item of `FROM`.
    implicit: BTreeSet<Id>,
    tables: Tables,
    /// The default of the view whose query is being bound.
    pub of_view: Option<Ctype>,
    /// The defaults that the statement's own calls have been bound with.
    assumed: BTreeSet<Ctype>,
    /// Whether it has a `COLLATE`, or reads a column with a collation. Until then, computed columns are not tracked.
    pub has_collate: bool,
    /// The texts that have been bound within the expression that is being bound.
    pub operands: Vec<Operand>,
}

impl Ctypes {
    pub fn note_read(&mut self, Tables { has_followed, has_own }: Tables) {
        self.tables.has_followed |= has_followed;
        self.tables.has_own |= has_own;
    }

    /// Whether a table that was met after a call has changed the default, so that the statement must be bound again.
    pub fn needs_hindsight(&self) -> bool {
        self.assumed.iter().any(|&ctype| ctype != self.tables.default_ctype())
    }

    /// What the binder then starts with.
    pub fn with_hindsight(&self) -> Self {
        Self { tables: self.tables, ..Self::default() }
    }

    /// The values that are `in_default` have the default, whatever they are made of.
    #[recursive]
    pub fn of(&self, value: &Scalar, in_default: &[Scalar]) -> Option<Derivation> {
        let of_type = Derivation::of_type(value.ty);
        Some(match &value.node {
            _ if !value.ty.element().unwrap_or(value.ty).is_collatable() => return None,
            _ if in_default.contains(value) => Derivation::Default,
            Node::Literal(_) => of_type,
            Node::Column(id) => match self.columns.get(id) {
                Some(own) if self.implicit.contains(id) => own.of_column(),
                own => own.copied().unwrap_or(of_type),
            },
            Node::Call(Function::Unicode(Unicode::Collate), _) => Derivation::ExplicitUnicode,
            Node::Call(Function::Unicode(Unicode::CollateC), _) => Derivation::ExplicitC,
            Node::Call(Function::Unicode(Unicode::Derived(own)), _) => *own,
            Node::Call(_, operands) => {
                operands.iter().filter_map(|it| self.of(it, in_default)).reduce(Derivation::merge).unwrap_or(of_type)
            }
        })
    }

    /// Notes the collation of a column, unless it is known.
    pub fn remember(&mut self, var: Var, derivation: Derivation) {
        self.columns.entry(var.id).or_insert(derivation);
    }

    /// Notes that a column is computed from `operand`, perhaps among others.
    pub fn derive(&mut self, var: Var, operand: &Scalar) {
        if let Some(own) = self.of(operand, &[]) {
            self.columns.entry(var.id).and_modify(|known| *known = known.merge(own)).or_insert(own);
        }
    }

    /// Notes that a query's outputs are now the columns of an item of `FROM`, where a `COLLATE` in them no longer comes first.
    pub fn make_implicit(&mut self, outputs: impl IntoIterator<Item = Var>) {
        self.implicit.extend(outputs.into_iter().map(|var| var.id).filter(|id| self.columns.contains_key(id)));
    }

    /// Notes the collations of a relation's stored `columns`, which these `vars` stand for.
    pub fn note_stored(&mut self, vars: &[Var], columns: &[Column]) {
        for (var, collation) in vars.iter().zip(columns).filter_map(|(var, it)| Some((var, it.collation?))) {
            let is_c = collation == Collation::C;
            self.columns.insert(var.id, if is_c { Derivation::ImplicitC } else { Derivation::ImplicitUnicode });
            self.has_collate = true;
        }
    }

    /// Notes that those of these columns that have text are in `C`, as the names and other texts of PostgreSQL's catalog are.
    pub fn note_in_c<'o>(&mut self, columns: impl IntoIterator<Item = &'o Output>) {
        let texts = columns.into_iter().filter(|it| it.var.ty.element().unwrap_or(it.var.ty).is_collatable());
        self.columns.extend(texts.map(|it| (it.var.id, Derivation::ImplicitC)));
        self.has_collate = true;
    }
}

impl Binder<'_> {
    /// The ctype of the query that is being bound, for text without a `COLLATE`.
    pub(super) fn default_ctype(&mut self) -> Ctype {
        let ctypes = &mut self.in_c.ctypes;
        let default = ctypes.of_view.unwrap_or(ctypes.tables.default_ctype());
        ctypes.assumed.extend(ctypes.of_view.is_none().then_some(default));
        default
    }

    /// The columns that would store the outputs of a query.
    pub(super) fn columns_of(&mut self, query: &Table) -> Result<Vec<Column>> {
        self.note_collations(&query.rel);
        let column = |Output { name, var, .. }: &Output| {
            let collation = match self.in_c.ctypes.of(&(*var).into(), &[]).map(Derivation::of_column) {
                Some(Derivation::ImplicitC) if var.ty != Type::Name => Some(Collation::C),
                Some(Derivation::ImplicitUnicode) => Some(Collation::CUtf8),
                Some(Derivation::Unset) => {
                    return Err(INDETERMINATE_COLLATION
                        .error(format!("no collation was derived for column \"{name}\": give it a COLLATE clause")));
                }
                _ => None,
            };
            Ok(Column { collation, ..var.ty.column_named(name.clone()) })
        };
        query.columns.iter().map(column).collect()
    }

    /// The twin of `function` for `C.utf8`, if it has one and these operands are in that collation.
    pub(super) fn in_unicode<'s>(
        &mut self,
        function: Function,
        operands: impl IntoIterator<Item = &'s Scalar>,
    ) -> Option<Function> {
        let twin = Unicode::twin_of(function)?;
        let ctype = match self.derivation(operands) {
            Some(Derivation::ImplicitUnicode | Derivation::ExplicitUnicode) => Ctype::Unicode,
            // Only SQL that an earlier release has stored gets here with a conflict, and that release took `C`.
            Some(Derivation::ImplicitC | Derivation::ExplicitC | Derivation::Conflict | Derivation::Unset) => {
                Ctype::Ascii
            }
            Some(Derivation::Default | Derivation::ExplicitDefault) | None => self.default_ctype(),
        };
        (ctype == Ctype::Unicode).then_some(twin)
    }
}
