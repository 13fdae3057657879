//! Subqueries that read the columns of an outer query, as joins.
//!
//! The *domain* is the distinct values that those columns take. The subquery is computed once for the whole domain,
//! with the domain's columns carried along as extra keys of each of its operators, and joined back on them. That is
//! right for any subquery; the tests that read the domain then become join keys like any others.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::Result;
use seamline_core::plan::Ranking;

use super::{JoinKind, JoinPlanner, Rel, Source, Window, keep};
use crate::error::unsupported;
use crate::scalar::{Comparison, Function, Id, Ids, Scalar, Var};

struct Domain<'a> {
    rel: Rel,
    columns: Vec<Var>,
    /// In a view, what decides on [windows for bands](super::band_aggregate).
    planner: Option<&'a JoinPlanner<'a>>,
    ids: &'a mut Ids,
}

impl Rel {
    /// This subquery for all rows of `outer` at once, and the tests that match its rows to theirs.
    pub fn decorrelate(
        self,
        outer: &Self,
        planner: Option<&JoinPlanner>,
        ids: &mut Ids,
    ) -> Result<(Self, Vec<Scalar>)> {
        let free = self.free();
        let columns: Vec<Var> = outer.columns().into_iter().filter(|var| free.contains(&var.id)).collect();
        if columns.is_empty() {
            return Ok((self, Vec::new()));
        } else if outer.is_volatile() || self.is_volatile() {
            return Err(unsupported("random() with a correlated subquery"));
        }
        // A test of plain keys would be pushed into `outer`, and there meet rows that its filters and joins go on to drop.
        let can_fail = self.can_fail();
        let key = |&var: &Var| {
            (var, if can_fail { Scalar::call(Function::Coalesce, vec![var.into()], var.ty) } else { var.into() })
        };
        let mut domain = Domain {
            rel: outer.clone().aggregate(columns.iter().map(key).collect(), Vec::new()),
            columns,
            planner,
            ids,
        };
        let applied = domain.apply(self)?;
        Ok(domain.rename(applied))
    }
}

