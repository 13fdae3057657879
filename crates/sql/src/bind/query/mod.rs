//! Whole queries: `WITH`, `VALUES`, set operations, `ORDER BY` and `LIMIT`.

pub mod as_of;
mod from;
pub mod group;
mod recursion;
mod sample;
pub mod select;
pub mod sets;
mod time_windows;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use seamline_core::plan::Ranking;
use seamline_core::{Result, SqlState};
use sqlparser::ast::{self, Expr, LimitClause, OrderByExpr, OrderByKind, SetExpr, SetOperator, SetQuantifier};

use super::expr::coerce::{Value, common_type};
use super::{Binder, Clause, Cte, MAX_COLUMNS, Name, Output, Table, bounded};
use crate::error::{DUPLICATE_ALIAS, INVALID_LIMIT, INVALID_OFFSET, TOO_MANY_COLUMNS, refuse, unsupported};
use crate::parse::{COUNT_IN_LIMIT, fold};
use crate::rel::{Aggregate, Fence, Rel, Sort, Window, keep};
use crate::scalar::{Comparison, Fold, Scalar, Var};
use crate::value::Type;

/// Fails unless rows of these columns can be tested for equality.
fn check_comparable(columns: &[Var]) -> Result<()> {
    columns.iter().try_for_each(|&column| Scalar::from(column).equality_key().map(drop))
}

/// The parts of a query. Clauses around a query in parentheses are that query's own, and don't apply to its result.
struct Clauses<'a> {
    with: Option<&'a ast::With>,
    body: &'a SetExpr,
    order: Option<&'a ast::OrderBy>,
    /// The count, which `FETCH FIRST ROW ONLY` leaves out.
    limit: Option<Option<&'a Expr>>,
    offset: Option<&'a Expr>,
    /// Whether the peers of the last row within the limit are kept too.
    with_ties: bool,
}

impl<'a> Clauses<'a> {
    fn of(mut query: &'a ast::Query) -> Result<Self> {
        fn add<T>(own: &mut Option<T>, given: Option<T>, clause: &str) -> Result<()> {
            match given.and_then(|given| own.replace(given)) {
                Some(_) => Err(SqlState::SYNTAX_ERROR.error(format!("multiple {clause} clauses not allowed"))),
                None => Ok(()),
            }
        }
        let (mut with, mut order, mut limit, mut offset, mut with_ties) = (None, None, None, None, false);
        loop {
            refuse([
                (!query.locks.is_empty() || query.for_clause.is_some(), "FOR UPDATE or FOR SHARE"),
                (query.fetch.as_ref().is_some_and(|fetch| fetch.percent), "FETCH ... PERCENT"),
            ])?;
            with_ties |= query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties);
            add(&mut with, query.with.as_ref(), "WITH")?;
            add(&mut order, query.order_by.as_ref(), "ORDER BY")?;
            let fetched = query.fetch.as_ref().map(|fetch| fetch.quantity.as_ref());
            add(&mut limit, fetched.filter(|count| count.is_none_or(|it| it.to_string() != COUNT_IN_LIMIT)), "LIMIT")?;
            match &query.limit_clause {
                None => {}
                Some(LimitClause::LimitOffset { limit: count, offset: skipped, limit_by }) if limit_by.is_empty() => {
                    add(&mut limit, count.as_ref().map(Some), "LIMIT")?;
                    add(&mut offset, skipped.as_ref().map(|skipped| &skipped.value), "OFFSET")?;
                }
                Some(_) => return Err(SqlState::SYNTAX_ERROR.error("LIMIT #,# syntax is not supported")),
            }
            match &*query.body {
                SetExpr::Query(inner) => query = inner,
                body => return Ok(Self { with, body, order, limit, offset, with_ties }),
            }
        }
    }
}

