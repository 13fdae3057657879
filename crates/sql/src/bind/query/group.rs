//! `GROUP BY`, with `ROLLUP`, `CUBE` and `GROUPING SETS`.
//!
//! Several sets are a union of groupings. Where the aggregates allow, the rows are grouped once, by all keys, and each
//! set only adds those groups up; in a view, the groups of the next larger set, which are fewer.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem;

use datafusion::sql::sqlparser::ast::{self, Expr, GroupByExpr};
use seamline_core::Result;
use seamline_core::plan::Ranking;

use super::select::Outputs;
use crate::bind::expr::call::{Call, arguments};
use crate::bind::{Binder, Clause, bounded};
use crate::error::{GROUPING_ERROR, refuse, too_complex, unsupported};
use crate::parse::fold;
use crate::rel::{Aggregate, Rel, Window, keep};
use crate::scalar::{Fold, Id, Scalar, Var, WindowFunction};
use crate::value::Type;

const MAX_SETS: usize = 256;
/// The most operators between the finest groups and those that a set adds up: three for each set between. Every set has
/// its own copy of them, and the coarse sets have too few groups to be worth more.
const MAX_ROLL_UP_OPERATORS: usize = 9;

/// Some keys, by their indices.
type Set = BTreeSet<usize>;

/// What a `SELECT` is grouped by.
pub struct Grouping {
    keys: Vec<Scalar>,
    sets: Vec<Set>,
}

fn product(left: &[Set], right: &[Set]) -> Result<Vec<Set>> {
    let sets = Vec::from_iter(left.iter().flat_map(|a| right.iter().map(move |b| a | b)).take(MAX_SETS + 1));
    if sets.len() > MAX_SETS { Err(too_complex()) } else { Ok(sets) }
}