impl Domain<'_> {
    fn is_read_by(&self, rel: &Rel) -> bool {
        let free: BTreeSet<Id> = rel.free();
        self.columns.iter().any(|var| free.contains(&var.id))
    }

    /// A column of the domain, if `rel` is a filter that matches its rows with the domain's. Its other tests may fail
    /// only for the rows that do match.
    fn read_by_tests(&self, rel: &Rel) -> Option<Var> {
        match rel {
            Rel::Filter(input, tests) => {
                let is_read = |var: &Var| tests.iter().any(|test| test.columns().contains(&var.id));
                // In a view, a join with the clock parts the tests of one `WHERE`.
                let of_plain_tests = || input.clock_column().and_then(|_| self.read_by_tests(input));
                self.columns.iter().copied().find(is_read).or_else(of_plain_tests)
            }
            Rel::Join { left, .. } if rel.clock_column().is_some() => self.read_by_tests(left),
            _ => None,
        }
    }

    /// Gives new ids to the domain's columns in `rel`. Returns the tests that they equal the old.
    fn rename(&mut self, rel: Rel) -> (Rel, Vec<Scalar>) {
        let renamed: Vec<_> = self.columns.iter().map(|&var| self.ids.define(var)).collect();
        let tests = renamed.iter().map(|(new, old)| old.clone().compare(Comparison::Same, (*new).into())).collect();
        let own = keep(rel.columns().into_iter().filter(|var| self.columns.iter().all(|column| column.id != var.id)));
        (rel.project([own, renamed].concat()), tests)
    }

    /// The work table with this id gets the domain's columns after its first `width`. Has `step` read only the rows of one outer row there.
    #[recursive]
    fn correlate_work_table(&mut self, step: &mut Rel, id: Id, width: usize) {
        match step {
            Rel::Scan(Source::WorkTable(own, _), scanned) if *own == id => {
                let (columns, mut tests) = (keep(scanned.iter().map(|column| column.0)), Vec::new());
                for (&outer, index) in self.columns.iter().zip(width..) {
                    let carried = self.ids.var(outer.ty);
                    scanned.push((carried, index));
                    tests.push(Scalar::from(outer).compare(Comparison::Same, carried.into()));
                }
                *step = std::mem::replace(step, Rel::unit()).filter(tests).project(columns);
            }
            _ => step.inputs_mut().into_iter().for_each(|input| self.correlate_work_table(input, id, width)),
        }
    }

    /// The rows that `rel` has for each row of the domain, beside that row.
    #[recursive]
    fn apply(&mut self, mut rel: Rel) -> Result<Rel> {
        if !self.is_read_by(&rel) {
            return Ok(rel.join(JoinKind::Inner, self.rel.clone(), Vec::new()));
        }
        if let Some(windowed) = self.planner.and_then(|planner| rel.aggregate_bands(&self.rel, planner, self.ids)) {
            return Ok(windowed);
        } else if let Some(column) = self.read_by_tests(&rel) {
            rel.hold_tests(column);
        }
        let carried = keep(self.columns.clone());
        let partition = || carried.iter().map(|column| column.1.clone());
        Ok(match rel {
            Rel::Values(..) | Rel::Scan(..) => unreachable!("a leaf reads no column"),
            Rel::Filter(input, tests) => self.apply(*input)?.filter(tests),
            Rel::Project(input, columns) => self.apply(*input)?.project([columns, carried].concat()),
            Rel::Union(columns, inputs) => {
                let inputs = inputs.into_iter().map(|input| {
                    let own = keep(input.columns());
                    Ok(self.apply(input)?.project([own, carried.clone()].concat()))
                });
                let inputs = inputs.collect::<Result<_>>()?;
                Rel::Union([columns, self.columns.clone()].concat(), inputs)
            }
            Rel::Aggregate { input, keys, aggregates } if !keys.is_empty() => {
                self.apply(*input)?.aggregate([keys, carried].concat(), aggregates)
            }
            Rel::Aggregate { input, aggregates, .. } => {
                // Without keys there is a row even for no input.
                let results = aggregates.iter().map(|(var, aggregate)| (*var, aggregate.or_of_nothing(*var)));
                let columns = results.chain(carried.clone()).collect();
                let grouped = self.apply(*input)?.aggregate(carried, aggregates);
                let (grouped, tests) = self.rename(grouped);
                self.rel.clone().join(JoinKind::Left, grouped, tests).project(columns)
            }
            Rel::Join { left, right, kind: JoinKind::Full, tests, .. } => {
                let (own, right) = (keep([left.columns(), right.columns()].concat()), self.apply(*right)?);
                let (right, same) = self.rename(right);
                let of_either = self
                    .columns
                    .iter()
                    .zip(&same)
                    .map(|(&var, same)| (var, Scalar::from(var).or_else(same.arguments()[1].clone())));
                let columns = own.into_iter().chain(of_either).collect();
                self.apply(*left)?.join(JoinKind::Full, right, [tests, same].concat()).project(columns)
            }
            Rel::Join { left, right, kind, tests, .. } if !self.is_read_by(&right) => {
                self.apply(*left)?.join(kind, *right, tests)
            }
            Rel::Join { left, right, kind, tests, .. } => {
                let right = self.apply(*right)?;
                let (right, same) = self.rename(right);
                self.apply(*left)?.join(kind, right, [tests, same].concat())
            }
            Rel::Recursion(mut recursion) => {
                self.correlate_work_table(&mut recursion.step, recursion.id, recursion.columns.len());
                for input in [&mut recursion.base, &mut recursion.step] {
                    let columns = [keep(input.columns()), carried.clone()].concat();
                    *input = self.apply(std::mem::replace(input, Rel::unit()))?.project(columns);
                }
                recursion.columns.extend(&self.columns);
                Rel::Recursion(recursion)
            }
            Rel::Unnest(input, _, arrays) => self.apply(*input)?.unnest(arrays),
            Rel::Window(input, mut windows) => {
                windows.iter_mut().for_each(|(_, window)| window.partition.extend(partition()));
                Rel::Window(Box::new(self.apply(*input)?), windows)
            }
            Rel::Sort { input, order, offset, limit, rank, .. } => {
                let window = Window::rank(Ranking::RowNumber, partition().collect(), order);
                self.apply(*input)?.ranked(rank, window, offset, limit)
            }
        })
    }
}
