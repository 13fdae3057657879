//! The first rows of some keys after a batch of changes, worked out from their first rows before it.
//!
//! If the rows of a key are known up to some row, then after the changes they are known up to the same place: they are the sum of
//! those rows and of the changes up to there. So no run has to be read a second time, unless that leaves too few.

use arrow::array::BooleanArray;
use seamline_core::Changes;

use crate::batch::consolidate::add_up;
use crate::order::{self, Columns, gallop};
use crate::{Found, Layout, Located};

impl Found {
    /// Its rows after some `changes` to the same keys. It must have the first `depth` rows of each, or else all. Of a key that had
    /// `depth`, the result has just the rows that don't sort after the last of those.
    pub fn after(&self, layout: &Layout, depth: usize, changes: &Self, key_count: usize) -> Self {
        let [ours, theirs] = [self, changes].map(|it| Columns::new(&it.changes.columns, layout.rest()));
        let mut is_known = vec![false; changes.keys.len()];
        for (rows, changed) in self.by_key(key_count).zip(changes.by_key(key_count)) {
            let end = match rows.len() < depth {
                true => changed.end,
                false => gallop(changed.clone(), |change| theirs.compare(change, &ours, rows.end - 1).is_le()),
            };
            is_known[changed.start..end].fill(true);
        }
        let known = Self { changes: changes.changes.clone(), keys: changes.keys.clone() }.filter(&is_known.into());
        let (keys, all) = ([&self.keys[..], &known.keys].concat(), Changes::concat([&self.changes, &known.changes]));
        let (keys, changes) = add_up(layout, &keys, &all, order::sort(&keys, &all.columns, &[], layout.rest()), false);
        Self { changes, keys }
    }
}

impl Located {
    /// Just the keys for which `keep` is true, which are numbered from 0 again.
    pub fn filter(&self, keep: &BooleanArray) -> Self {
        let (mut kept, mut numbers) = (Self { key_count: keep.true_count(), ..self.clone() }, vec![None; keep.len()]);
        keep.values().set_indices().zip(0..).for_each(|(key, number)| numbers[key] = Some(number));
        let renumber = |key: &mut u32| numbers[*key as usize].map(|number| *key = number).is_some();
        kept.picks.retain_mut(|pick| {
            pick.ranges.retain_mut(|(key, _)| renumber(key));
            !pick.ranges.is_empty()
        });
        kept.gaps.list.retain_mut(|gap| renumber(&mut gap.key));
        kept
    }
}
