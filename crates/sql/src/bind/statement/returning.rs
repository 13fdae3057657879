//! The `RETURNING` list of an `INSERT`, an `UPDATE` or a `DELETE`.

use seamline_core::access::Privileges;
use seamline_core::rights::Need;
use seamline_core::{RelationId, Result};
use sqlparser::ast::SelectItem;

use crate::bind::expr::array::array_of;
use crate::bind::{Binder, Clause};
use crate::error::refuse;
use crate::read::Field;
use crate::scalar::{Scalar, Var};
use crate::statement::Statement;
use crate::statement::returning::{Matching, Returning};
use crate::statement::write::{Mutation, Target};
use crate::value::Type;

impl Binder<'_> {
    /// The statement for `mutation`, with `items` over the table's `row`, which is in scope.
    pub(super) fn returning(
        &mut self,
        table: RelationId,
        mutation: Mutation,
        items: &[SelectItem],
        row: Vec<Var>,
        matching: Option<Matching>,
    ) -> Result<Statement> {
        let (mut outputs, mut series) = (Vec::new(), None);
        self.within(Clause::Row("RETURNING"), |binder| {
            items.iter().try_for_each(|item| binder.select_item(item, &mut outputs, &mut series))
        })?;
        refuse([(series.is_some() || !self.scope().subqueries.is_empty(), "a subquery or a set in RETURNING")])?;
        let (names, values): (Vec<_>, Vec<_>) = outputs.into_iter().map(|(name, value)| (name, value.settle())).unzip();
        if values.iter().flat_map(Scalar::columns).next().is_some() {
            self.need(Need::on(table, Privileges::SELECT));
        }
        let fields = names.into_iter().zip(&values).map(|(name, value)| Field { name, ty: value.ty }).collect();
        Ok(Statement::Returning(Box::new(Returning { mutation, row, matching, values, fields })))
    }

    /// What it takes to return the rows of an `UPDATE` or a `DELETE` with these `tests`.
    pub(super) fn matching(
        &mut self,
        target: &Target,
        row: &[Var],
        tests: Vec<Scalar>,
        new_row: Option<Vec<Scalar>>,
    ) -> Result<Matching> {
        refuse([
            // Equal rows could not be told apart.
            (target.key().is_empty(), "RETURNING from an UPDATE or a DELETE of a table without a primary key"),
            (new_row.iter().flatten().any(Scalar::is_volatile), "RETURNING from an UPDATE that sets a random value"),
        ])?;
        let texts = array_of(row.iter().map(|&var| Scalar::from(var).cast(Type::Text)).collect(), Type::Text)?;
        Ok(Matching { tests, fingerprint: self.substitute("md5(a::text)", vec![texts])?, new_row })
    }
}
