//! Whether the names in a row of the log meant then what they mean now. No I/O.
//!
//! The log has names for columns and for enum labels, as they were when the row was written. The catalog is only seen at
//! checks, and between two of those a name may have been lent to something else. So a link keeps the [`Names`] of earlier
//! checks until the slot has passed them, and each [`Use`] of a name must be unambiguous between then and now.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::shape::Shape;

/// What one check has seen of the followed columns, each in this table's order.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Names {
    versions: Vec<String>,
    labels: Vec<BTreeSet<String>>,
    /// Where they lie in the rows of each member.
    places: BTreeMap<u32, Vec<Option<usize>>>,
}

/// What a row was taken to mean.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// The column with this index has this enum label.
    Label(usize, String),
    /// The followed columns lie at these places in the rows of this member.
    Places(u32, Vec<usize>),
}

impl Names {
    pub fn of(shape: &Shape) -> Self {
        let columns = || shape.columns.iter();
        let places =
            |member| columns().map(|it| shape.layout(member).iter().position(|name| *name == it.name)).collect();
        Self {
            versions: columns().map(|column| column.version.clone()).collect(),
            labels: columns().map(|it| it.labels.iter().flat_map(BTreeMap::keys).cloned().collect()).collect(),
            places: shape.leaves().map(|(member, _)| (member, places(member))).collect(),
        }
    }

    /// Forgets the column with this index.
    pub fn remove(&mut self, column: usize) {
        self.versions.remove(column);
        self.labels.remove(column);
        self.places.values_mut().for_each(|places| _ = places.remove(column));
    }

    pub fn has_label(&self, column: usize, label: &str) -> bool {
        self.labels[column].contains(label)
    }

    /// The index of a column that a row may have been misread in, if it was written between these names and those of `now`.
    pub fn ambiguous(&self, now: &Self, used: &Use) -> Option<usize> {
        match used {
            // The older labels are known to have kept their names. A lone new one has had none to swap with.
            &Use::Label(column, ref label) => {
                let is_lone = now.labels[column].len() == self.labels[column].len() + 1 && now.has_label(column, label);
                (!self.has_label(column, label) && !is_lone).then_some(column)
            }
            // Renaming a column changes its version. It only ever moves forward, when one before it is dropped.
            Use::Places(member, places) => (0..places.len()).find(|&column| {
                let mut known = [self, now].into_iter().filter_map(|names| names.places.get(member));
                self.versions[column] != now.versions[column] && known.any(|it| it[column] != Some(places[column]))
            }),
        }
    }
}
