//! A lookup whose rows may be more than memory holds, a part at a time.
//!
//! A part is either all the rows of some keys, or a page of one key's. Either way its rows are added up, and no row is
//! in two parts.

use std::ops::Range;

use seamline_core::Result;

use crate::block::Pick;
use crate::{Cut, Found, Key, Located, Sorted, Store, Trace};

/// The rows of some keys that are still to be given.
pub struct Matches<'a> {
    store: &'a Store,
    trace: &'a Trace,
    keys: &'a Sorted,
    located: Located,
    max_rows: usize,
    /// How many rows each key has, before they are added up; or nothing, if they all fit in one part.
    counts: Vec<usize>,
    next_key: usize,
    /// What is left of that key, if it has been begun.
    rest: Option<Range<Key>>,
}

impl Trace {
    /// What [`Self::lookup`] finds, in parts of about `max_rows` at most.
    pub async fn matches<'a>(&'a self, store: &'a Store, keys: &'a Sorted, max_rows: usize) -> Result<Matches<'a>> {
        let (located, mut counts) = (self.locate(store, keys).await?, Vec::new());
        if located.rows() > max_rows {
            counts.resize(keys.len(), 0);
            located
                .picks
                .iter()
                .flat_map(|pick| &pick.ranges)
                .for_each(|(key, rows)| counts[*key as usize] += rows.len());
        }
        Ok(Matches { store, trace: self, keys, located, max_rows, counts, next_key: 0, rest: None })
    }
}

impl Matches<'_> {
    /// The next part, in the order of the keys, as if there were no columns but those `wanted`.
    pub async fn next(&mut self, wanted: Option<&[usize]>) -> Result<Option<Found>> {
        let first = self.next_key;
        if first == self.keys.len() {
            return Ok(None);
        } else if self.counts.is_empty() {
            self.next_key = self.keys.len();
            return Ok(Some(self.located.all(wanted)));
        }
        let mut rows = 0;
        let fits = |count: &&usize| {
            rows += **count;
            rows <= self.max_rows
        };
        self.next_key += self.counts[first..].iter().take_while(fits).count();
        Ok(Some(if self.next_key > first {
            self.whole(first..self.next_key, wanted)
        } else {
            self.page(wanted).await?
        }))
    }

    fn whole(&self, keys: Range<usize>, wanted: Option<&[usize]>) -> Found {
        let narrow = |Pick { block, ranges }: &Pick<u32>| {
            let [start, end] = [keys.start, keys.end].map(|bound| ranges.partition_point(|it| (it.0 as usize) < bound));
            (start < end).then(|| Pick { block: block.clone(), ranges: ranges[start..end].to_vec() })
        };
        let picks = self.located.picks.iter().filter_map(narrow).collect();
        Located { layout: self.located.layout.clone(), key_count: self.keys.len(), picks }.all(wanted)
    }

    async fn page(&mut self, wanted: Option<&[usize]>) -> Result<Found> {
        let key = self.next_key;
        let range = self.rest.take().unwrap_or_else(|| {
            let start = self.keys.rows(&self.trace.layout.of_key()).key(key);
            start.clone()..start.successor()
        });
        let page = self.trace.page(self.store, &range, self.max_rows, Cut::Anywhere).await?;
        let changes = page.sorted(wanted).changes().clone();
        self.rest = Some(page.end..range.end).filter(|rest| !rest.is_empty());
        self.next_key += usize::from(self.rest.is_none());
        Ok(Found { keys: vec![key as u32; changes.len()], changes })
    }
}
