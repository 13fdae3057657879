//! Which characters of a text have a case and a class, as `upper`, `ILIKE` and regular expressions must know.
//!
//! A query has one default, so that `upper(a) = upper(b)` holds for any equal texts. It is `C.utf8`, where all letters do. But a query
//! that reads only tables followed from PostgreSQL must give what it gives upstream, so its default is `C`, where only ASCII does.
//! A view keeps the default of its own query, whoever reads it.
//!
//! `COLLATE` overrides the default, and so does the type `name`, which is in `C`. An expression takes after its operands.

use std::collections::{BTreeMap, BTreeSet};

use recursive::recursive;
use seamline_core::Catalog;
use seamline_core::catalog::Relation;

use super::Binder;
use crate::scalar::{Function, Id, Node, Scalar, Unicode, Var};
use crate::value::Type;
use crate::value::letters::Ctype;

/// Where a text has its [`Ctype`] from. Among the operands of a call, the greatest decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// A column of a table or a materialized view.
    Default,
    Name,
    Collate(Ctype),
}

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

/// What the binder knows of ctypes so far.
#[derive(Clone, Default)]
pub(super) struct Ctypes {
    /// The computed columns that don't have the default.
    columns: BTreeMap<Id, Origin>,
    tables: Tables,
    /// The default of the view whose query is being bound.
    pub of_view: Option<Ctype>,
    /// The defaults that the statement's own calls have been bound with.
    assumed: BTreeSet<Ctype>,
    /// Whether it has a `COLLATE`. Until then, computed columns are not tracked.
    pub has_collate: bool,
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

    #[recursive]
    fn of(&self, value: &Scalar) -> Option<Origin> {
        let of_type = (value.ty == Type::Name).then_some(Origin::Name);
        match &value.node {
            _ if !value.ty.element().unwrap_or(value.ty).is_collatable() => None,
            Node::Literal(_) => of_type,
            Node::Column(id) => self.columns.get(id).copied().or(of_type).or(Some(Origin::Default)),
            Node::Call(Function::Unicode(Unicode::Collate), _) => Some(Origin::Collate(Ctype::Unicode)),
            Node::Call(Function::Unicode(Unicode::CollateC), _) => Some(Origin::Collate(Ctype::Ascii)),
            Node::Call(_, operands) => operands.iter().filter_map(|operand| self.of(operand)).max().or(of_type),
        }
    }

    /// Notes that a column is computed from `operand`, perhaps among others.
    pub fn derive(&mut self, var: Var, operand: &Scalar) {
        if let Some(origin) = self.of(operand).max(self.columns.get(&var.id).copied()) {
            self.columns.insert(var.id, origin);
        }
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

    /// The twin of `function` for `C.utf8`, if it has one and these operands are in that collation.
    pub(super) fn in_unicode<'s>(
        &mut self,
        function: Function,
        operands: impl IntoIterator<Item = &'s Scalar>,
    ) -> Option<Function> {
        let twin = Unicode::twin_of(function)?;
        if self.in_c.ctypes.has_collate {
            self.learn_scopes();
        }
        let ctype = match operands.into_iter().filter_map(|operand| self.in_c.ctypes.of(operand)).max() {
            Some(Origin::Collate(ctype)) => ctype,
            Some(Origin::Name) => Ctype::Ascii,
            Some(Origin::Default) | None => self.default_ctype(),
        };
        (ctype == Ctype::Unicode).then_some(twin)
    }
}
