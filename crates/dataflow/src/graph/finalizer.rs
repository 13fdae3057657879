//! The last step of a view that is a `GROUP BY` of counts and sums: from its groups' totals to its rows.
//!
//! Epochs may leave that step to reads. They then add changes to the view's [pending](pending_of) totals, which no flow reads.
//!
//! > **Invariant.** In each partition, the stored rows are the finalized stored totals, and the view's true rows are the
//! > finalized sum of its stored and its pending totals.
//!
//! Totals and rows have the same key, so each worker decides for itself, and any mix of partitions keeps the invariant.

use std::sync::{Arc, OnceLock};

use seamline_core::expr::Compiler;
use seamline_core::{Catalog, Changes, RelationId, Result};
use seamline_store::{ArrangementId, Manifest, Store, Trace};
use serde::{Deserialize, Serialize};

use super::winners::origin;
use super::{Graph, Graphs, rows_of};
use crate::operator::{Operator, Reading};
use crate::output::Transform;
use crate::scalar::{Scalar, truth};

/// The arrangement of the changes to a view's totals that its stored rows lack. It has the layout of those totals.
pub fn pending_of(relation: RelationId) -> ArrangementId {
    ArrangementId { relation, index: ArrangementId::TRANSIENT - 1 }
}

/// Computes a view's rows from its totals.
#[derive(Serialize, Deserialize)]
pub struct Finalizer {
    /// Which of the view's arrangements has the totals.
    pub(crate) totals: u32,
    readings: Vec<Reading>,
    /// Only filters and projections.
    transforms: Vec<Transform>,
    #[serde(skip)]
    failure: OnceLock<Failure>,
}

/// When finalizing can fail. An error fails every read of the view, so an epoch has to find it, and can't leave that to the
/// read that meets its group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Failure {
    Never,
    /// If a sum is beyond 64 bits.
    OnOverflow,
    AnyTime,
}

impl Finalizer {
    /// That of a view in the catalog, if it has one.
    pub fn of(catalog: &Catalog, view: RelationId) -> Option<Arc<Self>> {
        Graphs::default().finalizer(catalog, view)
    }

    /// That of a view whose rows all come from one arrangement of totals, under the same key, which serves nothing else.
    pub(super) fn find(view: RelationId, graph: &Graph) -> Option<Self> {
        let sinks = graph.flows.iter().flat_map(|flow| flow.sinks.iter().map(move |sink| (flow, sink)));
        let [(flow, sink)] = Vec::from_iter(sinks.filter(|(_, sink)| sink.target.id == rows_of(view)))[..] else {
            return None;
        };
        let (Operator::Reduce(reduce), &[totals], 1) = (&flow.operator, &flow.inputs[..], flow.sinks.len()) else {
            return None;
        };
        // The arrangement of an index candidate may later give way to a shared index.
        let is_private = totals.relation == view
            && graph.index_candidates.iter().all(|(_, id)| *id != totals)
            && graph.flows.iter().filter(|flow| flow.inputs.contains(&totals)).count() == 1;
        let layout = graph.layouts.get(totals.index as usize).filter(|it| is_private && it.rest().is_empty())?;
        let key = graph.layout().key().iter().map(|by| source(&sink.transforms, by.column));
        (key.eq((0..layout.key().len()).map(Some)) && reduce.filter_projects[0].filters.is_empty()).then(|| Self {
            totals: totals.index,
            readings: reduce.readings.iter().map(|(_, reading)| *reading).collect(),
            transforms: sink.transforms.clone(),
            failure: OnceLock::new(),
        })
    }

    /// The view's true totals in a manifest, unless none are pending there, and its stored rows are thus true.
    pub async fn totals_in(&self, store: &Store, manifest: &Manifest, view: RelationId) -> Result<Option<Trace>> {
        let Some(pending) = manifest.trace(store, pending_of(view)).await? else { return Ok(None) };
        let stored = manifest.trace(store, ArrangementId { relation: view, index: self.totals }).await?;
        Ok(Some(pending.plus(stored.as_slice())))
    }

    /// The view's rows for some totals, which have been added up.
    pub fn rows(&self, compiler: &dyn Compiler, key_len: usize, totals: &Changes) -> Result<Changes> {
        let groups = Reading::groups_of_totals(&self.readings, &Vec::from_iter(0..key_len), totals);
        self.transforms.iter().try_fold(groups, |rows, transform| {
            let values = scalars(transform).iter().map(|scalar| scalar.evaluate(compiler, &rows));
            let columns: Vec<_> = values.collect::<Result<_>>()?;
            Ok(match transform {
                Transform::Filter(_) => rows.filter(&truth(&columns[0])),
                _ => Changes { columns, weights: rows.weights },
            })
        })
    }

    pub(crate) fn failure(&self, compiler: &dyn Compiler, key_len: usize) -> Failure {
        let of = |place: usize, scalar: &Scalar| {
            let reading = |column| self.readings.get(source(&self.transforms[..place], column)?.checked_sub(key_len)?);
            let is_sum = |column| matches!(reading(column), Some(Reading::Sum { .. }));
            match scalar.expr() {
                expr if !expr.can_fail() => Failure::Never,
                expr if compiler.fails_only_beyond_64_bits(expr, &is_sum) => Failure::OnOverflow,
                _ => Failure::AnyTime,
            }
        };
        let placed = self.transforms.iter().enumerate();
        let all = placed.flat_map(|(place, transform)| scalars(transform).iter().map(move |it| of(place, it)));
        *self.failure.get_or_init(|| all.max().unwrap_or(Failure::Never))
    }
}

fn scalars(transform: &Transform) -> &[Scalar] {
    match transform {
        Transform::Filter(test) => std::slice::from_ref(test),
        Transform::Project(values) => values,
        _ => unreachable!("no key passes through any other"),
    }
}

/// The input column of which an output column is a copy, if all transforms are filters and projections.
fn source(transforms: &[Transform], column: usize) -> Option<usize> {
    let mut projections = transforms.split(|it| matches!(it, Transform::Filter(_)));
    projections.try_rfold(column, |column, projections| origin(projections, column))
}
