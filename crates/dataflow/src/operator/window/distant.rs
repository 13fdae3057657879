//! Finding the few [distant](Distant) rows that a function reads beyond a segment, such as the greatest earlier one for a running maximum.
//!
//! Unlike a sum, a maximum can't be added up from the runs of an LSM tree, as a later run may retract it. But the best row that a
//! stored segment inserts is a *bound*: no row that is there thanks to that segment is better. So a search reads the segments in the order of
//! their bounds, checks their best rows against all runs, and stops once no bound beats what it has. That mostly takes one segment.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::Array;
use parking_lot::Mutex;
use seamline_core::plan::{Best, Distant, SortKey};
use seamline_core::{Changes, Extent, Partition, Result};
use seamline_store::{Cut, Direction, Key, Layout, Page, Rows, Sorted, Trace};

use super::segment::Segment;
use crate::Host;

/// The most memory that one window's bounds take. They are those of some tens of gigabytes of rows.
const MAX_CACHED_BYTES: usize = 16 << 20;
/// What an entry of the cache takes beside its key.
const ENTRY_BYTES: usize = 128;
/// About how many rows can be read in sequence in the time that it takes to look one up.
const LOOKUP_ROWS: usize = 256;

/// A row's standing in a search. The best is the least.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Score {
    Rising(Key),
    Falling(Reverse<Key>),
}

/// For a stored segment and a search, the score of its best row, if it has any that may be wanted.
type Bounds = BTreeMap<(Extent, Distant), Option<Score>>;

/// The bounds of stored segments, and the bytes that they take. Segments never change, so no entry can be stale.
#[derive(Default)]
pub struct BoundsCache(Mutex<(Bounds, usize)>);

impl BoundsCache {
    fn keep(&self, name: (Extent, Distant), bound: Option<Score>) {
        let (bounds, bytes) = &mut *self.0.lock();
        if *bytes > MAX_CACHED_BYTES {
            (*bounds, *bytes) = Default::default();
        }
        let key = bound.as_ref().map(|(Score::Rising(key) | Score::Falling(Reverse(key)))| key);
        *bytes += ENTRY_BYTES + key.map_or(0, Key::memory_bytes);
        bounds.insert(name, bound);
    }
}

/// The best rows so far of a search.
#[derive(Clone)]
pub struct Search<'a> {
    host: &'a Host,
    layout: &'a Layout,
    wanted: Distant,
    /// Each is one row with its weight. No more are kept than it takes to have the wanted copies.
    best: BTreeMap<Score, Sorted>,
    copies: i64,
}

/// Some rows, to be compared as a search does.
struct Scored<'a> {
    rows: &'a Changes,
    order: Rows<'a>,
    wanted: Distant,
}

impl Scored<'_> {
    /// The rows that are inserted, and may be wanted.
    fn eligible(&self) -> Vec<usize> {
        let (changes, Distant { column, skips_nulls, .. }) = (self.rows, self.wanted);
        let nulls = changes.columns[column].logical_nulls().filter(|_| skips_nulls);
        let is_eligible = |&row: &usize| changes.weights[row] > 0 && nulls.as_ref().is_none_or(|it| it.is_valid(row));
        (0..changes.len()).filter(is_eligible).collect()
    }

    fn compare(&self, a: usize, b: usize) -> Ordering {
        match self.wanted.best {
            Best::Earliest => a.cmp(&b),
            Best::Latest => b.cmp(&a),
            Best::Least | Best::Greatest => self.order.compare(a, &self.order, b),
        }
    }

    fn score(&self, row: usize) -> Score {
        let key = self.order.key(row);
        if self.wanted.best == Best::Latest { Score::Falling(Reverse(key)) } else { Score::Rising(key) }
    }

    /// Takes the best `count` out of some rows, and returns them from the best on.
    fn take_best(&self, rows: &mut Vec<usize>, count: usize) -> Vec<usize> {
        if count < rows.len() {
            rows.select_nth_unstable_by(count - 1, |&a, &b| self.compare(a, b));
        }
        let mut best = Vec::from_iter(rows.drain(..count.min(rows.len())));
        best.sort_unstable_by(|&a, &b| self.compare(a, b));
        best
    }
}

