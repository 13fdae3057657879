//! Deterministic tie-breaking for `LIMIT`, `DISTINCT ON`, positional window functions and `string_agg`.
//!
//! A plan can hold several copies of one operator: a `WITH` query is copied for each reference, an outer query for the
//! domain of each correlated subquery, and so on. Each copy keeps only the columns that its reader needs, and sees its
//! rows in an order of its own. Left alone, two copies would pick different rows among those that tie.
//!
//! So every copy breaks ties by the same keys: the arguments of the operator's functions, then the columns that *any*
//! copy needs, in the order of their ids. Rows that still tie look alike to every reader. A copy has the ids of its
//! original, and a column that only one copy has is either constant in a partition or has a later id.

use std::collections::{BTreeMap, BTreeSet};

use recursive::recursive;

use super::{JoinKind, Rel, Sort, Window, keep};
use crate::scalar::{Fold, Frame, Id, Ids, Scalar, Unit, Var, WindowFunction};

/// Which operators get tie-breaking keys.
#[derive(Clone, Copy, PartialEq)]
pub enum Ties {
    /// Every one, so that the result depends on the data alone: in a view, and in the read that verifies one.
    Everywhere,
    /// Those with several copies. A one-off `LIMIT 10` must not have to sort its table.
    InCopies,
}

/// For the id of a result that depends on ties, a set for each copy of its operator: the columns that the copy has.
type Copies = BTreeMap<Id, Vec<BTreeSet<Id>>>;

impl Window {
    /// Whether its result depends on the order of rows that tie.
    fn depends_on_ties(&self) -> bool {
        match (self.function, self.frame) {
            (WindowFunction::Fold(Fold::Concatenate), _) => true,
            (WindowFunction::Fold(_) | WindowFunction::Distinct(_), Frame { unit, start, end, .. }) => {
                unit == Unit::Rows && start.or(end).is_some()
            }
            _ => self.goes_row_by_row(),
        }
    }
}

/// The `candidates` that can tell apart rows with equal `known` keys, each once.
fn further_keys<'a>(
    known: impl IntoIterator<Item = &'a Scalar>,
    candidates: impl IntoIterator<Item = Scalar>,
) -> Vec<Scalar> {
    let (known, mut keys) = (Vec::from_iter(known), Vec::new());
    for key in candidates.into_iter().filter(|key| !key.columns().is_empty() && !known.contains(&key)) {
        if !keys.contains(&key) {
            keys.push(key);
        }
    }
    keys
}

fn extend_order(order: &mut Vec<Sort>, candidates: impl IntoIterator<Item = Scalar>) {
    let keys = further_keys(order.iter().map(|sort| &sort.key), candidates);
    order.extend(keys.into_iter().map(Sort::ascending));
}

impl Rel {
    /// Adds tie-breaking keys, after any that it has, to a query whose result is these `columns`.
    pub fn break_ties(mut self, ids: &mut Ids, columns: &[Var], ties: Ties) -> Self {
        let (mut written, mut needed) = (Copies::new(), Copies::new());
        self.list_copies(&mut written);
        written.retain(|_, copies| ties == Ties::Everywhere || copies.len() > 1);
        if !written.is_empty() {
            self.clone().prune_to(ids, keep(columns.iter().copied())).list_copies(&mut needed);
            needed.retain(|id, _| written.contains_key(id));
            self.add_keys(&needed);
        }
        self
    }

    /// The ids of this operator's results that depend on ties. A window's others are included, as it computes them
    /// for the same rows.
    fn tied_results(&self) -> Vec<Id> {
        match self {
            Self::Sort { rank, offset, limit, .. } if *offset > 0 || limit.is_some() => vec![rank.id],
            Self::Window(_, windows) => windows.iter().map(|(var, _)| var.id).collect(),
            Self::Aggregate { aggregates, .. } => {
                aggregates.iter().filter(|(_, call)| call.function == Fold::Concatenate).map(|it| it.0.id).collect()
            }
            _ => Vec::new(),
        }
    }

    #[recursive]
    fn list_copies(&self, copies: &mut Copies) {
        self.tied_results().into_iter().for_each(|id| copies.entry(id).or_default().push(self.ids()));
        self.inputs().into_iter().for_each(|input| input.list_copies(copies));
    }

    /// Adds the operands of each [comparison with a bound](JoinKind::Compare) whose result is `read`. A one-off read has no such
    /// join and reads the operands themselves, and a view must break ties by the same columns as the read that verifies it.
    #[recursive]
    fn add_compared(&self, read: &mut BTreeSet<Id>) {
        if let Self::Join { kind: JoinKind::Compare(sign), tests, .. } = self
            && read.contains(&sign.id)
        {
            read.extend(tests.iter().flat_map(Scalar::columns));
        }
        self.inputs().into_iter().for_each(|input| input.add_compared(read));
    }

    #[recursive]
    fn add_keys(&mut self, needed: &Copies) {
        self.inputs_mut().into_iter().for_each(|input| input.add_keys(needed));
        let copies = Vec::from_iter(self.tied_results().into_iter().filter_map(|id| needed.get(&id)).flatten());
        if copies.is_empty() {
            return;
        }
        let mut read = BTreeSet::from_iter(copies.into_iter().flatten().copied());
        self.add_compared(&mut read);
        let is_needed = |var: &Var| read.contains(&var.id);
        let mut columns = Vec::from_iter(self.inputs()[0].columns().into_iter().filter(is_needed));
        columns.sort_by_key(|var| var.id);
        let columns = columns.into_iter().map(Scalar::from);
        match self {
            Self::Sort { order, .. } => extend_order(order, columns),
            Self::Window(_, windows) if windows.iter().any(|(var, call)| is_needed(var) && call.depends_on_ties()) => {
                let arguments = windows.iter().filter(|(var, _)| is_needed(var)).flat_map(|(_, call)| &call.arguments);
                let Window { partition, order, ties, .. } = &windows[0].1;
                let known = partition.iter().chain(order.iter().map(|sort| &sort.key));
                let keys = further_keys(known, ties.iter().chain(arguments).cloned().chain(columns));
                windows.iter_mut().for_each(|(_, call)| call.ties = keys.clone());
            }
            Self::Aggregate { aggregates, .. } => {
                let calls = aggregates.iter_mut().filter(|(_, call)| call.function == Fold::Concatenate);
                let calls = Vec::from_iter(calls.filter(|(var, _)| is_needed(var)));
                let arguments = Vec::from_iter(calls.iter().map(|(_, call)| call.arguments[0].clone()));
                calls.into_iter().for_each(|(_, call)| extend_order(&mut call.order, arguments.clone()));
            }
            _ => {}
        }
    }
}
