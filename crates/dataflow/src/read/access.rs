//! Where a read finds its rows: in the relation itself, or in an index on it that has the columns and narrows it more.
//!
//! A ready index that doesn't trail is as much of the committed epoch as its relation is, so the choice can't be told from the answer.

use std::sync::Arc;

use arrow::array::Int32Array;
use seamline_core::cluster::Read;
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::index::Index;
use seamline_core::ipc::batch_of;
use seamline_core::skew::Salting;
use seamline_core::{Catalog, RelationId, Trailing};
use seamline_store::Layout;

use crate::graph::{Finalizer, Graphs};
use crate::output::spread;
use crate::selection::{Selector, Span, pinned_keys};

/// The most keys that are looked up in a salted index. More are scanned for.
const MAX_COLD_KEYS: usize = 1 << 16;

/// A relation, or one of its indexes.
pub(crate) struct AccessPath {
    pub relation: RelationId,
    pub layout: Arc<Layout>,
    pub finalizer: Option<Arc<Finalizer>>,
    /// For an index, the relation's columns that it stores.
    pub columns: Option<Vec<usize>>,
    pub salting: Option<Salting>,
    /// Whether the relation is itself an index that [has copies](Index::has_copies).
    pub has_copies: bool,
}

impl AccessPath {
    /// A relation's own, and then those of its ready indexes.
    pub fn all(catalog: &Catalog, id: RelationId) -> impl Iterator<Item = Self> {
        let indexes = catalog.iter().filter_map(move |(own, relation)| {
            let index =
                relation.index().filter(|index| index.on == id && relation.is_ready() && !index.has_copies())?;
            Some((own, Some(index)))
        });
        let mut graphs = Graphs::default();
        [(id, None)].into_iter().chain(indexes).map(move |(relation, index)| Self {
            relation,
            layout: graphs.layout(catalog, relation),
            finalizer: graphs.finalizer(catalog, relation),
            columns: index.map(Index::columns),
            salting: index.and_then(|index| index.salting.clone()),
            has_copies: catalog.get(relation).and_then(|it| it.index()).is_some_and(Index::has_copies),
        })
    }

    /// A read's selection and columns in its own terms, if it can serve that.
    pub fn translate(&self, read: &Read, trailing: &Trailing) -> Option<(Selection, Vec<usize>)> {
        let Some(stored) = &self.columns else { return Some((read.selection.clone(), read.columns.clone())) };
        let tested = read.selection.filter.iter().flat_map(Expr::columns);
        let mut needed = tested.chain(read.selection.pins.iter().map(|pin| &pin.column)).chain(&read.columns);
        (trailing.cause(self.relation).is_none() && needed.all(|column| stored.contains(column))).then(|| {
            let columns = read.columns.iter().map(|&column| self.place(column)).collect();
            (self.with_salts(read.selection.moved(|column| self.place(column))), columns)
        })
    }

    /// A selection of a salted index, which also pins the salt if it pins only keys that have just one. The salts of a hot key are
    /// left open, and so are sought in every partition.
    fn with_salts(&self, mut selection: Selection) -> Selection {
        let (Some(salting), mut key) = (&self.salting, self.layout.key_columns()) else { return selection };
        let column = key.pop().expect("a salt");
        let keys = pinned_keys(&selection, &Layout::new(self.layout.types().to_vec(), &key, &[]), MAX_COLD_KEYS);
        if let Some(keys) = keys.filter(|keys| spread::are_hot(keys, salting).true_count() == 0) {
            let count = if selection.pins_are_keys { keys.len() } else { 1 };
            let values = batch_of(vec![Arc::new(Int32Array::from_value(0, count))], count);
            selection.pins.push(Pin { column, values });
        }
        selection
    }

    /// Where it stores one of the relation's columns.
    pub fn place(&self, column: usize) -> usize {
        let place = |stored: &Vec<usize>| stored.iter().position(|&own| own == column).expect("a column of the index");
        self.columns.as_ref().map_or(column, place)
    }

    /// How many columns of its order can be searched. A view's totals may stand in for its rows, and share only their key.
    pub fn depth(&self) -> usize {
        if self.columns.is_some() { self.layout.order().len() } else { self.layout.key().len() }
    }
}

/// A read, in the terms of the relation or the index that serves it.
pub(crate) struct Access {
    pub relation: RelationId,
    pub selector: Selector,
    pub columns: Vec<usize>,
}

impl Access {
    pub fn best(catalog: &Catalog, trailing: &Trailing, read: &Read, partition_count: usize) -> Self {
        let mut all = AccessPath::all(catalog, read.relation).filter_map(|path| {
            let (selection, columns) = path.translate(read, trailing)?;
            let mut selector = Selector::new(&selection, &path.layout, partition_count);
            selector.skips_copies = path.has_copies;
            if path.depth() > path.layout.key().len()
                && let span = Span::of(&selection, &path.layout, path.depth(), partition_count)
                && span.columns > path.layout.key().len()
            {
                (selector.keys, selector.span) = (None, Some(span));
            }
            Some(Self { relation: path.relation, selector: selector.finalizing(path.finalizer), columns })
        });
        let own = all.next().expect("the relation itself");
        if own.selector.keys.is_some() || read.selection.filter.is_none() {
            return own;
        }
        all.fold(own, |best, other| if other.selector.narrowness() > best.selector.narrowness() { other } else { best })
    }
}