impl<'a> Search<'a> {
    pub fn new(host: &'a Host, layout: &'a Layout, wanted: Distant) -> Self {
        Self { host, layout, wanted, best: BTreeMap::new(), copies: 0 }
    }

    /// The rows that it has found, each with its place.
    pub fn rows(&self) -> impl Iterator<Item = (Key, &Sorted)> {
        self.best.values().map(|row| (row.rows(self.layout).key(0), row))
    }

    /// The wanted values, from the best on. They are all that a function reads of these rows.
    pub fn values(&self) -> Vec<Key> {
        let value = |row: &Sorted| {
            let key =
                Rows::new(row.partitions(), &row.changes().columns, &[SortKey::ascending(self.wanted.column)]).key(0);
            std::iter::repeat_n(key, row.changes().weights[0] as usize)
        };
        self.best.values().flat_map(value).take(self.wanted.count as usize).collect()
    }

    /// Takes the rows of a `range` of one group into account.
    pub async fn extend(&mut self, trace: &Trace, range: &Range<Key>, cache: &BoundsCache) -> Result<()> {
        if range.is_empty() || self.try_nearby(trace, range).await? {
            return Ok(());
        }
        let mut parts = Vec::new();
        for (extent, part) in Vec::from_iter(trace.split(range)) {
            let name = extent.map(|extent| (extent, self.wanted));
            let known = name.and_then(|name| cache.0.lock().0.get(&name).cloned());
            let bound = match known {
                Some(bound) => bound,
                None => {
                    let bound = self.bound(&part, range).await?;
                    name.into_iter().for_each(|name| cache.keep(name, bound.clone()));
                    bound
                }
            };
            parts.extend(bound.map(|bound| (bound, part)));
        }
        parts.sort_by(|a, b| a.0.cmp(&b.0));
        for (bound, part) in parts {
            let mut rest = range.clone();
            while self.is_beaten_by(&bound)
                && let Some(page) = self.next_page(&part, &mut rest).await?
            {
                self.check(trace, &page.sorted(None)).await?;
            }
        }
        Ok(())
    }

    /// Reads a few rows at the end of `range` where the earliest or the latest are. Returns whether no others can matter.
    async fn try_nearby(&mut self, trace: &Trace, range: &Range<Key>) -> Result<bool> {
        let (edge, direction) = match self.wanted.best {
            Best::Earliest => (&range.start, Direction::Forward),
            Best::Latest => (&range.end, Direction::Backward),
            Best::Least | Best::Greatest => return Ok(false),
        };
        let (mut nearby, mut own) = (Segment::empty(self.layout, edge), Self::new(self.host, self.layout, self.wanted));
        let count = (LOOKUP_ROWS + self.wanted.count as usize).min(self.page_rows(trace));
        nearby.grow(&self.host.store, trace, range, direction, count).await?;
        own.add(&nearby.rows);
        self.add(&nearby.rows);
        Ok(own.is_full() || nearby.range == *range)
    }

    /// The score of the best row that one run inserts in `range`.
    async fn bound(&self, part: &Trace, range: &Range<Key>) -> Result<Option<Score>> {
        let (mut rest, mut bounds) = (range.clone(), Vec::new());
        while let Some(page) = self.next_page(part, &mut rest).await? {
            let rows = match self.wanted.best {
                Best::Earliest | Best::Latest => page.sorted(None).changes().clone(),
                Best::Least | Best::Greatest => page.changes(Some(&[self.wanted.column])),
            };
            let partitions = vec![range.start.partition(); rows.len()];
            let scored = self.scored(&partitions, &rows);
            let best = scored.eligible().into_iter().min_by(|&a, &b| scored.compare(a, b));
            bounds.extend(best.map(|row| scored.score(row)));
        }
        Ok(bounds.into_iter().min())
    }

