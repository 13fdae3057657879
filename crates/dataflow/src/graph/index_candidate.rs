//! Where an operator's input comes from, if it is just some rows and columns of a relation.
//!
//! The catalog names a view's index candidates by the order in which they arise here. Each takes one of the view's arrangements,
//! used or not, and none changes what the others hold. So when an index candidate is met in another way, all other state stays.

use std::sync::Arc;

use seamline_core::index::{Index, IndexCandidate, Supply};
use seamline_core::plan::SortKey;
use seamline_core::skew::{Deal, Salting};
use seamline_store::{ArrangementId, Layout};

use super::lower::{Lowering, Stream};
use super::rows_of;
use crate::operator::FilterProject;

/// An input of an operator, and what the operator sees of it.
pub(super) type Input = (ArrangementId, FilterProject);

impl Lowering<'_> {
    /// Some `rows` by `key`, each key's in no order that matters. Unless that is their relation's own key, the filter
    /// and projection has filters only if it `may_filter`.
    pub(super) fn keyed(&mut self, rows: &Stream, key: &[usize], may_filter: bool) -> Option<Input> {
        let (relation, filter_project) = self.filter_project(rows)?;
        let key = Vec::from_iter(key.iter().map(|&column| filter_project.columns[column]));
        if self.layout(rows_of(relation)).key_columns() == key {
            return Some((rows_of(relation), filter_project));
        } else if !may_filter && !filter_project.filters.is_empty() {
            return None;
        }
        self.index_candidate(Index::new(relation, key, &[], filter_project.reads()), &filter_project, None)
    }

    /// Some `rows` in the order of `layout`, for an operator that reads the head of each key.
    pub(super) fn ordered(&mut self, rows: &Stream, layout: Layout) -> Input {
        let shared = self.index_for(rows, &layout).and_then(|(index, seen)| self.index_candidate(index, &seen, None));
        shared.unwrap_or_else(|| (self.arrange(rows, layout), FilterProject::clear(rows.types.len())))
    }

    /// The least index that has `rows` in the order of `layout`, and which of its relation's rows and columns they are.
    pub(super) fn index_for(&mut self, rows: &Stream, layout: &Layout) -> Option<(Index, FilterProject)> {
        let (relation, filter_project) = self.filter_project(rows)?;
        let key = layout.key().iter().map(|by| filter_project.columns[by.column]).collect();
        let order = layout.rest().iter().map(|&by| SortKey { column: filter_project.columns[by.column], ..by });
        Some((Index::new(relation, key, &Vec::from_iter(order), filter_project.reads()), filter_project))
    }

    /// The rows that an index has.
    pub(super) fn rows_for(&mut self, index: &Index) -> Stream {
        let rows = self.scan(index.on, &index.columns());
        let Some(salting) = index.salting.clone() else { return rows };
        let deal = match salting.deal {
            Deal::By(columns) => Deal::By(columns.iter().map(|&it| index.place(it).expect("its column")).collect()),
            Deal::Copies => Deal::Copies,
        };
        rows.salted(&Vec::from_iter(0..index.key.len()), Salting { deal, ..salting })
    }

    /// None if the caller is to arrange the rows itself, and that next. A salted `index` comes with the number of its `skew`.
    pub(super) fn index_candidate(
        &mut self,
        index: Index,
        filter_project: &FilterProject,
        skew: Option<usize>,
    ) -> Option<Input> {
        if index.key.is_empty() {
            return None;
        }
        let supply = self
            .supplies
            .get(self.index_candidates.len())
            .map_or(Supply::Open, |index_candidate| index_candidate.supply.clone());
        let salting = index.salting.clone();
        let index_candidate = IndexCandidate {
            index,
            is_filtered: !filter_project.filters.is_empty(),
            supply: supply.clone(),
            fraction: None,
            skew,
        };
        self.index_candidates.push((index_candidate, self.next_arrangement()));
        let (input, index) = match supply {
            Supply::Open | Supply::Private => return None,
            Supply::Own(index) => {
                let rows = self.rows_for(&index);
                (self.arrange(&rows, rows.layout_for(&index)), index)
            }
            Supply::Shared(id) => {
                self.layouts.push(Arc::new(Layout::new(Vec::new(), &[], &[])));
                (rows_of(id), (self.upstream)(id).index.clone().expect("an index"))
            }
        };
        assert_eq!(index.salting, salting, "an index whose salts are not those of the view's other state");
        Some((
            input,
            filter_project.moved(|column| index.place(column).expect("an index that covers the index candidate")),
        ))
    }
}
