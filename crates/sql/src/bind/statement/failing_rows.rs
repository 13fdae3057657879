//! `SHOW FAILING ROWS FROM view`: each row on which the view's query fails, with its error.
//!
//! A view stores only how many rows fail with each message. So this is a read of what the view reads, with a branch for each
//! operator that can fail. A branch sees only the rows that have passed the operators beneath it.

use seamline_core::access::Privileges;
use seamline_core::rights::Need;
use seamline_core::{Result, SqlState};
use sqlparser::ast::{Expr, ObjectName};

use crate::bind::expr::Value;
use crate::bind::{Binder, Clause, bounded};
use crate::error::INVALID_LIMIT;
use crate::read::{Field, Query};
use crate::rel::{FailingRow, Fence, Rel, Source, keep};
use crate::scalar::{Function, Node, Scalar};
use crate::value::Type;

const FIELDS: [(&str, Type); 3] = [("sqlstate", Type::Text), ("error", Type::Text), ("row", Type::Jsonb)];

impl Binder<'_> {
    pub(in crate::bind) fn failing_rows(&mut self, name: &ObjectName, limit: Option<&Expr>) -> Result<Query> {
        let limit = self.scoped(Clause::Row("LIMIT"), |binder| {
            let count = binder.exprs(limit)?.pop().unwrap_or(Value::Null);
            let count = binder.count_of(count, Type::BigInt, "LIMIT")?.map(u64::try_from);
            count.transpose().map_err(|_| INVALID_LIMIT.error("LIMIT must not be negative"))
        })?;
        let (id, view) = self.existing(name).map(|(id, view)| (id, view.clone()))?;
        let Some(sql) = view.sql().filter(|sql| sql.is_materialized && view.index().is_none()) else {
            return Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a materialized view", view.name)));
        };
        self.rebound = Some(id);
        let query = self.read_of(sql)?;
        // The right to a plain view in between is not enough, as that may hide the very rows.
        let read = query.relations().into_iter().chain([id]);
        read.for_each(|id| self.need(Need::on(id, Privileges::SELECT)));

        let mut branches = Vec::new();
        for operator in query.rel.fallible_operators() {
            if let Some(rows) = operator.failing_rows(&mut self.ids) {
                branches.push(self.described(rows)?);
            }
        }
        // An error of a view beneath is raised by its scan, whether or not an operator above that can fail.
        for source in
            query.scanned().into_iter().filter(|it| matches!(it, Source::Relation(_, it) if it.view().is_some()))
        {
            let nulls = FIELDS.map(|(_, ty)| self.ids.define(Scalar::null(ty)));
            branches
                .push(Rel::Scan(source.clone(), Vec::new()).filter(vec![Scalar::boolean(false)]).project(nulls.into()));
        }
        let columns = Vec::from(FIELDS.map(|(_, ty)| self.ids.var(ty)));
        if branches.is_empty() {
            let nulls = columns.iter().map(|var| Scalar::null(var.ty)).collect();
            branches.push(Rel::Values(columns.clone(), vec![nulls]).filter(vec![Scalar::boolean(false)]));
        }
        let input = if branches.len() == 1 { branches.remove(0) } else { Rel::Union(columns, branches) };
        let (input, rank) = (Box::new(bounded(input)?), self.ids.var(Type::BigInt));
        let rel = match limit {
            None => *input,
            _ => Rel::Sort {
                input,
                order: Vec::new(),
                offset: 0,
                limit,
                rank,
                has_many_rows: false,
                fence: Fence::Plain,
            },
        };
        let fields = FIELDS.map(|(name, ty)| Field { name: name.into(), ty }).into();
        Ok(Query { rel, fields, effects: Vec::new(), tells_epoch: false })
    }

    /// The rows with the columns of the result.
    fn described(&mut self, FailingRow { rel, names, value }: FailingRow) -> Result<Rel> {
        let (shown, mut members) = (rel.columns(), Vec::<Value>::new());
        for (at, (name, var)) in names.iter().zip(&shown).enumerate() {
            // A table may be read twice, and computed values have no names of their own.
            let name = match names[..at].iter().filter(|earlier| *earlier == name).count() {
                0 => name.clone(),
                namesakes => format!("{name} {}", namesakes + 1),
            };
            let value = if var.ty.foreign().is_some() { Scalar::from(*var).cast(Type::Text) } else { (*var).into() };
            members.extend([Scalar::literal(Type::Text, name).into(), value.into()]);
        }
        let row = self.plain_function("jsonb_build_object", members)?.or_null();
        let error = self.ids.define(Scalar { ty: Type::Text, node: Node::Call(Function::ErrorOf, vec![value]) });
        let state = self.substitute("left(a, 5)", vec![error.0.into()])?;
        let message = self.substitute("substr(a, 6)", vec![error.0.into()])?;
        let described = [state, message, row].map(|value| self.ids.define(value));
        Ok(rel.project([keep(shown), vec![error]].concat()).project(described.into()))
    }
}