impl Binder<'_> {
    /// None if there is no `GROUP BY`.
    pub(in crate::bind) fn grouping(&mut self, group_by: &GroupByExpr, outputs: &Outputs) -> Result<Option<Grouping>> {
        match group_by {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => {
                let mut keys = Vec::new();
                let sets = self.sets_of_all(items, outputs, &mut keys)?;
                Ok((!items.is_empty()).then_some(Grouping { keys, sets }))
            }
            _ => Err(unsupported("this form of GROUP BY")),
        }
    }

    /// Each way to take a set from every item.
    fn sets_of_all(&mut self, items: &[Expr], outputs: &Outputs, keys: &mut Vec<Scalar>) -> Result<Vec<Set>> {
        let times = |sets: Vec<_>, item| product(&sets, &self.deeper(|binder| binder.sets(item, outputs, keys))?);
        items.iter().try_fold(vec![Set::new()], times)
    }

    fn sets(&mut self, item: &Expr, outputs: &Outputs, keys: &mut Vec<Scalar>) -> Result<Vec<Set>> {
        let mut each = |lists: &[Vec<Expr>]| -> Result<Vec<Set>> {
            let sets = lists.iter().map(|items| self.sets_of_all(items, outputs, keys));
            Ok(sets.collect::<Result<Vec<_>>>()?.concat())
        };
        match item {
            Expr::Tuple(items) => self.sets_of_all(items, outputs, keys),
            Expr::GroupingSets(lists) => each(lists),
            Expr::Rollup(lists) => {
                let steps = each(lists)?;
                Ok((0..=steps.len()).map(|count| steps[..count].iter().flatten().copied().collect()).collect())
            }
            Expr::Cube(lists) => {
                each(lists)?.into_iter().try_fold(vec![Set::new()], |sets, set| product(&sets, &[set, Set::new()]))
            }
            // Inside GROUPING SETS, the parser takes these two for functions.
            Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if let Some(cube) =
                    ["rollup", "cube"].iter().position(|it| name.to_string().eq_ignore_ascii_case(it)) =>
            {
                let lists = arguments(&list.args)?.into_iter().map(|item| vec![item.clone()]).collect();
                self.sets(&if cube == 1 { Expr::Cube(lists) } else { Expr::Rollup(lists) }, outputs, keys)
            }
            _ => {
                let key = self.group_key(item, outputs)?;
                let index = keys.iter().position(|known| *known == key).unwrap_or(keys.len());
                keys.extend((index == keys.len()).then_some(key));
                Ok(vec![Set::from([index])])
            }
        }
    }

    fn group_key(&mut self, item: &Expr, outputs: &Outputs) -> Result<Scalar> {
        // Here, unlike in ORDER BY, an input's column hides the list's.
        let is_input =
            matches!(item, Expr::Identifier(name) if self.scope().names.iter().any(|own| own.column == fold(name)));
        let key = self.within(Clause::Row("GROUP BY"), |binder| match is_input {
            true => binder.scalar(item),
            false => binder.output_or_expr(item, outputs, "GROUP BY"),
        })?;
        let (read, scope) = (key.columns(), self.scope());
        let later = scope.aggregates.iter().map(|own| own.0).chain(scope.groupings.iter().map(|own| own.0));
        if later.chain(scope.windows.iter().map(|own| own.0)).any(|var| read.contains(&var.id)) {
            return Err(GROUPING_ERROR.error("aggregate and window functions are not allowed in GROUP BY"));
        }
        key.clone().equality_key().map(|_| key)
    }

    /// `GROUPING(...)`: a bit for each argument, which is set if a row's set lacks it.
    pub(in crate::bind) fn grouping_bits(&mut self, call: &Call) -> Result<Scalar> {
        if let Clause::Row(clause) = self.scope().clause {
            return Err(GROUPING_ERROR.error(format!("grouping operations are not allowed in {clause}")));
        } else if call.arguments.len() > 31 {
            return Err(too_complex());
        }
        let keys = call.arguments.iter().map(|key| self.scalar(key)).collect::<Result<Vec<_>>>()?;
        if let Some((known, _)) = self.scope().groupings.iter().find(|known| known.1 == keys) {
            return Ok((*known).into());
        }
        let var = self.ids.var(Type::Int);
        self.scope().groupings.push((var, keys));
        Ok(var.into())
    }

    /// Groups `rel`, and puts the expressions `above` the groups in terms of their keys.
    pub(in crate::bind) fn group(
        &mut self,
        mut rel: Rel,
        grouping: Option<Grouping>,
        above: Vec<&mut Scalar>,
    ) -> Result<Rel> {
        let Grouping { keys: values, mut sets } =
            grouping.unwrap_or(Grouping { keys: Vec::new(), sets: vec![Set::new()] });
        let (input, mut aggregates) = (rel.ids(), mem::take(&mut self.scope().aggregates));
        // All share one order, and so break its ties alike.
        let mut inner_order = None;
        for (_, aggregate) in &mut aggregates {
            if aggregate.function == Fold::Concatenate && aggregate.order.is_empty() {
                aggregate.order = inner_order.get_or_insert_with(|| rel.expose_order(&mut self.ids)).clone();
            }
        }
        let operands = aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.operands()).map(|operand| &*operand);
        let rel = self.attach(rel, values.iter().chain(operands))?;
        // A plain column keeps its id, so whatever reads it, subqueries included, needs no change.
        let mut keys: Vec<(Var, Scalar)> = Vec::new();
        for value in values {
            let var = value.as_var().filter(|var| input.contains(&var.id) && keys.iter().all(|key| key.0.id != var.id));
            keys.push((var.unwrap_or_else(|| self.ids.var(value.ty)), value));
        }
        let is_in_all = |index: &usize| sets.iter().all(|set| set.contains(index));
        let in_all = (0..keys.len()).filter(is_in_all).map(|index| keys[index].0.id).collect();
        let ungrouped =
            &(&self.regroup(&keys, sets.len() > 1, above) & &input) - &keys.iter().map(|key| key.0.id).collect();
        for id in ungrouped {
            let var = self.determined(id, &in_all)?;
            sets.iter_mut().for_each(|set| _ = set.insert(keys.len()));
            keys.push((var, var.into()));
        }
        self.group_by_sets(rel, keys, &sets, aggregates)
    }

    /// Puts all that is computed from groups in terms of their `keys`, and returns the columns that it then reads.
    fn regroup(&mut self, keys: &[(Var, Scalar)], constants_too: bool, above: Vec<&mut Scalar>) -> BTreeSet<Id> {
        let (scope, mut read) = (self.scope(), BTreeSet::new());
        let key_for = |part: &Scalar| {
            let same = keys.iter().find(|key| key.1 == *part);
            same.or_else(|| keys.iter().find(|key| key.1.is_written_like(part))).map(|key| Scalar::from(key.0))
        };
        let computed_key_for = |part: &Scalar| key_for(part).filter(|_| part.as_literal().is_none());
        for scalar in above.into_iter().chain(scope.windows.iter_mut().flat_map(|(_, window)| window.operands())) {
            match key_for(scalar).filter(|_| constants_too) {
                Some(key) => *scalar = key,
                None => scalar.replace(&computed_key_for),
            }
            read.extend(scalar.columns());
        }
        for subquery in scope.subqueries.iter_mut().rev() {
            if !subquery.ids().is_disjoint(&read) {
                subquery.tests.iter_mut().for_each(|test| test.replace(&computed_key_for));
                read.extend(subquery.reads());
            }
        }
        read
    }

    /// A column that is no key, if a primary key among those `grouped` determines it.
    fn determined(&mut self, id: Id, grouped: &BTreeSet<Id>) -> Result<Var> {
        let scope = self.scope();
        let rows = scope.keys.iter().filter(|(key, _)| key.iter().all(|id| grouped.contains(id)));
        rows.flat_map(|(_, row)| row).copied().find(|var| var.id == id).ok_or_else(|| {
            let name = scope.names.iter().find(|name| name.value.columns().contains(&id));
            let name = name.map(|name| name.table.iter().chain([&name.column]).cloned().collect::<Vec<_>>().join("."));
            let name = name.unwrap_or_default();
            GROUPING_ERROR.error(format!(
                "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
            ))
        })
    }

    fn group_by_sets(
        &mut self,
        mut rel: Rel,
        mut keys: Vec<(Var, Scalar)>,
        sets: &[Set],
        mut aggregates: Vec<(Var, Aggregate)>,
    ) -> Result<Rel> {
        let mut groupings = Vec::new();
        for (var, values) in mem::take(&mut self.scope().groupings) {
            let indices: Option<Vec<_>> =
                values.iter().map(|value| keys.iter().position(|key| key.1 == *value)).collect();
            let misplaced = || GROUPING_ERROR.error("arguments to GROUPING must be grouping expressions");
            groupings.push((var, indices.ok_or_else(misplaced)?));
        }
        if sets.len() == 1 && groupings.is_empty() {
            return Ok(self.group_once(rel, keys, aggregates));
        }
        let is_volatile = || rel.clone().aggregate(keys.clone(), aggregates.clone()).is_volatile();
        refuse([(sets.len() > 1 && is_volatile(), "random() below several grouping sets")])?;
        let mut results = keep(aggregates.iter().map(|(var, _)| *var));
        let (partials, mut larger) = (Vec::from_iter(aggregates.iter().map(|(var, _)| *var)), Vec::new());
        let rolls_up = aggregates.iter().all(|(_, call)| !call.distinct && !call.function.is_ordered());
        if rolls_up {
            rel = self.group_once(rel, keys.clone(), aggregates.clone());
            keys = keep(keys.iter().map(|key| key.0));
            for ((var, call), (partial, result)) in aggregates.iter_mut().zip(&mut results) {
                let function = if call.function == Fold::Count { Fold::Sum } else { call.function };
                let total = Aggregate::of(function, vec![(*partial).into()]);
                *var = self.ids.var(total.ty());
                *result = call.or_of_nothing(Scalar::from(*var).cast(partial.ty));
                *call = total;
            }
        }
        let (mut inputs, mut sets) = (Vec::new(), sets.to_vec());
        let max_depth = rel.extent().1 + MAX_ROLL_UP_OPERATORS;
        sets.sort_by_key(|set| Reverse(set.len()));
        for set in &sets {
            let shown = (0..)
                .zip(&keys)
                .map(|(index, (var, _))| if set.contains(&index) { (*var).into() } else { Scalar::null(var.ty) });
            let bits = groupings.iter().map(|(_, indices)| {
                Scalar::literal(
                    Type::Int,
                    indices.iter().fold(0, |bits, index| bits << 1 | i32::from(!set.contains(index))),
                )
            });
            let values = shown.chain(results.iter().map(|result| result.1.clone())).chain(bits);
            let columns = values.map(|value| self.ids.define(value)).collect();
            let own_keys = set.iter().map(|&index| keys[index].clone()).collect();
            let source =
                larger.iter().rfind(|(other, _): &&(&Set, Rel)| other.is_superset(set)).map_or(&rel, |it| &it.1);
            let groups = self.group_once(source.clone(), own_keys, aggregates.clone());
            if rolls_up && self.in_view && !set.is_empty() && set.len() < keys.len() && groups.extent().1 <= max_depth {
                let sums =
                    partials.iter().zip(&aggregates).map(|(old, (new, _))| (*old, Scalar::from(*new).cast(old.ty)));
                let columns = keep(set.iter().map(|&index| keys[index].0)).into_iter().chain(sums);
                larger.push((set, groups.clone().project(columns.collect())));
            }
            inputs.push(groups.project(columns));
        }
        let columns = keys.iter().chain(&results).map(|column| column.0).chain(groupings.iter().map(|it| it.0));
        bounded(Rel::Union(columns.collect(), inputs))
    }

    /// No aggregate of a view depends on an order, and those of a read can have only one. So where that isn't enough, a
    /// window gives one row of each group the whole result.
    pub(in crate::bind) fn group_once(
        &mut self,
        rel: Rel,
        keys: Vec<(Var, Scalar)>,
        mut aggregates: Vec<(Var, Aggregate)>,
    ) -> Rel {
        let mut ordered =
            Vec::from_iter(aggregates.iter_mut().map(|it| &mut it.1).filter(|it| it.function.is_ordered()));
        let is_plain = |call: &Aggregate| call.function == Fold::Concatenate && !call.distinct;
        if !self.in_view && ordered.iter().all(|call| is_plain(call) && call.order == ordered[0].order) {
            ordered.clear();
        }
        let mut windows = Vec::new();
        for call in ordered {
            let gathered = self.ids.var(call.ty());
            let Aggregate { function, arguments, distinct, order } =
                mem::replace(call, Aggregate::of(Fold::Max, vec![gathered.into()]));
            let over = Window::rank(Ranking::RowNumber, keys.iter().map(|key| key.1.clone().key()).collect(), order);
            let function = match function {
                Fold::Pick(pick) => WindowFunction::Pick(pick),
                _ => WindowFunction::Gather { distinct },
            };
            windows.push((gathered, Window { function, arguments, ..over }));
        }
        rel.windows(windows).group(&mut self.ids, keys, aggregates)
    }
}
