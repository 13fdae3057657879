//! The rows of a large key that a lookup has counted but not read.
//!
//! One key may have more rows than memory holds, while a minimum needs just the first of them, and a count none. So a
//! stored block that lies wholly within one key stays unread, as a *gap*, until a reader needs its rows. Its bounds and the
//! sum of its weights are known, which is enough to pass over it.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_core::{Extent, Result};

use crate::block::{Pick, Size};
use crate::trace::run::Entry;
use crate::{Key, Located, Store};

/// The gaps of some keys, in no order.
#[derive(Clone, Default)]
pub(crate) struct Gaps {
    pub list: Vec<Gap>,
    /// Where they are read from, if there are any.
    store: Option<Store>,
}

/// An unread block, all of whose rows are one key's.
#[derive(Clone)]
pub(crate) struct Gap {
    /// The index of the key, and its place.
    pub key: u32,
    pub prefix: Key,
    pub bounds: Range<Key>,
    pub size: Size,
    extent: Extent,
}

/// A place within each of some keys, by the key's index.
pub(super) type Cuts = BTreeMap<u32, Key>;

impl Gaps {
    /// Takes a block as a gap if it lies wholly within the key at `prefix`, and says whether it does.
    pub fn try_add(&mut self, store: &Store, (key, prefix): (u32, &Key), entry: &Entry) -> bool {
        let Entry { bounds, size, gone, .. } = entry;
        let is_within = *prefix <= bounds.start && bounds.end <= prefix.clone().successor();
        let Some(extent) = entry.extent().filter(|_| is_within) else { return false };
        if !gone.contains(&prefix.partition()) {
            self.store.get_or_insert_with(|| store.clone());
            self.list.push(Gap { key, prefix: prefix.clone(), bounds: bounds.clone(), size: *size, extent });
        }
        true
    }

    /// What all their rows come to.
    pub fn size(&self) -> Size {
        let mut size = Size::default();
        self.list.iter().for_each(|gap| size += gap.size);
        size
    }

    /// Those of some adjacent keys, which are numbered from 0 again.
    pub fn slice(&self, keys: Range<usize>) -> Self {
        let within = self.list.iter().filter(|gap| keys.contains(&(gap.key as usize)));
        let list = within.map(|gap| Gap { key: gap.key - keys.start as u32, ..gap.clone() }).collect();
        Self { list, store: self.store.clone() }
    }

    /// For each key, the start of one of its gaps that are `chosen`: the `nth` lowest, given their number.
    pub fn nth_start(&self, is_chosen: impl Fn(&Gap) -> bool, nth: impl Fn(usize) -> usize) -> Cuts {
        self.nth_of(is_chosen, nth).map(|gap| (gap.key, gap.bounds.start.clone())).collect()
    }

    fn nth_of(&self, is_chosen: impl Fn(&Gap) -> bool, nth: impl Fn(usize) -> usize) -> impl Iterator<Item = &Gap> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        self.list.iter().filter(|gap| is_chosen(gap)).for_each(|gap| by_key.entry(gap.key).or_default().push(gap));
        by_key.into_values().map(move |mut gaps| {
            let nth = nth(gaps.len());
            *gaps.select_nth_unstable_by(nth, |a, b| a.bounds.start.cmp(&b.bounds.start)).1
        })
    }
}

impl Located {
    /// Reads the gaps that are wanted, all together.
    pub(super) async fn read_gaps(&mut self, is_wanted: impl Fn(&Gap) -> bool) -> Result<()> {
        let Gaps { list, store: Some(store) } = &mut self.gaps else { return Ok(()) };
        let wanted = Vec::from_iter(list.extract_if(.., |gap| is_wanted(gap)));
        let blocks = store.blocks(&Vec::from_iter(wanted.iter().map(|gap| gap.extent))).await?;
        for (gap, block) in wanted.iter().zip(blocks) {
            self.picks.push(Pick { ranges: vec![(gap.key, 0..block.rows() as u32)], block });
        }
        Ok(())
    }

    /// Reads the gaps that lie across the cuts. Each of the others is then wholly below its key's cut, or not at all.
    pub(super) async fn read_gaps_across(&mut self, cuts: &Cuts) -> Result<()> {
        self.read_gaps(|gap| cuts.get(&gap.key).is_some_and(|cut| gap.bounds.start < *cut && *cut < gap.bounds.end))
            .await
    }

    /// Passes over the gaps at the start of each chosen key in which all rows cancel, by bisection on the sum of the
    /// weights. Each step reads one block of each run at most.
    pub(super) async fn skip_cancelled_gaps(&mut self, is_chosen: impl Fn(usize) -> bool) -> Result<()> {
        // Places before which a key is known to have a live row.
        let mut limits = Cuts::new();
        loop {
            let is_open =
                |gap: &Gap| is_chosen(gap.key as usize) && limits.get(&gap.key).is_none_or(|it| gap.bounds.end < *it);
            let middles = self.gaps.nth_of(is_open, |count| count / 2);
            let mut cuts = Cuts::from_iter(middles.map(|gap| (gap.key, gap.bounds.end.clone())));
            if cuts.is_empty() {
                return Ok(());
            }
            self.read_gaps_across(&cuts).await?;
            let weights = self.weights_below(&cuts);
            limits.extend(cuts.extract_if(.., |key, _| weights[*key as usize] != 0));
            self.gaps.list.retain(|gap| cuts.get(&gap.key).is_none_or(|cut| *cut <= gap.bounds.start));
            self.narrow(self.layout.clone().order(), |key, ours, rows| match cuts.get(&(key as u32)) {
                Some(cut) => ours.first_from(cut.partition(), rows.clone(), cut)..rows.end,
                None => rows,
            });
        }
    }

    /// The sum of each key's weights below its cut, across which no gap may lie.
    fn weights_below(&self, cuts: &Cuts) -> Vec<i64> {
        let mut weights = vec![0i64; self.key_count];
        let mut add = |key: u32, weight| weights[key as usize] = weights[key as usize].wrapping_add(weight);
        let is_below = |gap: &&Gap| cuts.get(&gap.key).is_some_and(|cut| gap.bounds.end <= *cut);
        self.gaps.list.iter().filter(is_below).for_each(|gap| add(gap.key, gap.size.net_rows));
        for pick in &self.picks {
            let ours = pick.block.columns(self.layout.order());
            for ((key, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                if let Some(cut) = cuts.get(key) {
                    add(*key, pick.block.weight_of(rows.start..ours.first_from(cut.partition(), rows, cut)));
                }
            }
        }
        weights
    }
}