    /// Adds the best of some rows of one run that are still there in the whole `trace`. They are looked up from the best on, until
    /// so many have turned out to be retracted that it is cheaper to read all that lies between them.
    async fn check(&mut self, trace: &Trace, rows: &Sorted) -> Result<()> {
        let (scored, places) = (self.scored(rows.partitions(), rows.changes()), rows.rows(self.layout));
        let (mut untried, mut count) = (scored.eligible(), self.wanted.count as usize + 1);
        let Some((&first, &last)) = untried.first().zip(untried.last()) else { return Ok(()) };
        let span = places.key(first)..places.key(last).successor();
        let most = trace.rows_within(&span).max(rows.len()).div_ceil(LOOKUP_ROWS) + 1;
        while count <= most && !untried.is_empty() {
            for row in scored.take_best(&mut untried, count) {
                if !self.is_beaten_by(&scored.score(row)) {
                    return Ok(());
                }
                self.read(trace, places.key(row)..places.key(row).successor()).await?;
            }
            count *= 8;
        }
        if untried.is_empty() { Ok(()) } else { self.read(trace, span).await }
    }

    async fn read(&mut self, trace: &Trace, mut range: Range<Key>) -> Result<()> {
        while let Some(page) = self.next_page(trace, &mut range).await? {
            self.add(&page.sorted(None));
        }
        Ok(())
    }

    async fn next_page(&self, trace: &Trace, rest: &mut Range<Key>) -> Result<Option<Page>> {
        while !rest.is_empty() {
            let page = trace.page(&self.host.store, rest, self.page_rows(trace), Cut::Anywhere).await?;
            rest.start = page.end.clone();
            if page.rows() > LOOKUP_ROWS {
                tokio::task::yield_now().await;
            }
            if page.rows() > 0 {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    fn page_rows(&self, trace: &Trace) -> usize {
        self.host.tuning.batch_rows.min(trace.rows_in(self.host.tuning.batch_bytes))
    }

    /// Adds the best of some rows that are there.
    fn add(&mut self, rows: &Sorted) {
        let (scored, mut is_kept) = (self.scored(rows.partitions(), rows.changes()), vec![false; rows.len()]);
        scored
            .take_best(&mut scored.eligible(), self.wanted.count as usize)
            .into_iter()
            .for_each(|row| is_kept[row] = true);
        // A slice would hold on to the whole page.
        let rows = rows.filter(&is_kept.into());
        let scored = self.scored(rows.partitions(), rows.changes());
        for row in 0..rows.len() {
            let own = rows.slice(row..row + 1);
            let replaced = self.best.insert(scored.score(row), own).map_or(0, |it| it.changes().weights[0]);
            self.copies += rows.changes().weights[row] - replaced;
        }
        while let Some(worst) = self.best.last_entry()
            && self.copies - worst.get().changes().weights[0] >= self.wanted.count as i64
        {
            self.copies -= worst.remove().changes().weights[0];
        }
    }

    fn is_full(&self) -> bool {
        self.copies >= self.wanted.count as i64
    }

    fn is_beaten_by(&self, score: &Score) -> bool {
        !self.is_full() || self.best.last_key_value().is_some_and(|(worst, _)| score < worst)
    }

    fn scored<'r>(&self, partitions: &'r [Partition], rows: &'r Changes) -> Scored<'r> {
        let Distant { best, column, .. } = self.wanted;
        let order = match best {
            Best::Earliest | Best::Latest => self.layout.order(),
            Best::Least | Best::Greatest => {
                &[SortKey { column, descending: best == Best::Greatest, nulls_first: false }]
            }
        };
        Scored { rows, order: Rows::new(partitions, &rows.columns, order), wanted: self.wanted }
    }
}
