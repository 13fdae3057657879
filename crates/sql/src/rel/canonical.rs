//! A form of a query in which two bindings of one text can be compared, although they have numbered their columns differently.

use std::cell::RefCell;
use std::collections::HashMap;

use recursive::recursive;

use super::{JoinKind, Rel, Source, keep};
use crate::scalar::{Id, Ids, Node, Scalar, Var};

impl Rel {
    /// The query with just these `columns` and what they need, and with ids in the order of their first use. Two queries with
    /// equal forms give the same rows. The converse does not hold.
    pub fn canonical(self, ids: &mut Ids, columns: &[Var]) -> Self {
        let (mut rel, numbers) = (self.prune_to(ids, keep(columns.iter().copied())), RefCell::new(HashMap::new()));
        rel.renumber(&|old| {
            let mut numbers = numbers.borrow_mut();
            let next = numbers.len() as Id;
            *numbers.entry(old).or_insert(next)
        });
        rel
    }

    #[recursive]
    fn renumber(&mut self, new: &dyn Fn(Id) -> Id) {
        let var = |var: &mut Var| var.id = new(var.id);
        let scalar = |scalar: &mut Scalar| {
            scalar.replace(&|part| match part.node {
                Node::Column(id) => Some(Scalar { ty: part.ty, node: Node::Column(new(id)) }),
                _ => None,
            })
        };
        let definition = |(column, value): &mut (Var, Scalar)| {
            var(column);
            scalar(value);
        };
        self.inputs_mut().into_iter().for_each(|input| input.renumber(new));
        match self {
            Self::Values(columns, rows) => {
                columns.iter_mut().for_each(var);
                rows.iter_mut().flatten().for_each(scalar);
            }
            Self::Scan(source, columns) => {
                if let Source::WorkTable(id, _) = source {
                    *id = new(*id);
                }
                columns.iter_mut().for_each(|column| var(&mut column.0));
            }
            Self::Filter(_, tests) => tests.iter_mut().for_each(scalar),
            Self::Project(_, columns) => columns.iter_mut().for_each(definition),
            Self::Union(columns, _) => columns.iter_mut().for_each(var),
            Self::Aggregate { keys, aggregates, .. } => {
                keys.iter_mut().for_each(definition);
                for (column, aggregate) in aggregates {
                    var(column);
                    aggregate.operands().for_each(scalar);
                }
            }
            Self::Join { kind, keys, tests, .. } => {
                if let JoinKind::Mark(column) | JoinKind::Compare(column) = kind {
                    var(column);
                }
                keys.iter_mut().flat_map(|(left, right)| [left, right]).chain(tests).for_each(scalar);
            }
            Self::Window(_, windows) => {
                for (column, window) in windows {
                    var(column);
                    window.operands().for_each(scalar);
                }
            }
            Self::Unnest(_, kept, arrays) => {
                kept.iter_mut().for_each(var);
                arrays.iter_mut().for_each(definition);
            }
            Self::Sort { order, rank, .. } => {
                var(rank);
                order.iter_mut().for_each(|sort| scalar(&mut sort.key));
            }
            Self::Recursion(recursion) => {
                recursion.id = new(recursion.id);
                recursion.columns.iter_mut().for_each(var);
            }
        }
    }
}
