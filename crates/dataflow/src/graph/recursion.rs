//! Lowering `WITH RECURSIVE`, by unrolling it: each level gets its own copy of the step's flows.
//!
//! ```text
//!   base --> [level 0] --Join--> [level 1] --Join--> [level 2] ... --Join--> an error
//!                         |                   |                       |
//!   [edges, by parent] ---+-------------------+-----------------------+
//! ```
//!
//! The flows have no cycle, so no row can keep itself alive: deletes and backfills are exact as in any other view. For `UNION`, a
//! row belongs to the first level that derives it, which a [`Reduce`](crate::operator::Reduce) over the rows of all levels so far tells.
//!
//! > **Invariant.** While the level after the last is empty, so are all later ones, and the view has all its rows. Otherwise it has an error.
//!
//! A *gauge* is an arrangement that has a row once three quarters of the levels are in use. The view is then built again with
//! twice as many, mostly before it has that error. `journal/recursive-views.md` has the other designs.

use arrow::datatypes::DataType;
use seamline_core::expr::Expr;
use seamline_core::plan::{Plan, Recursion};
use seamline_store::{ArrangementId, Layout};

use super::index_candidate::Input;
use super::lower::{Lowering, Purpose, Stream, Unrolling};
use super::{ERRORS, Flow, Graph, errors_of};
use crate::operator::{Operator, Reading};
use crate::output::{Sink, Transform};

fn is_alarm(sink: &Sink) -> bool {
    matches!(sink.transforms.last(), Some(Transform::TooDeep(_)))
}

/// Whether a step makes several rows from one of its work table by an unnest or a union, which no join's check for overflow sees.
fn multiplies(step: &Plan) -> bool {
    step.reads_work_table()
        && (matches!(step, Plan::Unnest { .. } | Plan::Union(_)) || step.inputs().into_iter().any(multiplies))
}

/// Whether rows of the work table can pass through a step without being stored.
fn is_stateless(step: &Plan) -> bool {
    match step {
        Plan::WorkTable(_) => true,
        Plan::Filter(..) | Plan::Project(..) | Plan::Unnest { .. } | Plan::Union(_) => {
            step.inputs().into_iter().any(is_stateless)
        }
        _ => false,
    }
}

impl Flow {
    /// The [gauges](Graph::depth_gauges) that it feeds.
    pub fn depth_gauges(&self) -> impl Iterator<Item = ArrangementId> {
        self.sinks.iter().filter(|sink| is_alarm(sink)).map(|sink| sink.target.id).filter(|id| id.index != ERRORS)
    }
}

impl Graph {
    /// The gauges of its recursions. One that isn't blank asks for more levels.
    pub fn depth_gauges(&self) -> impl Iterator<Item = ArrangementId> {
        self.flows.iter().flat_map(|flow| flow.depth_gauges())
    }

    /// What its flows read up to the last level of its last recursion: the levels, and all that they are made from.
    pub fn inputs_of_recursions(&self) -> impl Iterator<Item = ArrangementId> {
        let last = self.flows.iter().filter(|flow| flow.sinks.iter().any(is_alarm)).map(|flow| flow.stage).max();
        self.flows.iter().filter(move |flow| Some(flow.stage) <= last).flat_map(|flow| flow.inputs.iter().copied())
    }
}

impl Lowering<'_> {
    pub(super) fn recursion(&mut self, plan: &Plan, recursion: &Recursion) -> Stream {
        let Recursion { base, step, distinct_by, levels: count } = recursion;
        // It may lie in the step of another, of whose work table it reads nothing.
        let (outer, outer_parts) = (self.unrolling.take(), self.forget_level());
        let (mut rows, mut levels, mut derived, mut inputs) = (self.lower(base), Vec::new(), Vec::new(), Vec::new());
        let too_deep = loop {
            if let Some(keys) = distinct_by {
                rows = self.first_derived(rows, keys, &mut derived);
            } else {
                // Unless these are stored, each later level has all their branches again, and an unnest's rows are never added up.
                if is_stateless(step) && (rows.branches.len() > 1 || multiplies(step)) {
                    rows = self.stored(&rows);
                }
                if multiplies(step) {
                    self.check_overflow_of_level(plan, *count, &rows);
                }
            }
            let alarm = rows.clone().select(&[]).then(Transform::TooDeep(*count));
            if levels.len() == *count as usize {
                break alarm;
            } else if levels.len() == *count as usize * 3 / 4 && recursion.can_deepen() {
                self.arrange(&alarm, Layout::new(vec![DataType::Utf8; 2], &[0, 1], &[]));
            }
            levels.push(rows.clone());
            self.unrolling = Some(Unrolling { work_table: rows, inputs });
            rows = self.lower(step);
            inputs = self.unrolling.take().expect("set above").inputs;
            self.forget_level();
        };
        self.feed(&too_deep, errors_of(self.view));
        self.unrolling = outer;
        self.lowered.extend(outer_parts);
        Stream::union(levels).expect("a level")
    }

    /// The level before the one that is being lowered.
    pub(super) fn work_table(&self) -> Stream {
        self.unrolling.as_ref().expect("a work table is read only in a step").work_table.clone()
    }

    /// What `make` gives, unless an earlier level of the present recursion has had the same made.
    pub(super) fn once_for_all_levels(&mut self, purpose: Purpose, make: impl FnOnce(&mut Self) -> Input) -> Input {
        if let Some((_, input)) = self.unrolling.iter().flat_map(|it| &it.inputs).find(|(known, _)| *known == purpose) {
            return input.clone();
        }
        let input = make(self);
        if let Some(unrolling) = &mut self.unrolling {
            unrolling.inputs.push((purpose, input.clone()));
        }
        input
    }

    /// The same rows, read back from an arrangement that has added them up.
    fn stored(&mut self, rows: &Stream) -> Stream {
        let id = self.arrange(rows, Layout::new(rows.types.clone(), &Vec::from_iter(0..rows.types.len()), &[]));
        self.flow(Operator::Pass(Vec::new()), vec![id], rows.types.clone(), None)
    }

    /// Takes out the lowered parts that depend on the work table, as they mean other rows at each level.
    fn forget_level(&mut self) -> Vec<(Plan, Stream)> {
        self.lowered.extract_if(.., |(plan, _)| plan.reads_work_table()).collect()
    }

    /// Each of `rows` once, unless an earlier level has `derived` one with the same `keys`. Adds their arrangement to those.
    fn first_derived(&mut self, rows: Stream, keys: &[Expr], derived: &mut Vec<Input>) -> Stream {
        // Where equal values can look different, the least is shown.
        let (width, mut values, mut shown) = (keys.len(), keys.to_vec(), Vec::new());
        for (column, key) in keys.iter().enumerate() {
            shown.push(if *key == Expr::Column(column) { column } else { values.len() });
            values.extend(Some(Expr::Column(column)).filter(|value| value != key));
        }
        let columns = Vec::from_iter(0..values.len());
        let own = self.totals(&rows.project(&values), &columns, &columns[..width], Vec::new());
        derived.insert(0, self.whole(own));
        let least = (width..values.len()).map(|column| (0, Reading::Value(column)));
        let readings = least.chain((1..derived.len()).map(|earlier| (earlier, Reading::Weight))).collect();
        let mut rows = self.reduce(derived.clone(), readings).then(Transform::Unseen(values.len()));
        rows.types.truncate(values.len());
        rows.select(&shown)
    }
}
