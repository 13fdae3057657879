//! One lookup for many readers.
//!
//! A lookup searches every run for each key, and its reader then merges what the runs have. Where many readers want
//! overlapping keys of one trace, both are done once, ahead, for all their keys. Each reader then searches one small block of
//! keys, and finds the rows of a small key already merged, in another. A trace gives the same answers either way.

use std::sync::Arc;

use arrow::array::BooleanArray;
use seamline_core::Result;

use crate::block::Pick;
use crate::order::gallop;
use crate::read::probes::Probes;
use crate::trace::Prelocated;
use crate::{Block, Located, Sorted, Store, Trace};

/// The most unpacked bytes of a key whose rows are merged ahead. A reader may need only the first rows of a larger one.
const MAX_MERGED_KEY_BYTES: usize = 2048;

impl Trace {
    /// The same trace, in which lookups of `keys` are cheap. It holds up to `max_bytes` of merged rows. Keys that are too
    /// large to be read by a lookup are left to each reader, and so are all if it would have to read and hold far more than that.
    pub async fn prelocate(&self, store: &Store, keys: &Sorted, max_bytes: usize) -> Result<Self> {
        let located = self.locate_within(store, keys, max_bytes.saturating_mul(2)).await?;
        let Some(mut located) = located else { return Ok(self.clone()) };
        let mut is_read = vec![true; keys.len()];
        located.gaps.list.iter().for_each(|gap| is_read[gap.key as usize] = false);
        let max_key_bytes = MAX_MERGED_KEY_BYTES.min(max_bytes / keys.len().max(1));
        let sizes = located.bytes_by_key(usize::MAX);
        located.merge_keys(keys, |key| is_read[key] && sizes[key] <= max_key_bytes);

        let read = Vec::from_iter((0..keys.len() as u32).filter(|&key| is_read[key as usize]).zip(0..));
        let (keys, picks) = (Block::pack(&keys.filter(&is_read.into())), renumber(&located.picks, &read));
        let prelocated = Prelocated { run_count: self.runs.len(), keys, picks };
        Ok(Self { prelocated: Some(Arc::new(prelocated)), ..self.clone() })
    }

    /// [`Self::locate_within`], which searches the first runs only for the keys that were not looked up `ahead`.
    pub(super) async fn locate_with(
        &self,
        ahead: &Prelocated,
        store: &Store,
        keys: &Sorted,
        max_bytes: usize,
    ) -> Result<Option<Located>> {
        let (probes, mut is_missing) = (Probes::new(keys), vec![true; keys.len()]);
        let stretches = probes.stretches(&ahead.keys, 0..keys.len(), |_| false);
        let found = probes.search(&self.layout.of_key(), &ahead.keys, stretches);
        let found = Vec::from_iter(found.into_iter().map(|(key, rows)| (rows.start, key)));
        found.iter().for_each(|&(_, key)| is_missing[key as usize] = false);

        let ((first, later), is_missing) = (self.runs.split_at(ahead.run_count), BooleanArray::from(is_missing));
        let missing = Vec::from_iter(is_missing.values().set_indices_u32());
        let Some(mut located) = self.locate_in(first, store, &keys.filter(&is_missing), max_bytes).await? else {
            return Ok(None);
        };
        let ranges = located.picks.iter_mut().flat_map(|pick| &mut pick.ranges).map(|(key, _)| key);
        ranges
            .chain(located.gaps.list.iter_mut().map(|gap| &mut gap.key))
            .for_each(|key| *key = missing[*key as usize]);
        located.key_count = keys.len();
        located.picks.extend(renumber(&ahead.picks, &found));
        if !later.is_empty() {
            let added = self.locate_in(later, store, keys, max_bytes).await?.filter(|it| it.gaps.list.is_empty());
            located.picks.extend(added.expect("runs that are added to a trace are in memory").picks);
        }
        Ok(Some(located))
    }
}

impl Located {
    /// Merges the rows of the chosen keys into one block.
    fn merge_keys(&mut self, keys: &Sorted, is_chosen: impl Fn(usize) -> bool) {
        let mut chosen = Vec::new();
        self.picks.retain_mut(|Pick { block, ranges }| {
            let taken = Vec::from_iter(ranges.extract_if(.., |(key, _)| is_chosen(*key as usize)));
            chosen.extend((!taken.is_empty()).then(|| Pick { block: block.clone(), ranges: taken }));
            !ranges.is_empty()
        });
        self.add_merged(keys, &chosen);
    }
}

/// The picks of just some keys, given each one's old and new index. Both rise.
fn renumber(picks: &[Pick<u32>], keys: &[(u32, u32)]) -> Vec<Pick<u32>> {
    let narrow = |Pick { block, ranges }: &Pick<u32>| {
        let (mut kept, mut key, mut range) = (Vec::new(), 0, 0);
        while key < keys.len() && range < ranges.len() {
            let ((old, new), (present, rows)) = (keys[key], &ranges[range]);
            if old < *present {
                key = gallop(key..keys.len(), |key| keys[key].0 < *present);
            } else if *present < old {
                range = gallop(range..ranges.len(), |range| ranges[range].0 < old);
            } else {
                kept.push((new, rows.clone()));
                range += 1;
            }
        }
        (!kept.is_empty()).then(|| Pick { block: block.clone(), ranges: kept })
    };
    picks.iter().filter_map(narrow).collect()
}
