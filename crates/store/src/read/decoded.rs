//! What has been unpacked of a page that several readers share, so that only the first to ask for something pays for it.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use parking_lot::Mutex;
use seamline_core::Changes;

use super::vector::Vector;
use crate::{Located, Sorted};

#[derive(Default)]
pub(super) struct Decoded {
    /// By the most rows in a vector.
    vectors: Mutex<BTreeMap<usize, Vectors>>,
    /// By the columns that were wanted.
    sorted: Mutex<BTreeMap<Option<Vec<usize>>, Sorted>>,
    pub by_key: OnceLock<(Sorted, Located)>,
}

struct Vectors {
    unpacked_columns: Vec<usize>,
    batches: Vec<Changes>,
}

impl Decoded {
    /// The rows of the vectors that `split` gives for `max_rows`, with the `wanted` columns at least.
    pub fn vectors<'a>(&self, max_rows: usize, wanted: &[usize], split: impl Fn() -> Vec<Vector<'a>>) -> Vec<Changes> {
        let unpack = |columns: &[usize]| Vec::from_iter(split().iter().map(|vector| vector.changes(columns)));
        let mut all = self.vectors.lock();
        let Vectors { unpacked_columns, batches } = all
            .entry(max_rows)
            .or_insert_with(|| Vectors { unpacked_columns: wanted.to_vec(), batches: unpack(wanted) });
        let missing = Vec::from_iter(wanted.iter().copied().filter(|column| !unpacked_columns.contains(column)));
        if !missing.is_empty() {
            for (batch, more) in batches.iter_mut().zip(unpack(&missing)) {
                missing.iter().for_each(|&column| batch.columns[column] = more.columns[column].clone());
            }
            unpacked_columns.extend(missing);
        }
        batches.clone()
    }

    /// What `sort` gives for the `wanted` columns.
    pub fn sorted(&self, wanted: Option<&[usize]>, sort: impl FnOnce() -> Sorted) -> Sorted {
        let mut wanted = wanted.map(<[usize]>::to_vec);
        if let Some(columns) = &mut wanted {
            columns.sort_unstable();
            columns.dedup();
        }
        self.sorted.lock().entry(wanted).or_insert_with(sort).clone()
    }
}
