//! Skew: keys that have so many rows that their owners would be far busier than the other workers.
//!
//! A *salted* arrangement has one more column in its key. That is 0 for most keys, but the rows of a *hot* key have many salts,
//! and so lie in many partitions. A top-N ranks each salt's rows, and then their best. A join meets them with a copy of the other
//! side's rows of that key for each salt.
//!
//! > **Invariant.** A row's salt follows from the row and from a [`Salting`], which is fixed for the arrangement's life. So a
//! > retraction lands where its insertion did.
//!
//! Which keys are hot thus decides only how fast a view is. A view that needs other ones is built again, in a shadow.

use serde::{Deserialize, Serialize};

use crate::RelationId;

/// How rows get their salts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Salting {
    /// Hashes of the hot keys, in order. A key that only shares the hash of one counts as hot too.
    pub hot: Vec<u32>,
    /// How many salts a hot key has.
    pub salts: u16,
    /// Which of them its rows get.
    pub deal: Deal,
}

/// Which salts a row of a hot key gets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deal {
    /// One, by the hash of these columns.
    By(Vec<usize>),
    /// Every one, unless its key has a NULL and so matches nothing.
    Copies,
}

/// An input of an operator whose key is some columns of a relation. Views that have the same site can have the same salting, and so
/// share an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// The relation.
    pub on: RelationId,
    /// Its columns that are the input's key.
    pub key: Vec<usize>,
    /// Whether the input is more than some of its rows and columns, such as a join of it.
    pub is_derived: bool,
    /// The operator.
    pub reader: Reader,
}

/// What reads a [`Site`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reader {
    /// A top-N, a minimum or a maximum, with the relation's column that it orders by first, if that is one.
    Ranking(Option<usize>),
    /// A join, with the relation and the key of its other side. Without those, that side has one row for a key at most.
    Join(Option<(RelationId, Vec<usize>)>),
}

/// The choice to salt a site of a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Skew {
    /// The site.
    pub site: Site,
    /// It deals by columns of the site's relation.
    pub salting: Salting,
    /// The hot keys that made salting worth its cost. The others have less than a worker's share of the rows.
    pub hottest: Vec<u32>,
    /// The keys that were left out because a join's other side has too many rows of them to copy.
    pub contested: Vec<u32>,
}

impl Salting {
    /// The same, for the other side of a join.
    pub fn copying(&self) -> Self {
        Self { deal: Deal::Copies, ..self.clone() }
    }

    /// The columns that pick a salt.
    pub fn columns(&self) -> &[usize] {
        if let Deal::By(columns) = &self.deal { columns } else { &[] }
    }

    /// Whether the key with this hash is hot.
    pub fn is_hot(&self, hash: u32) -> bool {
        self.hot.binary_search(&hash).is_ok()
    }
}

impl Skew {
    /// Whether `other` would do in its place. A cluster may double before that has too few salts.
    pub fn is_met_by(&self, other: &Self) -> bool {
        self.site == other.site
            && self.salting.salts / 2 <= other.salting.salts
            && self.hottest.iter().all(|&key| other.salting.is_hot(key))
    }
}
