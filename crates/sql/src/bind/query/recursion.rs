//! A query of `WITH RECURSIVE` that reads itself.

use std::ops::ControlFlow;

use seamline_core::{Result, SqlState};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier, Visit, visit_relations};

use super::{Clauses, check_comparable};
use crate::bind::expr::coerce::common_type;
use crate::bind::{Binder, Cte, Output, Table, bounded};
use crate::error::{TYPE_MISMATCH, refuse};
use crate::parse::fold;
use crate::rel::{Recursion, Rel, Source};
use crate::scalar::Scalar;
use crate::value::Type;

const INVALID_RECURSION: SqlState = SqlState::new("42P19");

/// How often some syntax names a `WITH` query as a relation.
fn mentions(syntax: &impl Visit, cte: &ast::Cte) -> usize {
    let (name, mut count) = (fold(&cte.alias.name), 0);
    let _ = visit_relations(syntax, |relation| {
        count += usize::from(matches!(&relation.0[..], [only] if only.as_ident().is_some_and(|it| fold(it) == name)));
        ControlFlow::<()>::Continue(())
    });
    count
}

/// Whether a query of `WITH RECURSIVE` reads itself. It may not read the `later` ones.
pub(super) fn names_itself(cte: &ast::Cte, later: &[ast::Cte]) -> Result<bool> {
    let reads_later = later.iter().any(|other| mentions(&cte.query, other) > 0);
    refuse([(reads_later, "a query of WITH RECURSIVE that reads a later one")])?;
    Ok(mentions(&cte.query, cte) > 0)
}

/// Whether a `SELECT` calls aggregates itself.
fn aggregates(body: &SetExpr, mut rel: &Rel) -> bool {
    while let Rel::Project(input, _) | Rel::Filter(input, _) = rel {
        rel = input;
    }
    let is_derived = |from: &ast::TableWithJoins| matches!(from.relation, ast::TableFactor::Derived { .. });
    body.as_select().is_some_and(|select| select.distinct.is_none() && !select.from.iter().any(is_derived))
        && matches!(rel, Rel::Aggregate { aggregates, .. } if !aggregates.is_empty())
}

impl Binder<'_> {
    pub(super) fn recursion(&mut self, cte: &ast::Cte) -> Result<Table> {
        let (name, clauses) = (fold(&cte.alias.name), Clauses::of(&cte.query)?);
        let invalid = |problem: &str| Err(INVALID_RECURSION.error(format!("recursive query \"{name}\" {problem}")));
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = clauses.body else {
            return invalid("does not have the form non-recursive-term UNION [ALL] recursive-term");
        };
        refuse([
            (
                clauses.order.is_some() || clauses.limit.is_some() || clauses.offset.is_some(),
                "ORDER BY or LIMIT in a recursive query",
            ),
            (clauses.with.is_some(), "WITH at the start of a recursive query"),
        ])?;
        if mentions(left, cte) > 0 || mentions(right, cte) > 1 {
            return invalid("must read itself only once, in its recursive term");
        }

        // Bounds that were only inferred of the first rows don't hold of later ones.
        let base = self.body(left)?.renamed(cte.alias.columns.iter().map(|column| &column.name))?;
        let open = |ty: Type| if let Type::Decimal { declared: false, .. } = ty { Type::Numeric } else { ty };
        let types = Vec::from_iter(base.columns.iter().map(|column| open(column.var.ty)));
        let [work, columns] = [(); 2].map(|()| {
            let column =
                |(own, &ty): (&Output, _)| Output { name: own.name.clone(), var: self.ids.var(ty), untyped: None };
            Vec::from_iter(base.columns.iter().zip(&types).map(column))
        });
        refuse([(work.is_empty(), "a set operation without columns")])?;
        self.note_collations(&base.rel);
        work.iter().zip(base.vars()).for_each(|(own, first)| self.in_c.ctypes.derive(own.var, &first.into()));
        let id = work[0].var.id;
        let rel = Rel::Scan(Source::WorkTable(id, Vec::new()), work.iter().map(|column| column.var).zip(0..).collect());
        // The step runs many times, so any `WITH` query that it reads is read again.
        let were_read = Vec::from_iter(self.ctes.iter_mut().map(|outer| std::mem::replace(&mut outer.is_read, true)));
        self.ctes.push(Cte {
            name: name.clone(),
            table: Table { rel, columns: work },
            is_read: false,
            is_inlined: false,
        });
        let step = self.body(right)?;
        self.ctes.pop();
        self.ctes.iter_mut().zip(were_read).for_each(|(outer, was_read)| outer.is_read = was_read);

        if step.columns.len() != columns.len() {
            return Err(SqlState::SYNTAX_ERROR.error("each UNION query must have the same number of columns"));
        } else if aggregates(right, &step.rel) {
            return invalid("must have no aggregate functions in its recursive term");
        }
        refuse([(
            !step.rel.has(&|it| matches!(it, Rel::Scan(Source::WorkTable(own, _), _) if *own == id)),
            "hiding the name of a recursive query within it",
        )])?;
        for (own, later) in columns.iter().zip(&step.columns) {
            let (Output { name: column, var, .. }, overall) =
                (own, common_type(&[own.value(), later.value()], "UNION")?);
            if open(overall) != var.ty {
                return Err(TYPE_MISMATCH.error(format!(
                    "recursive query \"{name}\" column \"{column}\" has type {} in non-recursive term but type {overall} overall",
                    var.ty
                )));
            }
        }
        let (vars, is_distinct) =
            (Vec::from_iter(columns.iter().map(|it| it.var)), *set_quantifier != SetQuantifier::All);
        if is_distinct {
            check_comparable(&vars)?;
        }
        let (base, step) = (self.with_types(base, &types)?, self.with_types(step, &types)?);
        self.note_collations(&base);
        self.note_collations(&step);
        for ((own, first), later) in columns.iter().zip(base.columns()).zip(step.columns()) {
            self.check_recursive_collation(&name, &own.name, [first, later])?;
        }
        let recursion = Recursion { id, width: vars.len(), columns: vars, base, step, is_distinct };
        Ok(Table { rel: bounded(Rel::Recursion(recursion.into()))?, columns })
    }

    /// Just the columns of a table, converted to these types.
    fn with_types(&mut self, table: Table, types: &[Type]) -> Result<Rel> {
        let values = table.columns.iter().zip(types).map(|(column, &ty)| self.convert(column.value(), ty));
        let values: Vec<Scalar> = values.collect::<Result<_>>()?;
        Ok(table.rel.project(values.into_iter().map(|value| self.ids.define(value)).collect()))
    }
}
