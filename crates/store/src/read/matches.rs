//! A lookup whose rows may be more than memory holds, a part at a time.
//!
//! A part is either all the rows of some keys, or a page of one key's. Either way its rows are added up, and no row is
//! in two parts.

use std::ops::Range;

use seamline_core::Result;

use crate::{Cut, Found, Key, Located, Slices, Sorted, Store, Trace};

/// How many parts' worth of blocks are located at a time.
const PARTS_PER_SLICE: usize = 4;

/// The rows of some keys that are still to be given.
pub struct Matches<'a> {
    store: &'a Store,
    trace: &'a Trace,
    keys: &'a Sorted,
    slices: Slices<'a>,
    /// The keys that were located last, unless all their rows have been given.
    slice: Option<(Range<usize>, Located)>,
    max_rows: usize,
    /// What that many average rows take.
    max_bytes: usize,
    /// The size of the rows of each key of the slice, before they are added up.
    sizes: Vec<usize>,
    next_key: usize,
    /// What is left of that key, if it has been begun.
    rest: Option<Range<Key>>,
}

impl Trace {
    /// What [`Self::lookup`] finds, in parts of about `max_rows` at most, and of fewer where rows are wider than usual.
    pub fn matches<'a>(&'a self, store: &'a Store, keys: &'a Sorted, max_rows: usize) -> Matches<'a> {
        let (max_bytes, sizes) = (max_rows.saturating_mul(self.row_bytes()), Vec::new());
        let slices = self.slices(store, keys, max_bytes.saturating_mul(PARTS_PER_SLICE));
        Matches { store, trace: self, keys, slices, slice: None, max_rows, max_bytes, sizes, next_key: 0, rest: None }
    }
}

impl Matches<'_> {
    /// The next part, in the order of the keys, as if there were no columns but those `wanted`.
    pub async fn next(&mut self, wanted: Option<&[usize]>) -> Result<Option<Found>> {
        let first = self.next_key;
        self.slice.take_if(|(keys, _)| keys.end == first);
        if self.slice.is_none() {
            let Some((keys, located)) = self.slices.next().await? else { return Ok(None) };
            if located.bytes() <= self.max_bytes {
                self.next_key = keys.end;
                return whole(&located, first, wanted).await.map(Some);
            }
            (self.sizes, self.slice) = (located.bytes_by_key(usize::MAX), Some((keys, located)));
        }
        let (keys, located) = self.slice.as_ref().expect("just located");
        let (start, mut bytes) = (first - keys.start, 0);
        let fits = |size: &&usize| {
            bytes += **size;
            bytes <= self.max_bytes
        };
        let count = self.sizes[start..].iter().take_while(fits).count();
        self.next_key += count;
        Ok(Some(match count {
            0 => self.page(wanted).await?,
            _ => whole(&located.slice(start..start + count), first, wanted).await?,
        }))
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

/// All rows of some keys, of which the first has this index.
async fn whole(located: &Located, first: usize, wanted: Option<&[usize]>) -> Result<Found> {
    let mut found = located.all(wanted).await?;
    found.keys.iter_mut().for_each(|key| *key += first as u32);
    Ok(found)
}
