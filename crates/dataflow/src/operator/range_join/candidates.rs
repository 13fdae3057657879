//! Reading the rows of one input that may overlap a batch of the other's.

use std::ops::Range;

use seamline_core::{Result, batches};
use seamline_store::{Cut, Found, Key, Located, Slices, Sorted, Trace};

use super::side::{Side, required};
use crate::Host;
use crate::output::{level, not_null};

/// About how many rows can be read in sequence in the time of one seek.
const SEEK_ROWS: usize = 256;

/// The rows of a trace that may overlap some *probes*, each once, a bounded part at a time. A key with few rows for each
/// of its probes is read whole, and any other by seeks.
pub struct Candidates<'a> {
    host: &'a Host,
    trace: &'a Trace,
    keys: &'a Sorted,
    probes: &'a Side,
    /// The levels that the trace can have are those below this.
    level_count: i64,
    slices: Slices<'a>,
    /// The keys that were located last: the first of them, and where their rows lie.
    located: Option<(usize, Located)>,
    /// The stored bytes of each key that has been located.
    sizes: Vec<usize>,
    next_key: usize,
    /// What is left to read of the key before that one, from the last range to the first.
    seeks: Vec<Range<Key>>,
    page_rows: usize,
}

impl<'a> Candidates<'a> {
    pub fn new(host: &'a Host, trace: &'a Trace, range: [usize; 2], keys: &'a Sorted, probes: &'a Side) -> Self {
        Self {
            host,
            trace,
            keys,
            probes,
            level_count: if range[0] == range[1] { 1 } else { level::COUNT },
            slices: trace.slices(&host.store, keys, host.tuning.lookup_bytes()),
            located: None,
            sizes: Vec::new(),
            next_key: 0,
            seeks: Vec::new(),
            page_rows: 0,
        }
    }

    pub async fn next(&mut self) -> Result<Option<Found>> {
        loop {
            if let Some(found) = self.next_page().await? {
                return Ok(Some(found));
            } else if self.next_key == self.sizes.len() {
                self.located = None;
                let Some((keys, located)) = self.slices.next().await? else { return Ok(None) };
                self.sizes.extend(located.bytes_by_key(usize::MAX));
                self.located = Some((keys.start, located));
            }
            let (first, count) = (self.next_key, self.short_keys());
            self.next_key += count.max(1);
            if count == 0 {
                (self.seeks, self.page_rows) = (self.seeks_of(first), 0);
                continue;
            }
            let (start, located) = self.located.as_ref().expect("its keys have sizes");
            let mut found = located.slice(first - start..self.next_key - start).all(None).await?;
            found.keys.iter_mut().for_each(|key| *key += first as u32);
            return Ok(Some(match not_null(&found.changes, &required(self.trace.layout())) {
                Some(keep) => found.filter(&keep),
                None => found,
            }));
        }
    }

    /// How many of the next keys are to be read whole, in one batch.
    fn short_keys(&self) -> usize {
        let (batch_bytes, row_bytes) = (self.host.tuning.batch_bytes, self.trace.row_bytes());
        let is_short = |&(key, &size): &(usize, &usize)| size <= batch_bytes && self.is_dense(key, row_bytes);
        let sizes = (self.next_key..).zip(&self.sizes[self.next_key..]).take_while(is_short).map(|(_, &size)| size);
        batches::cut(sizes, batch_bytes).next().map_or(0, |keys| keys.len())
    }

    /// Whether to read all rows of a key would cost no more than to seek for each of its probes.
    fn is_dense(&self, key: usize, row_bytes: usize) -> bool {
        let seek_bytes = (SEEK_ROWS * self.level_count as usize).min(self.host.tuning.batch_rows) * row_bytes;
        self.sizes[key] <= seek_bytes.saturating_mul(self.probes.rows_of(key as u32).len())
    }

    /// The places of the rows that may overlap the probes of one key, from the last to the first.
    fn seeks_of(&self, key: usize) -> Vec<Range<Key>> {
        let ends = self.probes.rows_of(key as u32).map(|row| (self.probes.low[row], self.probes.high[row]));
        let (mut ends, prefix) = (Vec::from_iter(ends), self.keys.rows(&self.trace.layout().of_key()).key(key));
        if self.is_dense(key, self.trace.row_bytes()) {
            ends = Vec::from_iter(ends.into_iter().reduce(|all, own| (all.0.min(own.0), all.1.max(own.1))));
        }
        ends.sort_unstable();
        let mut seeks = Vec::new();
        for level in 0..self.level_count {
            let mut merged = Vec::<(i64, i64)>::new();
            for (low, high) in ends.iter().map(|&(low, high)| (level::earliest(low, level), high)) {
                match merged.last_mut().filter(|last| low <= last.1) {
                    Some(last) => last.1 = last.1.max(high),
                    None => merged.extend((low <= high).then_some((low, high))),
                }
            }
            let place = |low| prefix.clone().with_integer(level).with_integer(low);
            seeks.extend(merged.into_iter().map(|(low, high)| place(low)..place(high).successor()));
        }
        seeks.reverse();
        seeks
    }

    /// Reads on from the first range that is left. Pages double for as long as they are of use to their end, so dense
    /// probes cost a scan, and sparse ones a seek each.
    async fn next_page(&mut self) -> Result<Option<Found>> {
        while let [last, .., first] | [last @ first] = &self.seeks[..] {
            let most = self.host.tuning.batch_rows.min(self.trace.rows_in(self.host.tuning.batch_bytes));
            self.page_rows = (2 * self.page_rows).max(SEEK_ROWS).min(most);
            // Reading ahead pays only if there are enough ranges to meet.
            let end = if self.seeks.len() > 2 * self.level_count as usize { &last.end } else { &first.end };
            let range = first.start.clone()..end.clone();
            let page = self.trace.page(&self.host.store, &range, self.page_rows, Cut::Anywhere).await?;
            let left = self.seeks.partition_point(|seek| seek.end > page.end);
            if (1..=page.rows() / SEEK_ROWS).contains(&(self.seeks.len() - left)) {
                self.page_rows = 0;
            }
            self.seeks.truncate(left);
            if let Some(next) = self.seeks.last_mut().filter(|next| next.start < page.end) {
                next.start = page.end.clone();
            }
            if page.rows() > 0 {
                let changes = page.sorted(None).changes().clone();
                return Ok(Some(Found { keys: vec![self.next_key as u32 - 1; changes.len()], changes }));
            }
        }
        Ok(None)
    }
}
