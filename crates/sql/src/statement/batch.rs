//! Many executions of a statement that writes one row, planned once and computed a column at a time.

use arrow::array::{Array, ArrayRef, new_null_array};
use arrow::compute::{cast, interleave};
use seamline_core::binding::Binding;
use seamline_core::expr::Expr;
use seamline_core::ipc::batch_of;
use seamline_core::write::{Action, ConflictUpdate, Dml, Operation, Put};
use seamline_core::{Catalog, RelationId, Result};

use super::write::{Change, Mutation, OnConflict, Target};
use crate::rel::Rel;
use crate::scalar::{Function, Id, Node, Scalar, Var};
use crate::value::Type;

/// Some executions of one prepared statement: an `INSERT` of one row, or an `UPDATE` or a `DELETE` by the primary key.
pub struct RowWrites {
    table: RelationId,
    binding: Binding,
    /// That of an `INSERT`.
    target: Option<Target>,
    /// A row for each execution: the values that it inserts, or else all the table's columns, with NULL outside its key.
    rows: Vec<ArrayRef>,
    /// What each does with its row. A plain `INSERT` is a put.
    pub operation: Operation,
    /// The [parameters](seamline_core::write::Step::rows) of that operation.
    pub parameters: Vec<ArrayRef>,
}

impl RowWrites {
    /// `count` executions of a generic plan, if it is of that kind. Each of `parameters` has a value for each.
    pub(crate) fn of(
        mutation: Mutation,
        catalog: &Catalog,
        parameters: Vec<ArrayRef>,
        count: usize,
    ) -> Result<Option<Self>> {
        match mutation.0 {
            Change::Dml(dml) => Self::of_dml(dml, catalog, parameters, count),
            Change::Joined(_) => Ok(None),
            Change::Insert(target, query, on_conflict) => {
                let Rel::Values(_, rows) = query.rel else { return Ok(None) };
                let Ok([row]) = <[_; 1]>::try_from(rows) else { return Ok(None) };
                let rows =
                    row.into_iter().map(|value| value.with_parameters_as_columns(0).evaluate(&parameters, count));
                let (rows, both) = (rows.collect::<Result<_>>()?, 2 * target.relation.columns.len());
                let (binding, operation) = match on_conflict {
                    OnConflict::Replace => (target.binding.clone(), Operation::Put),
                    OnConflict::Skip => (target.dml_binding(), Operation::Insert(None)),
                    OnConflict::Update(ConflictUpdate { filter, row }) => {
                        let (Some(mut filter), Some(row)) = (opened(&filter, both), opened(&row, both)) else {
                            return Ok(None);
                        };
                        (target.dml_binding(), Operation::Insert(Some(ConflictUpdate { filter: filter.pop(), row })))
                    }
                };
                let parameters = used(parameters, &operation, both);
                Ok(Some(Self { table: target.table, binding, target: Some(target), rows, operation, parameters }))
            }
        }
    }

    fn of_dml(dml: Dml, catalog: &Catalog, parameters: Vec<ArrayRef>, count: usize) -> Result<Option<Self>> {
        let (Action::Delete(selection) | Action::Update(selection, _)) = &dml.action else { return Ok(None) };
        let relation = catalog.get(dml.table).expect("it was bound there");
        let Some(filter) = selection.filter.as_ref().and_then(Scalar::of_call).filter(|_| !relation.key().is_empty())
        else {
            return Ok(None);
        };
        let bare = |test: Scalar| match test.node {
            Node::Call(Function::IsTrue, mut operand) => operand.remove(0),
            _ => test,
        };
        let (mut tests, width) = (Vec::from_iter(filter.conjuncts().into_iter().map(bare)), relation.columns.len());
        let mut rows = Vec::from_iter(relation.columns.iter().map(|column| new_null_array(&column.data_type, count)));
        for &column in relation.key() {
            let value_in =
                |test: &Scalar| Some(test.as_equality().filter(|(var, _)| var.id == column as Id)?.1.clone());
            let found = tests.iter().enumerate().find_map(|(place, test)| Some((place, value_in(test)?)));
            let Some((place, value)) = found.filter(|(_, value)| !value.is_volatile()) else { return Ok(None) };
            tests.remove(place);
            rows[column] =
                cast(&value.with_parameters_as_columns(0).evaluate(&parameters, count)?, rows[column].data_type())?;
            if rows[column].null_count() > 0 {
                return Ok(None);
            }
        }
        let rest = Scalar::all(tests).map(|test| encoded(&test));
        let Some(filter) = opened(&rest, width).map(|mut filter| filter.pop()) else { return Ok(None) };
        let operation = match &dml.action {
            Action::Update(_, row) if let Some(row) = opened(row, width) => Operation::Update(filter, row),
            Action::Update(..) => return Ok(None),
            _ => Operation::Delete(filter),
        };
        let parameters = used(parameters, &operation, width);
        Ok(Some(Self { table: dml.table, binding: dml.binding, target: None, rows, operation, parameters }))
    }

    /// The rows of several of these for one text, in the table's columns. The `order` has the index of a part and of its row for each.
    pub fn rows(parts: &[Self], order: &[(usize, usize)]) -> Result<Put> {
        let column =
            |column: usize| interleave(&Vec::from_iter(parts.iter().map(|it| &*it.rows[column] as &dyn Array)), order);
        let (first, columns) = (&parts[0], (0..parts[0].rows.len()).map(column).collect::<Result<_, _>>()?);
        let put = match &first.target {
            Some(target) => target.put(columns, Vec::new()).map_err(|(_, error)| error)?,
            None => Put::new(first.table, batch_of(columns, order.len())),
        };
        Ok(Put { binding: first.binding.clone(), ..put })
    }
}

/// A scalar whose columns' ids are their places.
fn encoded(value: &Scalar) -> Expr {
    let ids = 0..value.columns().last().map_or(0, |last| last + 1);
    value.encode(&Vec::from_iter(ids.map(|id| Var { id, ty: Type::Boolean })))
}

/// Expressions over rows of this `width`, with their parameters as further columns; unless one is volatile.
fn opened<'a>(exprs: impl IntoIterator<Item = &'a Expr>, width: usize) -> Option<Vec<Expr>> {
    let open = |expr: &Expr| match Scalar::of_call(expr) {
        Some(value) => (!value.is_volatile()).then(|| encoded(&value.with_parameters_as_columns(width))),
        None => Some(expr.clone()),
    };
    exprs.into_iter().map(open).collect()
}

/// The `parameters` through the last that an operation reads, where they follow `width` other columns.
fn used(mut parameters: Vec<ArrayRef>, operation: &Operation, width: usize) -> Vec<ArrayRef> {
    let (filter, row) = operation.expressions();
    let last = filter.into_iter().chain(row).flat_map(Expr::columns).max();
    parameters.truncate(last.map_or(0, |last| (last + 1).saturating_sub(width)));
    parameters
}