impl Binder<'_> {
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Table> {
        let outer = self.ctes.len();
        let Table { rel, columns } = self.deeper(|binder| binder.query_with_ctes(query))?;
        self.ctes.truncate(outer);
        self.note_collations(&rel);
        Ok(Table { rel: bounded(rel)?, columns })
    }

    fn query_with_ctes(&mut self, query: &ast::Query) -> Result<Table> {
        let (clauses, outer) = (Clauses::of(query)?, self.ctes.len());
        for (place, cte) in clauses.with.iter().flat_map(|with| &with.cte_tables).enumerate() {
            let name = fold(&cte.alias.name);
            if self.ctes[outer..].iter().any(|other| other.name == name) {
                return Err(DUPLICATE_ALIAS.error(format!("WITH query name \"{name}\" specified more than once")));
            }
            let mut table = match clauses.with.filter(|with| with.recursive) {
                Some(with) if recursion::names_itself(cte, &with.cte_tables[place + 1..])? => {
                    self.deeper(|binder| binder.recursion(cte))?
                }
                _ => self.query(&cte.query)?.renamed(cte.alias.columns.iter().map(|column| &column.name))?,
            };
            if cte.materialized == Some(ast::CteAsMaterialized::Materialized) {
                table = self.behind_fence(table);
            }
            let is_inlined = cte.materialized == Some(ast::CteAsMaterialized::NotMaterialized);
            self.ctes.push(Cte { name, table, is_read: false, is_inlined });
        }
        let order = match clauses.order.map(|order| &order.kind) {
            None => &[],
            Some(OrderByKind::Expressions(items)) => items.as_slice(),
            Some(OrderByKind::All(_)) => return Err(unsupported("ORDER BY ALL")),
        };
        let (mut table, mut order) = match clauses.body {
            SetExpr::Select(select) => self.select(select, order)?,
            body => {
                let table = self.body(body)?;
                let order = self.scoped(Clause::Row("ORDER BY"), |binder| binder.order_of(&table, order))?;
                (table, order)
            }
        };
        let (offset, mut limit) = self.scoped(Clause::Row("LIMIT"), |binder| binder.limits(&clauses))?;
        match limit {
            _ if !clauses.with_ties => {}
            _ if order.is_empty() => {
                return Err(SqlState::SYNTAX_ERROR.error("WITH TIES cannot be specified without ORDER BY clause"));
            }
            Some(count @ 1..) => {
                let window = Window::rank(Ranking::Rank, Vec::new(), order.clone());
                (table.rel, limit) =
                    (table.rel.ranked(self.ids.var(Type::BigInt), window, 0, Some(offset + count)), None);
            }
            None if matches!(clauses.limit, Some(Some(Expr::Value(count))) if count.value == ast::Value::Null) => {
                return Err(INVALID_LIMIT.error("row count cannot be null in FETCH FIRST ... WITH TIES clause"));
            }
            _ => {}
        }
        if order.is_empty() && offset == 0 && limit.is_none() {
            return Ok(if clauses.offset.is_some() { self.behind_fence(table) } else { table });
        } else if order.is_empty() {
            order = table.rel.expose_order(&mut self.ids);
        }
        let rank = self.ids.var(Type::BigInt);
        let (input, has_many_rows, fence) = (Box::new(table.rel), false, Fence::Plain);
        Ok(Table { rel: Rel::Sort { input, order, offset, limit, rank, has_many_rows, fence }, ..table })
    }

    /// Keeps an outer query's tests from failing on rows that this one leaves out, as `MATERIALIZED` and `OFFSET 0` do in PostgreSQL.
    fn behind_fence(&mut self, table: Table) -> Table {
        Table { rel: table.rel.fenced(&mut self.ids, Fence::Plain), ..table }
    }

    pub(super) fn sort(&mut self, item: &OrderByExpr) -> Result<Sort> {
        let value = self.scalar(&item.expr)?;
        self.sorted_by(value, item)
    }

    /// An item of an `ORDER BY` that may refer to the list.
    fn sort_by_output(
        &mut self,
        item: &OrderByExpr,
        list: &[(String, select::Item)],
        outputs: &select::Outputs,
    ) -> Result<Sort> {
        let value = self.output_or_expr(&item.expr, list, outputs, "ORDER BY")?;
        self.sorted_by(value, item)
    }

    /// An `ORDER BY` that sees only the result's columns.
    fn order_of(&mut self, table: &Table, items: &[OrderByExpr]) -> Result<Vec<Sort>> {
        let outputs: Vec<_> =
            table.columns.iter().map(|column| (column.name.clone(), Scalar::from(column.var).into())).collect();
        let name = |column: &Output| Name::new(None, column.name.clone(), column.var);
        self.scope().names = table.columns.iter().map(name).collect();
        self.note_collations(&table.rel);
        let order = items.iter().map(|item| self.sort_by_output(item, &[], &outputs)).collect();
        refuse([(!self.scope().subqueries.is_empty(), "a subquery in the ORDER BY of a set operation")])?;
        order
    }

    fn limits(&mut self, clauses: &Clauses) -> Result<(u64, Option<u64>)> {
        let one = Expr::value(ast::Value::Number("1".into(), false));
        let limit = clauses.limit.map(|count| count.unwrap_or(&one));
        let mut count = |expr: Option<&Expr>, clause, state: seamline_core::SqlState| {
            let value = self.exprs(expr)?.pop().unwrap_or(Value::Null);
            let count = self.count_of(value, Type::BigInt, clause)?.map(u64::try_from);
            count.transpose().map_err(|_| state.error(format!("{clause} must not be negative")))
        };
        let limit = count(limit, "LIMIT", INVALID_LIMIT)?;
        Ok((count(clauses.offset, "OFFSET", INVALID_OFFSET)?.unwrap_or(0), limit))
    }

    /// The value of an integer that must be known before any row is.
    pub(super) fn count_of(&mut self, value: Value, ty: Type, construct: &str) -> Result<Option<i64>> {
        let value =
            self.assign(value, ty, |given| format!("argument of {construct} must be type {ty}, not type {given}"))?;
        refuse([(!value.columns().is_empty(), &format!("a column or a subquery as the argument of {construct}"))])?;
        Ok(value.cast(Type::BigInt).constant()?.as_primitive::<Int64Type>().iter().next().flatten())
    }

    /// `rel`, with just these columns.
    pub(super) fn table(&mut self, rel: Rel, values: Vec<(String, Value)>) -> Result<Table> {
        if values.len() > MAX_COLUMNS {
            return Err(TOO_MANY_COLUMNS.error(format!("target lists can have at most {MAX_COLUMNS} entries")));
        }
        let (columns, definitions): (_, Vec<_>) = values
            .into_iter()
            .map(|(name, value)| {
                let (var, scalar) = self.ids.define(value.clone().settle());
                (Output { name, var, untyped: value.ty().is_none().then_some(value) }, (var, scalar))
            })
            .unzip();
        let rel = self.attach(rel, definitions.iter().map(|definition| &definition.1))?;
        Ok(Table { rel: rel.project(definitions), columns })
    }

    fn body(&mut self, body: &SetExpr) -> Result<Table> {
        // A chain of set operations leans left, and may be very long.
        let (mut first, mut steps) = (body, Vec::new());
        while let SetExpr::SetOperation { left, op, set_quantifier, right } = first {
            steps.push((op, set_quantifier, right));
            first = left;
        }
        let mut table = match first {
            SetExpr::Select(select) => self.select(select, &[])?.0,
            SetExpr::Query(query) => self.query(query)?,
            SetExpr::Values(values) => self.values(values, |binder, _, column| {
                binder.exprs(column).and_then(|column| binder.unify(column, "VALUES"))
            })?,
            _ => return Err(unsupported("a statement that changes rows, within or after WITH,")),
        };
        for (operator, quantifier, right) in steps.into_iter().rev() {
            let right = self.deeper(|binder| binder.body(right))?;
            refuse([(
                !matches!(quantifier, SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None),
                "BY NAME",
            )])?;
            table = self.set_operation(table, operator, *quantifier == SetQuantifier::All, right)?;
        }
        Ok(table)
    }

    /// `convert` is given each column's index and expressions.
    pub(super) fn values(
        &mut self,
        values: &ast::Values,
        convert: impl Fn(&mut Self, usize, Vec<&Expr>) -> Result<Vec<Scalar>>,
    ) -> Result<Table> {
        let width = values.rows[0].len();
        if width == 0 || values.rows.iter().any(|row| row.len() != width) {
            return Err(SqlState::SYNTAX_ERROR.error("VALUES lists must all be the same length"));
        }
        self.scoped(Clause::Row("VALUES"), |binder| {
            let (mut columns, mut rows) = (Vec::new(), vec![Vec::new(); values.rows.len()]);
            for index in 0..width {
                let column = convert(binder, index, values.rows.iter().map(|row| &row[index]).collect())?;
                columns.push(Output {
                    name: format!("column{}", index + 1),
                    var: binder.ids.var(column[0].ty),
                    untyped: None,
                });
                rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value));
            }
            let vars: Vec<_> = columns.iter().map(|column| column.var).collect();
            if rows.iter().flatten().all(|value| value.columns().is_empty()) {
                return Ok(Table { rel: Rel::Values(vars, rows), columns });
            }
            let rows = rows
                .into_iter()
                .map(|row| Ok(binder.attach(Rel::unit(), &row)?.project(vars.iter().copied().zip(row).collect())));
            let mut rows: Vec<_> = rows.collect::<Result<_>>()?;
            Ok(Table { rel: if rows.len() == 1 { rows.remove(0) } else { Rel::Union(vars, rows) }, columns })
        })
    }

    fn set_operation(&mut self, left: Table, operator: &SetOperator, all: bool, right: Table) -> Result<Table> {
        let name = operator.to_string();
        if left.columns.len() != right.columns.len() {
            return Err(SqlState::SYNTAX_ERROR.error(format!("each {name} query must have the same number of columns")));
        }
        refuse([(left.columns.is_empty(), "a set operation without columns")])?;
        let mut columns = Vec::new();
        for (left, right) in left.columns.iter().zip(&right.columns) {
            let var = self.ids.var(common_type(&[left.value(), right.value()], &name)?);
            columns.push(Output { name: left.name.clone(), var, untyped: None });
        }
        let vars: Vec<_> = columns.iter().map(|column| column.var).collect();
        if !all || *operator != SetOperator::Union {
            check_comparable(&vars)?;
        }
        let [left, right] = [left, right].map(|side| -> Result<Rel> {
            let values = side.columns.iter().zip(&vars).map(|(own, var)| self.convert(own.value(), var.ty));
            let values: Vec<_> = values.collect::<Result<_>>()?;
            let is_unchanged = keep(side.rel.columns()).iter().map(|column| &column.1).eq(&values);
            Ok(if is_unchanged {
                side.rel
            } else {
                side.rel.project(values.into_iter().map(|value| self.ids.define(value)).collect())
            })
        });
        let rel = match (operator, left?, right?) {
            (SetOperator::Union, left, right) => {
                let mut inputs = if let Rel::Union(_, inputs) = left { inputs } else { vec![left] };
                inputs.push(right);
                let union = Rel::Union(vars.clone(), inputs);
                if all { union } else { union.group(&mut self.ids, keep(vars), Vec::new()) }
            }
            (operator, left, right) => self.compare_sets(vars, [left, right], *operator == SetOperator::Intersect, all),
        };
        if !all || *operator != SetOperator::Union {
            self.check_distinct(&rel, &Vec::from_iter(columns.iter().map(|column| column.var)))?;
        }
        Ok(Table { rel: bounded(rel)?, columns })
    }

    /// Fails unless the duplicates among these `columns` of `rel` can be told.
    fn check_distinct(&mut self, rel: &Rel, columns: &[Var]) -> Result<()> {
        check_comparable(columns)?;
        self.note_collations(rel);
        columns.iter().try_for_each(|&column| self.check_key(&column.into()))
    }

    /// `INTERSECT` or `EXCEPT`: groups both sides' rows together, and counts those of each side. With `all`,
    /// equal rows are numbered first, which makes them distinct.
    fn compare_sets(&mut self, mut keys: Vec<Var>, sides: [Rel; 2], intersect: bool, all: bool) -> Rel {
        let tagged = sides.into_iter().zip(0..).map(|(mut rel, side)| {
            if all {
                let partition = rel.columns().into_iter().map(|var| Scalar::from(var).key()).collect();
                rel = rel.windows(vec![(
                    self.ids.var(Type::BigInt),
                    Window::rank(Ranking::RowNumber, partition, Vec::new()),
                )]);
            }
            rel.allow_duplicates();
            let tag = if side == 0 { Scalar::null(Type::Boolean) } else { Scalar::boolean(true) };
            rel.extend(vec![self.ids.define(tag)])
        });
        let inputs = tagged.collect();
        keys.extend(all.then(|| self.ids.var(Type::BigInt)));
        let (tag, [rows, right_rows]) = (self.ids.var(Type::Boolean), [(); 2].map(|()| self.ids.var(Type::BigInt)));
        let counts = vec![
            (rows, Aggregate::of(Fold::Count, Vec::new())),
            (right_rows, Aggregate::of(Fold::Count, vec![tag.into()])),
        ];
        let in_left = Scalar::from(rows).compare(Comparison::Greater, right_rows.into());
        let comparison = if intersect { Comparison::Greater } else { Comparison::Equal };
        let in_right = Scalar::from(right_rows).compare(comparison, Scalar::literal(Type::BigInt, 0));
        let union = Rel::Union([keys.clone(), vec![tag]].concat(), inputs);
        union.group(&mut self.ids, keep(keys), counts).filter(vec![in_left, in_right])
    }
}
