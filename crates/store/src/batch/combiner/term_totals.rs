//! The sums of [terms](seamline_core::terms) of many groups.

use arrow::array::ArrayRef;
use foldhash::HashMap;
use seamline_core::terms::Term;

use crate::batch::consolidate::add_terms;

/// The floats or numerics of a column nearly always fall into this many buckets or fewer.
const DENSE_BUCKETS: usize = 8;
/// About what an entry of the hash table takes, in bytes.
const ENTRY_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct TermTotals {
    /// The first buckets to be met; and for each, its amount in every group up to the last that has one.
    buckets: [i32; DENSE_BUCKETS],
    dense: Vec<Vec<i128>>,
    /// The amounts in other buckets, by group and bucket.
    sparse: HashMap<(u32, i32), i128>,
}

impl TermTotals {
    #[inline]
    pub fn add(&mut self, group: u32, (bucket, amount): Term) {
        // Which bucket a value falls into can't be foreseen, so all are compared, without a branch.
        let found =
            (0..).zip(self.buckets).fold(0_u32, |found, (place, known)| found | u32::from(known == bucket) << place);
        let mut place = found.trailing_zeros() as usize;
        if place >= self.dense.len() && self.dense.len() < DENSE_BUCKETS {
            place = self.dense.len();
            self.buckets[place] = bucket;
            self.dense.push(Vec::new());
        }
        let total = match self.dense.get_mut(place) {
            Some(amounts) => {
                if amounts.len() <= group as usize {
                    amounts.resize(group as usize + 1, 0);
                }
                &mut amounts[group as usize]
            }
            None => self.sparse.entry((group, bucket)).or_default(),
        };
        *total = total.wrapping_add(amount);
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
