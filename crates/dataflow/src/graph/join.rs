//! Lowering a join. Each side is read where it already lies in the order of the join's key, if it does anywhere.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use seamline_core::expr::Expr;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan};
use seamline_store::Layout;

use super::index_candidate::Input;
use super::lower::{Lowering, Part, Purpose, Stream};
use super::rows_of;
use crate::operator::{FilterProject, Join, Operator};
use crate::output::Transform;
use crate::scalar::Scalar;

impl Lowering<'_> {
    /// A partitioned `join`.
    pub(super) fn join(&mut self, join: &Plan) -> Stream {
        let Plan::Join { left, right, kind, on, condition, .. } = join else { unreachable!("a join") };
        let rows = [self.lower(left), self.lower(right)];
        let (keys, saltings) = (self.join_keys(&rows, on), self.saltings_of(join, [true, true]));
        let left_part = if *kind == JoinKind::Inner { Part::Matched } else { Part::Kept };
        let parts = [left_part, self.right_part(join, &rows[1])];
        let sides = [0, 1].map(|side| match &saltings {
            Some(saltings) => self.salted_side(&rows[side], &keys[side], parts[side], saltings[side].clone()),
            None => self.side(&rows[side], &keys[side], parts[side]),
        });
        let [left, _] = rows;
        Stream { key: left.key, ..self.probe(sides, *kind, condition.clone()) }
    }

    /// The key of each side of a join.
    pub(super) fn join_keys(&mut self, [left, right]: &[Stream; 2], on: &[(usize, usize)]) -> [Vec<usize>; 2] {
        let on = self.in_stored_order(on.to_vec(), left, |pair| pair.0);
        let (left_key, right_key) = self.in_stored_order(on, right, |pair| pair.1).into_iter().unzip();
        [left_key, right_key]
    }

    /// What a `join` does with its right `rows`.
    pub(super) fn right_part(&mut self, join: &Plan, rows: &Stream) -> Part {
        let Plan::Join { right, kind, condition, .. } = join else { unreachable!("a join") };
        match kind {
            // The two halves of a full join share their inputs.
            _ if self.filter_project(rows).is_none() && is_preserved(self.plan, right) => Part::Kept,
            JoinKind::Mark if condition.is_none() => Part::Counted,
            _ => Part::Matched,
        }
    }

    /// Puts a join's equalities in the order of the key by which one `side` is stored, if they are on that key.
    pub(super) fn in_stored_order(
        &mut self,
        mut on: Vec<(usize, usize)>,
        side: &Stream,
        column: fn(&(usize, usize)) -> usize,
    ) -> Vec<(usize, usize)> {
        let Some((relation, filter_project)) = self.filter_project(side) else { return on };
        let key = self.layout(rows_of(relation)).key_columns();
        let place =
            |pair: &(usize, usize)| key.iter().position(|&stored| stored == filter_project.columns[column(pair)]);
        if on.len() == key.len() && on.iter().all(|pair| place(pair).is_some()) {
            on.sort_by_key(place);
        }
        on
    }

    /// Whether `rows` are some of a table's, whose primary key is just these `columns`.
    pub(super) fn is_stored_by(&mut self, rows: &Stream, columns: &[usize]) -> bool {
        let Some((relation, filter_project)) = self.filter_project(rows) else { return false };
        let graph = (self.upstream)(relation);
        let key = BTreeSet::from_iter(graph.layout().key_columns());
        graph.flows.is_empty() && key == columns.iter().map(|&column| filter_project.columns[column]).collect()
    }

    /// Some rows, arranged by `key`.
    pub(super) fn side(&mut self, rows: &Stream, key: &[usize], part: Part) -> Input {
        let purpose = Purpose::Side(rows.branches.clone(), key.to_vec(), part);
        self.once_for_all_levels(purpose, |this| this.new_side(rows, key, part))
    }

    fn new_side(&mut self, rows: &Stream, key: &[usize], part: Part) -> Input {
        if let Some(input) = self.keyed(rows, key, part != Part::Counted) {
            return input;
        }
        let (layout, is_of_relation) = (Layout::new(rows.types.clone(), key, &[]), self.filter_project(rows).is_some());
        let rows = if part == Part::Kept { rows.clone() } else { rows.clone().then(Transform::NotNull(key.to_vec())) };
        // An index candidate's own copy must be the next arrangement.
        let id = if is_of_relation { self.arrange(&rows, layout) } else { self.arrange_once(&rows, layout) };
        (id, FilterProject::clear(rows.types.len()))
    }

    pub(super) fn probe(&mut self, sides: [Input; 2], kind: JoinKind, condition: Option<Expr>) -> Stream {
        let mut types = Vec::new();
        for (input, filter_project) in &sides {
            let layout = self.layout(*input);
            types.extend(filter_project.columns.iter().map(|&column| layout.types()[column].clone()));
        }
        if kind == JoinKind::Mark {
            types.splice(sides[0].1.columns.len().., [DataType::Boolean]);
        }
        let [(left, left_filter_project), (right, right_filter_project)] = sides;
        let is_selective = !right_filter_project.filters.is_empty() || right != rows_of(right.relation);
        let condition = condition.as_ref().map(Scalar::from);
        let join = Join { kind, filter_projects: [left_filter_project, right_filter_project], condition, is_selective };
        self.flow(Operator::Join(join), vec![left, right], types, None)
    }
}

/// Whether some partitioned join within `plan` keeps all rows of `input`, with a match or without.
fn is_preserved(plan: &Plan, input: &Plan) -> bool {
    matches!(plan, Plan::Join { left, kind, strategy, .. }
        if *kind != JoinKind::Inner && *strategy != JoinStrategy::Broadcast && **left == *input)
        || plan.inputs().into_iter().any(|below| is_preserved(below, input))
}
