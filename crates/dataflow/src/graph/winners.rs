//! Finding an arrangement that already keeps a top-N's output, so that the operator can use it: see [`Winners`].

use seamline_core::expr::Expr;
use seamline_core::plan::{Ranking, SortKey};

use super::lower::Lowering;
use crate::operator::{Operator, Winners};
use crate::output::{Sink, Transform};

impl Lowering<'_> {
    /// Gives each top-N its winners, if some sink keeps them. All flows must have their sinks.
    pub(super) fn find_winners(&mut self) {
        for flow in 0..self.flows.len() {
            let found = self.winners_of(flow);
            if let Some(top_n) = self.flows[flow].operator.top_n_mut() {
                top_n.winners = found;
            }
        }
    }

    fn winners_of(&mut self, flow: usize) -> Option<Winners> {
        let key = self.layout(self.flows[flow].inputs[0]).key_columns();
        let last_column = self.layout(self.flows[flow].inputs[0]).types().len().checked_sub(1)?;
        let (top_n, sinks) = (self.flows[flow].operator.top_n()?, &self.flows[flow].sinks);
        let is_truncated = matches!(self.flows[flow].operator, Operator::Truncated(_));
        let all_sinks = || self.flows.iter().flat_map(|flow| &flow.sinks);
        let keeps_them = |Sink { transforms, target }: &Sink| {
            // A truncation's winners are marked, and those of its refill go the same way. An exhausted group's last winner lies
            // beyond its fence, so what ranks below that can't change the group's output either.
            let (transforms, feeders) = match (&transforms[..], is_truncated) {
                (all, false) => (all, 1),
                ([Transform::Filter(test), rest @ ..], true) if *test.expr() == Expr::Column(last_column) => (rest, 2),
                _ => return None,
            };
            let origins = Vec::from_iter((0..target.layout.types().len()).map(|column| origin(transforms, column)));
            let place =
                |&by: &SortKey| Some(SortKey { column: origins.iter().position(|&it| it == Some(by.column))?, ..by });
            let order = Vec::from_iter(top_n.order.iter().map_while(place));
            let has_same_key =
                target.layout.key().iter().map(|by| origins[by.column]).eq(key.iter().copied().map(Some));
            let has_no_others = || all_sinks().filter(|sink| sink.target.id == target.id).count() == feeders;
            (!order.is_empty() && has_same_key && !target.layout.is_replicated() && has_no_others())
                .then_some(Winners { id: target.id, order })
        };
        // With dense ranks, the number of winners doesn't say whether a group has all of them.
        sinks.iter().find_map(keeps_them).filter(|_| top_n.ranking != Ranking::DenseRank)
    }
}

/// The input column of which an output column is a copy, if it is one and if all transforms are projections, which keep
/// every row.
pub(super) fn origin(transforms: &[Transform], column: usize) -> Option<usize> {
    transforms.iter().rev().try_fold(column, |column, transform| match transform {
        Transform::Project(values) => match values[column].expr() {
            Expr::Column(column) => Some(*column),
            Expr::Call { .. } => None,
        },
        _ => None,
    })
}
