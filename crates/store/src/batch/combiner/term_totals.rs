//! The sums of [`terms`] of many groups.

use std::ops::BitOr;

use arrow::array::{ArrayRef, BinaryArray};
use foldhash::HashMap;
use seamline_core::terms;

use crate::batch::consolidate::add_terms;

/// The floats or numerics of a column nearly always fall into this many buckets or fewer.
const DENSE_BUCKETS: usize = 8;
/// About what an entry of the hash table takes, in bytes.
const ENTRY_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct TermTotals {
    /// The first buckets to be met; and for each, its amount in every group.
    buckets: [i32; DENSE_BUCKETS],
    dense: Vec<Vec<i128>>,
    /// The amounts in other buckets, by group and bucket.
    sparse: HashMap<(u32, i32), i128>,
}

impl TermTotals {
    /// Adds each row of `addends` to its group.
    pub fn add(&mut self, groups: &[u32], addends: &BinaryArray) {
        let mut placed = Vec::with_capacity(groups.len());
        for (row, &group) in groups.iter().enumerate() {
            for (bucket, amount) in terms::decode(addends.value(row)) {
                match self.place_of(bucket) {
                    Some(place) => placed.push((place, group, amount)),
                    None => {
                        let total = self.sparse.entry((group, bucket)).or_default();
                        *total = total.wrapping_add(amount);
                    }
                }
            }
        }
        let count = groups.iter().max().map_or(0, |&last| last as usize + 1);
        self.dense.iter_mut().for_each(|amounts| amounts.resize(count.max(amounts.len()), 0));
        // A loop of its own, which is so short that its cache misses overlap.
        for (place, group, amount) in placed {
            let total = &mut self.dense[place][group as usize];
            *total = total.wrapping_add(amount);
        }
    }

    /// The place of a bucket among the dense ones, if it has one or can be given one.
    #[inline]
    fn place_of(&mut self, bucket: i32) -> Option<usize> {
        // Which bucket a value falls into can't be foreseen, so all are compared, without a branch.
        let matches = (0..).zip(self.buckets).map(|(place, known)| u32::from(known == bucket) << place);
        let place = (matches.fold(0, u32::bitor).trailing_zeros() as usize).min(self.dense.len());
        if place == self.dense.len() {
            *self.buckets.get_mut(place)? = bucket;
            self.dense.push(Vec::new());
        }
        Some(place)
    }

    /// About how many bytes it holds.
    pub fn bytes(&self) -> usize {
        self.dense.iter().map(|amounts| size_of_val(&**amounts)).sum::<usize>() + self.sparse.len() * ENTRY_BYTES
    }

    /// The encoded sum of each of `count` groups.
    pub fn finish(self, count: usize) -> ArrayRef {
        let dense = self
            .buckets
            .into_iter()
            .zip(self.dense)
            .flat_map(|(bucket, all)| (0..).map(move |group| (group, bucket)).zip(all));
        let all = dense.chain(self.sparse).filter(|(_, amount)| *amount != 0);
        let (groups, terms): (Vec<_>, Vec<_>) = all.map(|((group, bucket), amount)| (group, (bucket, amount))).unzip();
        add_terms(&groups, count, |index| [terms[index]])
    }
}
