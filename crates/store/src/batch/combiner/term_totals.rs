//! The sums of [terms](seamline_core::terms) of many groups.

use arrow::array::ArrayRef;
use foldhash::HashMap;
use seamline_core::terms::Term;

use crate::batch::consolidate::add_terms;

/// The floats or numerics of a column nearly always fall into this many buckets or fewer.
const DENSE_BUCKETS: usize = 6;
/// About what an entry of the hash table takes, in bytes.
const ENTRY_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct TermTotals {
    /// The first buckets to be met, each with its amount in every group up to the last that has one.
    dense: Vec<(i32, Vec<i128>)>,
    /// The amounts in other buckets, by group and bucket.
    sparse: HashMap<(u32, i32), i128>,
}

impl TermTotals {
    #[inline]
    pub fn add(&mut self, group: u32, (bucket, amount): Term) {
        let mut place = self.dense.iter().position(|(known, _)| *known == bucket);
        if place.is_none() && self.dense.len() < DENSE_BUCKETS {
            place = Some(self.dense.len());
            self.dense.push((bucket, Vec::new()));
        }
        let total = match place.map(|place| &mut self.dense[place].1) {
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
        self.dense.iter().map(|(_, amounts)| size_of_val(&**amounts)).sum::<usize>() + self.sparse.len() * ENTRY_BYTES
    }

    /// The encoded sum of each of `count` groups.
    pub fn finish(self, count: usize) -> ArrayRef {
        let dense = self.dense.into_iter().flat_map(|(bucket, all)| (0..).map(move |group| (group, bucket)).zip(all));
        let all = dense.chain(self.sparse).filter(|(_, amount)| *amount != 0);
        let (groups, terms): (Vec<_>, Vec<_>) = all.map(|((group, bucket), amount)| (group, (bucket, amount))).unzip();
        add_terms(&groups, count, |index| [terms[index]])
    }
}
