//! Indexes: a relation's rows in another order, kept once for all who need them so.
//!
//! An index is a view of some columns of a relation, with no filter, and with a key and an order of its own. It comes
//! to be in one of two ways. `CREATE INDEX` backfills it like any view. Or else a view with an [`IndexCandidate`]
//! builds it as a part of its own state, under its own rate limit, and gives it up to the catalog once it is ready. So
//! whatever is shared is complete. A view that wants the same meanwhile waits for it, but only while its builder goes
//! at full speed: if that is limited, paused, refused or dropped, the other builds its own.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::RelationId;
use crate::plan::SortKey;
use crate::skew::{Deal, Salting};

/// The shape of an index, in terms of the columns of the relation that it is on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// A table or a view.
    pub on: RelationId,
    /// The columns that pick a row's partition, and lead its order.
    pub key: Vec<usize>,
    /// How the rows of a key are ordered.
    order: Vec<SortKey>,
    /// The other columns that it has.
    rest: BTreeSet<usize>,
    /// How the rows of its hot keys are spread, if it has any. Their salt is stored after its columns, and ends the stored key.
    #[serde(default)]
    pub salting: Option<Salting>,
}

/// An input of one of a view's operators that is just some rows and columns of a relation, by a key that it lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexCandidate {
    /// The least index that would do.
    pub index: Index,
    /// Whether the view needs only some of the rows.
    pub is_filtered: bool,
    /// Where it gets them.
    pub supply: Supply,
    /// The fraction of the rows that a private copy had when the view became ready, unless there were none.
    pub fraction: Option<f32>,
    /// The number of the view's [skew](crate::catalog::View::skews) that gives its index a salting, if that has one.
    #[serde(default)]
    pub skew: Option<usize>,
}

/// How an [`IndexCandidate`] is met.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Supply {
    /// That is decided when the view starts.
    Open,
    /// By a copy of just its rows.
    Private,
    /// By this index, which is a part of the view's state for now.
    Own(Index),
    /// By this index of the catalog, which is ready.
    Shared(RelationId),
}

/// The choice to keep only the best rows of each group for one of a view's minimums, maximums or top-Ns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Truncation {
    /// Which one, as the engine numbers those that read a relation's rows.
    pub number: usize,
    /// The index that it would otherwise be a candidate for, if any.
    pub index: Option<Index>,
    /// Short hashes of the keys whose rows are spread over all workers.
    pub hot_keys: Vec<u16>,
}

impl Index {
    /// Any of `order` and `columns` that it has already are left out.
    pub fn new(on: RelationId, key: Vec<usize>, order: &[SortKey], columns: impl IntoIterator<Item = usize>) -> Self {
        let mut seen: BTreeSet<_> = key.iter().copied().collect();
        let order = order.iter().copied().filter(|by| seen.insert(by.column)).collect();
        let rest = columns.into_iter().filter(|column| !seen.contains(column)).collect();
        Self { on, key, order, rest, salting: None }
    }

    /// The same with this `salting`, and with any columns that it lacks for that.
    pub fn salted(self, salting: Salting) -> Self {
        Self { salting: Some(salting), ..self }
    }

    /// Whether it has the rows of hot keys several times. Only a join has a use for such an index.
    pub fn has_copies(&self) -> bool {
        self.salting.as_ref().is_some_and(|salting| salting.deal == Deal::Copies)
    }

    /// The order of a key's rows, which goes on through all its columns.
    pub fn order(&self) -> impl Iterator<Item = SortKey> {
        let has = |column: &usize| {
            self.key.contains(column) || self.rest.contains(column) || self.order.iter().any(|by| by.column == *column)
        };
        let for_salts = self.salting.iter().flat_map(Salting::columns).filter(move |column| !has(column));
        self.order.iter().copied().chain(self.rest.iter().chain(for_salts).copied().map(SortKey::ascending))
    }

    /// Its key, and then the columns that order a key's rows: what `CREATE INDEX` lists.
    pub fn listed(&self) -> Vec<usize> {
        self.key.iter().copied().chain(self.order.iter().map(|by| by.column)).collect()
    }

    /// Whether the order of a key's rows matters to its reader.
    pub fn is_ordered(&self) -> bool {
        !self.order.is_empty()
    }

    /// Its columns, as it stores them.
    pub fn columns(&self) -> Vec<usize> {
        self.key.iter().copied().chain(self.order().map(|by| by.column)).collect()
    }

    /// Where it stores one of the relation's columns, if it has that.
    pub fn place(&self, column: usize) -> Option<usize> {
        self.columns().into_iter().position(|own| own == column)
    }

    /// Whether the two are on one relation, by one key.
    pub fn is_like(&self, other: &Self) -> bool {
        self.on == other.on && self.key == other.key
    }

    /// Whether it can stand in for `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.salting == other.salting && self.has_rows_of(other)
    }

    /// Whether it could, if the two had the same salting.
    pub fn has_rows_of(&self, other: &Self) -> bool {
        self.is_like(other)
            && self.order().take(other.order.len()).eq(other.order.iter().copied())
            && other.rest.iter().all(|&column| self.place(column).is_some())
    }

    /// The least index that covers both, if their orders allow one.
    pub fn merged(&self, other: &Self) -> Option<Self> {
        let longer = if self.order.len() < other.order.len() { other } else { self };
        let merged = Self::new(self.on, self.key.clone(), &longer.order, [self.columns(), other.columns()].concat());
        let merged = Self { salting: self.salting.clone(), ..merged };
        (merged.covers(self) && merged.covers(other)).then_some(merged)
    }
}
