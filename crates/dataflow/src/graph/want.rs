//! Where an operator's input comes from, if it is just some rows and columns of a relation.
//!
//! The catalog names a view's wants by the order in which they arise here. Each takes one of the view's arrangements,
//! used or not, and none changes what the others hold. So when a want is met in another way, all other state stays.

use std::sync::Arc;

use seamline_core::index::{Index, Supply, Want};
use seamline_core::plan::SortKey;
use seamline_store::{ArrangementId, Layout};

use super::lower::{Lowering, Stream};
use super::rows_of;
use crate::operator::Lens;

/// An input of an operator, and what the operator sees of it.
pub(super) type Input = (ArrangementId, Lens);

impl Lowering<'_> {
    /// Some `rows` by `key`, each key's in no order that matters. Unless that is their relation's own key, the lens
    /// has filters only if it `may_filter`.
    pub(super) fn keyed(&mut self, rows: &Stream, key: &[usize], may_filter: bool) -> Option<Input> {
        let (relation, lens) = self.lens(rows)?;
        let key = Vec::from_iter(key.iter().map(|&column| lens.columns[column]));
        if self.layout(rows_of(relation)).key_columns() == key {
            return Some((rows_of(relation), lens));
        } else if !may_filter && !lens.filters.is_empty() {
            return None;
        }
        self.want(Index::new(relation, key, &[], lens.reads()), &lens)
    }

    /// Some `rows` in the order of `layout`, for an operator that reads the head of each key.
    pub(super) fn ordered(&mut self, rows: &Stream, layout: Layout) -> Input {
        let shared = self.lens(rows).and_then(|(relation, lens)| {
            let key = layout.key().iter().map(|by| lens.columns[by.column]).collect();
            let order = layout.rest().iter().map(|&by| SortKey { column: lens.columns[by.column], ..by });
            self.want(Index::new(relation, key, &Vec::from_iter(order), lens.reads()), &lens)
        });
        shared.unwrap_or_else(|| (self.arrange(rows, layout), Lens::clear(rows.types.len())))
    }

    /// None if the caller is to arrange the rows itself, and that next.
    fn want(&mut self, index: Index, lens: &Lens) -> Option<Input> {
        if index.key.is_empty() {
            return None;
        }
        let supply = self.supplies.get(self.wants.len()).map_or(Supply::Open, |want| want.supply.clone());
        let want = Want {
            index,
            is_filtered: !lens.filters.is_empty(),
            supply: supply.clone(),
            fraction: None,
            hot_keys: Vec::new(),
        };
        self.wants.push((want, self.next_arrangement()));
        let (input, index) = match supply {
            Supply::Open | Supply::Private => return None,
            Supply::Own(index) => {
                let rows = self.scan(index.on, &index.columns());
                (self.arrange(&rows, rows.layout_for(&index)), index)
            }
            Supply::Shared(id) => {
                self.layouts.push(Arc::new(Layout::new(Vec::new(), &[], &[])));
                (rows_of(id), (self.upstream)(id).index.clone().expect("an index"))
            }
        };
        Some((input, lens.moved(|column| index.place(column).expect("an index that covers the want"))))
    }
}
