//! The search for the cheapest join tree: dynamic programming over all subsets of the inputs, bushy trees included.
//! That takes 3^n steps, so a larger graph first has its smallest joins made greedily.

use std::rc::Rc;

use seamline_core::cancel::checkpoint;

use super::cost::{Candidate, CostModel};
use super::graph::{Graph, Set};
use crate::rel::PLANNING_STEP_WORK;

/// The most parts that are searched exhaustively, which is about 20,000 ways to split their subsets.
const MAX_EXHAUSTIVE: usize = 9;

pub(super) fn cheapest(graph: &Graph, model: &CostModel) -> Rc<Candidate> {
    let edges = Vec::from_iter(graph.edges());
    // Unrelated sets are joined only once one of them is complete, as their product is seldom worth costing.
    let is_promising = |left: Set, right: Set| {
        let touches = |a: Set, b: Set| edges.iter().any(|edge| edge & a != 0 && edge & b != 0);
        touches(left, right) || !touches(left, !left) || !touches(right, !right)
    };
    let parts = || Vec::from_iter((0..graph.inputs.len()).map(|input| Rc::new(model.input(input))));
    search(model, parts(), &is_promising)
        .or_else(|| search(model, parts(), &|_, _| true))
        .expect("the order that was written is always possible")
}

fn search(
    model: &CostModel,
    mut parts: Vec<Rc<Candidate>>,
    may_join: &dyn Fn(Set, Set) -> bool,
) -> Option<Rc<Candidate>> {
    let join = |left: &Rc<Candidate>, right: &Rc<Candidate>| {
        checkpoint(PLANNING_STEP_WORK);
        may_join(left.set, right.set).then(|| model.join(left, right))?
    };
    while parts.len() > MAX_EXHAUSTIVE {
        let pairs = parts.iter().flat_map(|left| parts.iter().map(move |right| (left, right)));
        let joins = pairs.filter(|(left, right)| left.set != right.set).filter_map(|(left, right)| join(left, right));
        let smallest = joins.min_by(|a, b| a.rows.total_cmp(&b.rows).then(a.cost.total_cmp(&b.cost)))?;
        parts.retain(|part| part.set & smallest.set == 0);
        parts.push(Rc::new(smallest));
    }
    // The cheapest tree for each subset of `parts`, by its bits.
    let mut best = vec![None::<Rc<Candidate>>; 1 << parts.len()];
    for subset in 1..best.len() {
        if subset.is_power_of_two() {
            best[subset] = Some(parts[subset.trailing_zeros() as usize].clone());
            continue;
        }
        let lefts = (1..subset).filter(|left| left & !subset == 0);
        let joins = lefts.filter_map(|left| join(best[left].as_ref()?, best[subset ^ left].as_ref()?));
        best[subset] = joins.min_by(|a, b| a.cost.total_cmp(&b.cost)).map(Rc::new);
    }
    best.pop()?
}
