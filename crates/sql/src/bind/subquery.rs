//! Subqueries in expressions. Each becomes a relation with at most one match for a row, and a left join to it.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::ast::{Expr, Query};
use seamline_core::Result;

use super::expr::unnest;
use super::query::Table;
use super::{Binder, bounded};
use crate::error::{SYNTAX_ERROR, refuse, unmaintainable};
use crate::rel::{Aggregate, Fold, JoinKind, Rel};
use crate::scalar::{Comparison, Function, Id, Scalar};
use crate::value::Type;

pub struct Subquery {
    pub rel: Rel,
    /// What a match needs, beside whatever `rel` reads of the row.
    pub tests: Vec<Scalar>,
}

impl Subquery {
    pub fn reads(&self) -> BTreeSet<Id> {
        self.tests.iter().flat_map(Scalar::columns).chain(self.rel.free()).collect()
    }
}

impl Binder<'_> {
    fn subquery(&mut self, query: &Query, construct: &str) -> Result<Table> {
        if self.in_view {
            Err(unmaintainable(format!("a subquery in an expression ({construct})")))
        } else {
            self.query(query)
        }
    }

    /// Aggregates over all rows of `rel`.
    fn summarize<const N: usize>(&mut self, rel: Rel, aggregates: [Aggregate; N]) -> [Scalar; N] {
        let aggregates = aggregates.map(|aggregate| (self.ids.var(aggregate.ty()), aggregate));
        let columns = aggregates.each_ref().map(|(var, _)| Scalar::from(*var));
        self.scope().subqueries.push(Subquery { rel: rel.aggregate(Vec::new(), aggregates.into()), tests: Vec::new() });
        columns
    }

    /// Whether `rel` has a row for which the second of each pair equals the first.
    fn has_match(&mut self, rel: Rel, pairs: Vec<(Scalar, Scalar)>) -> Scalar {
        let (outer, mut keys): (Vec<_>, Vec<_>) =
            pairs.into_iter().map(|(outer, own)| (outer, self.ids.define(own))).unzip();
        let tests =
            outer.into_iter().zip(&keys).map(|(outer, key)| outer.compare(Comparison::Equal, key.0.into())).collect();
        keys.push(self.ids.define(Scalar::boolean(true)));
        let mark = Scalar::from(keys[keys.len() - 1].0);
        self.scope().subqueries.push(Subquery { rel: rel.aggregate(keys, Vec::new()), tests });
        mark.is_null().not()
    }

    pub(super) fn exists(&mut self, query: &Query) -> Result<Scalar> {
        let table = self.subquery(query, "EXISTS")?;
        Ok(self.has_match(table.rel, Vec::new()))
    }

    pub(super) fn scalar_subquery(&mut self, query: &Query) -> Result<Scalar> {
        let table = self.subquery(query, "a scalar subquery")?;
        let [var] = table.vars()[..] else { return Err(SYNTAX_ERROR.error("subquery must return only one column")) };
        let mut count = Scalar::null(Type::BigInt);
        let value = Aggregate::extreme(Fold::Min, var.into(), |only| {
            let [value, rows] = self.summarize(table.rel, [only, Aggregate::of(Fold::Count, Vec::new())]);
            count = rows;
            value
        });
        Ok(Scalar::test(Function::AtMostOne, vec![count]).choose(value, Scalar::null(var.ty)))
    }

    /// True if the comparison is true for some row; if not, NULL if it is NULL for some row; if not, false.
    pub(super) fn any(&mut self, left: &Expr, comparison: Comparison, query: &Query) -> Result<Scalar> {
        let left = if let Expr::Tuple(row) = unnest(left) { self.exprs(row)? } else { vec![self.expr(left)?] };
        let table = self.subquery(query, "IN, ANY or ALL")?;
        if left.len() != table.columns.len() {
            return Err(SYNTAX_ERROR.error(format!(
                "subquery has too {} columns",
                if left.len() < table.columns.len() { "many" } else { "few" }
            )));
        }
        refuse([
            (left.len() > 1 && comparison != Comparison::Equal, "a row with ANY or ALL"),
            (table.rel.is_volatile(), "random() in a subquery of IN, ANY or ALL"),
        ])?;
        let pairs = left
            .into_iter()
            .zip(table.vars())
            .map(|(left, own)| self.comparable(comparison, left, Scalar::from(own).into()));
        let pairs: Vec<_> = pairs.collect::<Result<_>>()?;
        let tests: Vec<_> = pairs.iter().map(|(outer, own)| outer.clone().compare(comparison, own.clone())).collect();
        let found = match comparison {
            Comparison::Equal => self.has_match(table.rel.clone(), pairs.clone()),
            _ => self.has_match(table.rel.clone().filter(tests.clone()), Vec::new()),
        };
        let unknown = if let [(outer, own)] = pairs.as_slice() {
            let counts = [Aggregate::of(Fold::Count, Vec::new()), Aggregate::of(Fold::Count, vec![own.clone()])];
            let [rows, values] = self.summarize(table.rel, counts);
            let comparable = outer.is_null().choose(Scalar::literal(Type::BigInt, 0), values);
            rows.compare(Comparison::Greater, comparable)
        } else {
            self.has_match(table.rel.filter(vec![Scalar::test(Function::And, tests).is_null()]), Vec::new())
        };
        Ok(Scalar::test(Function::Or, vec![found, unknown.choose(Scalar::null(Type::Boolean), Scalar::boolean(false))]))
    }

    /// `rel`, joined to the subqueries that these expressions read.
    pub(super) fn attach<'s>(&mut self, rel: Rel, scalars: impl IntoIterator<Item = &'s Scalar>) -> Result<Rel> {
        if self.scope().subqueries.is_empty() {
            return Ok(rel);
        }
        let mut read: BTreeSet<Id> = scalars.into_iter().flat_map(Scalar::columns).collect();
        let (present, mut needed) = (rel.ids(), Vec::new());
        // One may read those that were met before it.
        for subquery in self.scope().subqueries.iter().rev() {
            let own = subquery.rel.ids();
            if !own.is_disjoint(&read) && own.is_disjoint(&present) {
                read.extend(subquery.reads());
                needed.push((subquery.rel.clone(), subquery.tests.clone()));
            }
        }
        let mut joined = rel.clone();
        for (subquery, tests) in needed.into_iter().rev() {
            let reads_others = !subquery.free().is_disjoint(&(&joined.ids() - &present));
            let (subquery, same) = subquery.decorrelate(if reads_others { &joined } else { &rel }, &mut self.ids)?;
            joined = bounded(joined.join(JoinKind::Left, subquery, [tests, same].concat()))?;
        }
        Ok(joined)
    }

    /// The rows of `rel` that pass. The tests without subqueries go first, so that those have less to do.
    pub(super) fn filter(&mut self, rel: Rel, test: Scalar) -> Result<Rel> {
        let of_subqueries: BTreeSet<Id> =
            self.scope().subqueries.iter().flat_map(|subquery| subquery.rel.ids()).collect();
        let (plain, others): (Vec<_>, Vec<_>) =
            test.conjuncts().into_iter().partition(|test| test.columns().is_disjoint(&of_subqueries));
        Ok(self.attach(rel.filter(plain), &others)?.filter(others))
    }
}
