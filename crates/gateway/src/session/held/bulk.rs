//! A *bulk* statement: an `UPDATE` or a `DELETE` with more rows than its session can hold.
//!
//! The session only tries and counts the rows, and keeps the statement. It applies that to whatever the transaction later reads of the
//! table. At the commit the rows' owners [run it whole](seamline_core::write::Transaction::bulk), and must come to the same count;
//! or to the same rows, if a query has read them. If nothing at all has been read since, the statement may as well have run at
//! the commit, and is [recounted](crate::session::recount).
//!
//! > A table's bulk statements precede every statement that holds a committed row of it.

use std::sync::Arc;

use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Relation;
use seamline_core::expr::{Compiler, Expr};
use seamline_core::write::{Action, Digest, Dml, Operation};
use seamline_core::{Catalog, Error, RelationId, SqlState};
use seamline_sql::{Claim, SqlCompiler};

use crate::session::Place;

#[derive(Clone)]
pub struct Bulk {
    /// The statement, bound to the columns of the lowest layer.
    pub dml: Dml,
    /// How many of the table's [layers](super::spill) it applies to.
    pub layers: usize,
    /// The table, with the columns that the statement was planned for.
    pub relation: Arc<Relation>,
    /// What does the same to any part of the rows. A statement that is random or changes keys has none, so nothing can read its rows.
    pub operation: Option<Operation>,
    /// Its number among the transaction's statements that have changed something, from 1.
    pub number: usize,
    /// Where its answer begins, if the owners' count could correct that.
    pub answer: Option<Place>,
    /// That of an update's new rows.
    pub digest: Digest,
}

impl Bulk {
    /// A statement's bulk form, if the owners can come to its count.
    pub fn new(
        Dml { table: id, action, .. }: &Dml,
        relation: &Arc<Relation>,
        layers: &[RelationId],
        committed: &Catalog,
    ) -> Option<Self> {
        let is_repeatable = |row: &[Expr]| {
            !row.iter().any(is_volatile) && relation.key().iter().all(|&key| row[key] == Expr::Column(key))
        };
        let (selection, operation) = match action {
            Action::Delete(selection) => (selection, Some(Operation::Delete(selection.filter.clone()))),
            Action::Update(selection, row) => {
                (selection, is_repeatable(row).then(|| Operation::Update(selection.filter.clone(), row.clone())))
            }
            _ => return None,
        };
        let binding = Binding::from_iter(layers.first().and_then(|&it| Some(Premise::columns(it, committed.get(it)?))));
        let (dml, layers, relation) = (Dml::new(*id, binding, action.clone()), layers.len(), relation.clone());
        let (number, answer, digest) = Default::default();
        (!selection.filter.iter().any(is_volatile)).then_some(Self {
            dml,
            layers,
            relation,
            operation,
            number,
            answer,
            digest,
        })
    }

    /// The same, with the count that its client has been told.
    pub fn counting(self, rows: u64) -> Self {
        Self { dml: Dml { promised: Some(rows), ..self.dml }, ..self }
    }

    pub fn is_readable(&self) -> bool {
        self.operation.is_some()
    }

    pub fn is_update(&self) -> bool {
        matches!(self.dml.action, Action::Update(..))
    }
}

/// The error for a transaction that doesn't fit in its [`Claim`].
pub fn too_large() -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!(
        "the transaction is too large: its rows may take {} MiB with this worker's --memory; split it, \
         or send each statement by itself, with autocommit",
        Claim::max_bytes() >> 20
    ))
}

pub fn is_too_large(error: &Error) -> bool {
    error.message == too_large().message
}

/// Whether an expression may give another value when it is evaluated again, as `random()` does.
pub fn is_volatile(expr: &Expr) -> bool {
    matches!(expr, Expr::Call { code, .. } if SqlCompiler.compile(code).is_ok_and(|function| function.is_volatile()))
}
