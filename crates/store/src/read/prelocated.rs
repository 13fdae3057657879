//! One lookup for many readers.
//!
//! A lookup searches every run for each key, and its reader then merges what the runs have. Where many readers want
//! overlapping keys of one trace, both are done once, ahead, for all their keys. Each reader then searches one small block of
//! keys, and finds the rows of a small key already merged, in another. A trace gives the same answers either way.

use std::fmt;
use std::sync::Arc;

use seamline_core::Result;

use crate::block::Pick;
use crate::order::gallop;
use crate::read::gap::Gaps;
use crate::read::probes::Probes;
use crate::trace::run::Run;
use crate::{Block, Located, Sorted, Store, Trace};

/// The most unpacked bytes of a key whose rows are merged ahead. A reader may need only the first rows of a larger one.
const MAX_MERGED_KEY_BYTES: usize = 2048;

/// Where the rows of some keys lie, in the first runs of a trace.
pub(crate) struct Prelocated {
    run_count: usize,
    keys: Block,
    located: Located,
}

impl Trace {
    /// The same trace, in which lookups of any subset of `keys` are cheap. It holds up to `max_bytes` of merged rows.
    pub async fn prelocate(&self, store: &Store, keys: &Sorted, max_bytes: usize) -> Result<Self> {
        let mut located = self.locate(store, keys).await?;
        located.merge_small_keys(keys, MAX_MERGED_KEY_BYTES.min(max_bytes / keys.len().max(1)));
        let prelocated = Prelocated { run_count: self.runs.len(), keys: Block::pack(keys), located };
        Ok(Self { prelocated: Some(Arc::new(prelocated)), ..self.clone() })
    }

    /// What is already known of where the rows of `keys` lie, and the runs that are still to be searched.
    pub(super) fn located_ahead(&self, keys: &Sorted) -> (Located, &[Arc<Run>]) {
        if let Some(ahead) = &self.prelocated {
            let probes = Probes::new(keys);
            let stretches = probes.stretches(&ahead.keys, 0..keys.len(), |_| false);
            let found = probes.search(&self.layout.of_key(), &ahead.keys, stretches);
            if found.len() == keys.len() {
                let indices = Vec::from_iter(found.into_iter().map(|(_, rows)| rows.start));
                return (ahead.located.select(&indices), &self.runs[ahead.run_count..]);
            }
        }
        let (layout, key_count) = (self.layout.clone(), keys.len());
        (Located { layout, key_count, picks: Vec::new(), gaps: Gaps::default() }, &self.runs)
    }
}

impl Located {
    /// Merges the rows of all keys that have at most `max_bytes` into one block.
    fn merge_small_keys(&mut self, keys: &Sorted, max_bytes: usize) {
        let mut is_small = Vec::from_iter(self.bytes_by_key(usize::MAX).into_iter().map(|bytes| bytes <= max_bytes));
        self.gaps.list.iter().for_each(|gap| is_small[gap.key as usize] = false);
        let mut small = Vec::new();
        self.picks.retain_mut(|Pick { block, ranges }| {
            let taken = Vec::from_iter(ranges.extract_if(.., |(key, _)| is_small[*key as usize]));
            small.extend((!taken.is_empty()).then(|| Pick { block: block.clone(), ranges: taken }));
            !ranges.is_empty()
        });
        self.add_merged(keys, &small);
    }

    /// Where the rows of the keys at some rising indices lie. The keys are numbered from 0 again.
    fn select(&self, keys: &[u32]) -> Self {
        let narrow = |Pick { block, ranges }: &Pick<u32>| {
            let (mut kept, mut key, mut range) = (Vec::new(), 0, 0);
            while key < keys.len() && range < ranges.len() {
                let (wanted, (present, rows)) = (keys[key], &ranges[range]);
                if wanted < *present {
                    key = gallop(key..keys.len(), |key| keys[key] < *present);
                } else if *present < wanted {
                    range = gallop(range..ranges.len(), |range| ranges[range].0 < wanted);
                } else {
                    kept.push((key as u32, rows.clone()));
                    range += 1;
                }
            }
            (!kept.is_empty()).then(|| Pick { block: block.clone(), ranges: kept })
        };
        let picks = self.picks.iter().filter_map(narrow).collect();
        Self { layout: self.layout.clone(), key_count: keys.len(), picks, gaps: self.gaps.select(keys) }
    }
}

impl fmt::Debug for Prelocated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Prelocated").field(&self.keys).finish()
    }
}
