//! Which characters of a text have a case and a class, as `upper`, `ILIKE` and regular expressions must know.
//!
//! Seamline's own text is in `C.utf8`, where all do. Only ASCII does under `COLLATE "C"`, in a `name`, and in the text of a
//! PostgreSQL table that is followed: a query of that must give what it gives upstream. An expression takes after its operands,
//! and a literal after the database, which is the followed one if the statement reads any.

use std::collections::BTreeMap;

use recursive::recursive;
use seamline_core::RelationId;

use super::{Binder, Table};
use crate::scalar::{Function, Id, Node, Scalar, Unicode, Var};
use crate::value::Type;
use crate::value::letters::Ctype;

/// Where a text has its [`Ctype`] from. Among the operands of a call, the greatest decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    Column(Ctype),
    Collate(Ctype),
}

/// The origins of the columns that are known to have one.
#[derive(Clone, Default)]
pub(super) struct Ctypes {
    columns: BTreeMap<Id, Origin>,
    /// Whether the statement reads a followed PostgreSQL table, as far as it is bound.
    pub follows_postgres: bool,
    /// Whether it has a `COLLATE` that matters, as far as it is bound.
    pub has_collate: bool,
    /// Whether a call has been bound that depends on the ctype.
    has_call: bool,
}

impl Ctypes {
    /// Whether any column may differ from the default. Until then, computed columns are not tracked.
    pub fn may_differ(&self) -> bool {
        self.follows_postgres || self.has_collate
    }

    /// Whether the statement must be bound again, by a binder that knows from the start that it follows PostgreSQL.
    pub fn needs_hindsight(&self) -> bool {
        self.follows_postgres && self.has_call
    }

    /// What such a binder starts with.
    pub fn with_hindsight(&self) -> Self {
        Self { follows_postgres: self.follows_postgres, ..Self::default() }
    }

    #[recursive]
    fn of(&self, value: &Scalar) -> Option<Origin> {
        let of_type = (value.ty == Type::Name).then_some(Origin::Column(Ctype::Ascii));
        match &value.node {
            _ if !value.ty.element().unwrap_or(value.ty).is_collatable() => None,
            Node::Literal(_) => of_type,
            Node::Column(id) => of_type.max(self.columns.get(id).copied()),
            Node::Call(Function::Unicode(Unicode::Collate), _) => Some(Origin::Collate(Ctype::Unicode)),
            // Only `COLLATE "C"` makes such a cast.
            Node::Call(Function::Cast, of) if of[0].ty == value.ty => Some(Origin::Collate(Ctype::Ascii)),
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
    /// Notes the columns of a scan of a table or a materialized view.
    pub(super) fn note_stored_ctypes(&mut self, id: RelationId, scan: &Table) {
        let catalog = self.context.catalog;
        let is_followed = |id| catalog.get(id).and_then(|it| it.source.as_ref()).is_some_and(|it| it.slot.is_some());
        let follows = !self.followed.is_empty() && catalog.with_all_upstream(id).into_iter().any(is_followed);
        let origin = Origin::Column(if follows { Ctype::Ascii } else { Ctype::Unicode });
        let ctypes = &mut self.in_c.ctypes;
        ctypes.follows_postgres |= follows;
        let texts = scan.columns.iter().map(|it| it.var).filter(|it| it.ty.element().unwrap_or(it.ty).is_collatable());
        ctypes.columns.extend(texts.map(|var| (var.id, origin)));
    }

    /// The origin of the ctype that a call with these operands goes by.
    pub(super) fn origin_of<'s>(&mut self, operands: impl IntoIterator<Item = &'s Scalar>) -> Option<Origin> {
        if self.in_c.ctypes.may_differ() {
            self.learn_scopes();
        }
        operands.into_iter().filter_map(|operand| self.in_c.ctypes.of(operand)).max()
    }

    /// The twin of `function` for `C.utf8`, if it has one and these operands are in that collation.
    pub(super) fn in_unicode<'s>(
        &mut self,
        function: Function,
        operands: impl IntoIterator<Item = &'s Scalar>,
    ) -> Option<Function> {
        let twin = Unicode::twin_of(function)?;
        self.in_c.ctypes.has_call = true;
        let is_unicode = match self.origin_of(operands) {
            Some(Origin::Collate(ctype) | Origin::Column(ctype)) => ctype == Ctype::Unicode,
            None => !self.in_c.ctypes.follows_postgres,
        };
        is_unicode.then_some(twin)
    }
}
