//! Where a read finds its rows: in the relation itself, or in an index on it that has the columns and narrows it more.
//!
//! A ready index that doesn't trail is as much of the committed epoch as its relation is, so the choice can't be told from the answer.

use seamline_core::cluster::Read;
use seamline_core::expr::Expr;
use seamline_core::{Catalog, RelationId, Trailing};

use crate::graph::Graphs;
use crate::selection::Selector;

/// A read, in the terms of the relation or the index that serves it.
pub(crate) struct Access {
    pub relation: RelationId,
    pub selector: Selector,
    pub columns: Vec<usize>,
}

impl Access {
    pub fn best(
        catalog: &Catalog,
        trailing: &Trailing,
        graphs: &mut Graphs,
        read: &Read,
        partition_count: usize,
    ) -> Self {
        let mut through = |relation, place: &dyn Fn(usize) -> usize| {
            let layout = graphs.layout(catalog, relation);
            let selector = Selector::new(&read.selection.moved(place), &layout, partition_count)
                .finalizing(graphs.finalizer(catalog, relation));
            Self { relation, selector, columns: read.columns.iter().map(|&column| place(column)).collect() }
        };
        let mut best = through(read.relation, &|column| column);
        let Some(tested) = read.selection.filter.as_ref().map(Expr::columns).filter(|_| best.selector.keys.is_none())
        else {
            return best;
        };
        for (id, relation) in catalog.iter() {
            let Some(index) = relation.index().filter(|index| index.on == read.relation) else { continue };
            if relation.is_ready()
                && trailing.cause(id).is_none()
                && tested.iter().chain(&read.columns).all(|&column| index.place(column).is_some())
            {
                let other = through(id, &|column| index.place(column).expect("a column of the index"));
                if other.selector.narrowness() > best.selector.narrowness() {
                    best = other;
                }
            }
        }
        best
    }
}
