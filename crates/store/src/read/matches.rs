//! A lookup whose rows may be more than memory holds, a part at a time.
//!
//! A part is either all the rows of some keys, or a page of one key's. Either way its rows are added up, and no row is
//! in two parts.

use std::ops::Range;

use seamline_core::Result;

use crate::{Cut, Found, Key, Located, Sorted, Store, Trace};

/// The rows of some keys that are still to be given.
pub struct Matches<'a> {
    store: &'a Store,
    trace: &'a Trace,
    keys: &'a Sorted,
    located: Located,
    max_rows: usize,
    /// What that many average rows take.
    max_bytes: usize,
    /// The size of each key's rows, before they are added up; or nothing, if they all fit in one part.
    sizes: Vec<usize>,
    next_key: usize,
    /// What is left of that key, if it has been begun.
    rest: Option<Range<Key>>,
}

impl Trace {
    /// What [`Self::lookup`] finds, in parts of about `max_rows` at most, and of fewer where rows are wider than usual.
    pub async fn matches<'a>(&'a self, store: &'a Store, keys: &'a Sorted, max_rows: usize) -> Result<Matches<'a>> {
        let (located, max_bytes) = (self.locate(store, keys).await?, max_rows.saturating_mul(self.row_bytes()));
        let sizes = if located.bytes() > max_bytes { located.bytes_by_key(usize::MAX) } else { Vec::new() };
        Ok(Matches { store, trace: self, keys, located, max_rows, max_bytes, sizes, next_key: 0, rest: None })
    }
}

impl Matches<'_> {
    /// The next part, in the order of the keys, as if there were no columns but those `wanted`.
    pub async fn next(&mut self, wanted: Option<&[usize]>) -> Result<Option<Found>> {
        let first = self.next_key;
        if first == self.keys.len() {
            return Ok(None);
        } else if self.sizes.is_empty() {
            self.next_key = self.keys.len();
            return Ok(Some(self.located.all(wanted).await?));
        }
        let mut bytes = 0;
        let fits = |size: &&usize| {
            bytes += **size;
            bytes <= self.max_bytes
        };
        self.next_key += self.sizes[first..].iter().take_while(fits).count();
        Ok(Some(if self.next_key > first {
            self.whole(first..self.next_key, wanted).await?
        } else {
            self.page(wanted).await?
        }))
    }

    async fn whole(&self, keys: Range<usize>, wanted: Option<&[usize]>) -> Result<Found> {
        let mut found = self.located.slice(keys.clone()).all(wanted).await?;
        found.keys.iter_mut().for_each(|key| *key += keys.start as u32);
        Ok(found)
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
