//! The rows next to some places within their keys, for many places and keys at once, at a cost that doesn't grow with the keys.
//!
//! The places, or *probes*, cut each key into *intervals*. An interval is walked inward from each probe that bounds it, by merging its
//! blocks where they lie, for as long as the reader asks for rows. What lies between the two walks is left out. A walk that has come
//! to an unread gap doesn't count: the nearest such gaps are read, for all keys together, and their keys are walked again.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;

use seamline_core::Result;
use seamline_core::plan::SortKey;

use crate::block::Pick;
use crate::order::Columns;
use crate::read::gap::Gap;
use crate::read::spans::Span;
use crate::{Block, Key, Located, Rows, Sorted};

/// Which way to go from a place.
#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    /// To later rows.
    Forward,
    /// To earlier rows.
    Backward,
}

/// A row where it is stored.
#[derive(Clone, Copy)]
pub struct StoredRow<'a> {
    block: &'a Block,
    row: usize,
}

impl StoredRow<'_> {
    /// Compares its value in the column of `by` with another row's in `their_column`, which has the same type.
    pub fn compare(self, by: SortKey, other: Self, their_column: usize) -> Ordering {
        self.block.column(by).compare(self.row, &other.block.column(SortKey { column: their_column, ..by }), other.row)
    }
}

/// The live rows from a probe to the next one or to the end of their key, nearest first, each with its weight.
pub struct Walk<'a, 'b> {
    /// The rows that it has yet to pass.
    spans: &'b mut [Span<'a>],
    direction: Direction,
    /// The last row that it has given, unless it has come to its end.
    last: Option<StoredRow<'a>>,
    is_whole: &'b mut bool,
}

impl Walk<'_, '_> {
    /// Has all rows of its key kept, without passing or reading them.
    pub fn keep_whole_key(&mut self) {
        *self.is_whole = true;
    }
}

impl<'a> Iterator for Walk<'a, '_> {
    type Item = (StoredRow<'a>, i64);

    fn next(&mut self) -> Option<Self::Item> {
        let is_forward = self.direction == Direction::Forward;
        let step = |rows: &mut Range<usize>| if is_forward { rows.next() } else { rows.next_back() };
        self.last = None;
        loop {
            let heads = self.spans.iter().filter_map(|it| Some((it.block, it.columns, step(&mut it.rows.clone())?)));
            let (block, theirs, row) = heads.min_by(|a, b| {
                let order = a.1.compare(a.2, b.1, b.2);
                if is_forward { order } else { order.reverse() }
            })?;
            let mut weight = 0_i64;
            for Span { block, columns, rows, .. } in self.spans.iter_mut() {
                let is_same =
                    |&own: &usize| std::ptr::eq(*columns, theirs) || columns.compare(own, theirs, row).is_eq();
                if let Some(own) = step(&mut rows.clone()).filter(is_same) {
                    weight = weight.wrapping_add(block.weight_of(own..own + 1));
                    step(rows);
                }
            }
            if weight != 0 {
                return Some((*self.last.insert(StoredRow { block, row }), weight));
            }
        }
    }
}

/// What the walks of one key came to.
#[derive(Default)]
struct Walked<'a> {
    /// The rows that they passed, each with the index of its pick.
    passed: Vec<(usize, Range<usize>)>,
    /// The nearest gaps in their way.
    obstacles: Vec<&'a Gap>,
    /// Whether any has asked for the whole key.
    is_whole: bool,
}

impl Located {
    /// Just the rows that equal the `probes`, and those that `walk` takes on either side of each, which must be one or more. The
    /// probes must have exactly its keys. It gives up, with `None`, if it would have to read over `max_bytes`.
    pub async fn around(
        &self,
        probes: &Sorted,
        max_bytes: usize,
        walk: impl Fn(&mut Walk, Direction),
    ) -> Result<Option<Self>> {
        let (mut all, mut bytes_left) = (self.clone(), max_bytes);
        let mut starts = probes.rows_by_key(&self.layout).firsts();
        starts.push(probes.len() as u32);
        let places = probes.rows(&self.layout);
        let has_probe = |gap: &Gap| !places.within(&gap.bounds).is_empty();
        while all.gaps.list.iter().any(has_probe) {
            if !all.read_gaps_within(&mut bytes_left, has_probe).await? {
                return Ok(None);
            }
        }
        let (mut is_done, mut ranges, mut gaps_at_once) = (vec![false; self.key_count], Vec::new(), 1);
        let mut is_whole = is_done.clone();
        loop {
            ranges.resize(all.picks.len(), Vec::new());
            let mut obstacles = BTreeSet::new();
            all.gaps.list.sort_by(|a, b| (a.key, &a.bounds.start).cmp(&(b.key, &b.bounds.start)));
            {
                let (orders, mut walked) = (all.orders(), Walked::default());
                let theirs = Columns::new(&probes.changes().columns, self.layout.rest());
                let mut spans = all.spans(&orders, |key| !is_done[key]);
                let (mut spans, mut gaps) = (&mut spans[..], &all.gaps.list[..]);
                let search =
                    Search { order: self.layout.order(), places: &places, theirs: &theirs, gaps_at_once, walk: &walk };
                for (key, is_done) in (0..).zip(&mut is_done) {
                    let spans = spans.split_off_mut(..spans.iter().take_while(|it| it.key == key).count());
                    let gaps = gaps.split_off(..gaps.iter().take_while(|it| it.key == key).count());
                    if *is_done {
                        continue;
                    }
                    let own = starts[key as usize] as usize..starts[key as usize + 1] as usize;
                    search.key(own, spans.unwrap_or_default(), gaps.unwrap_or_default(), &mut walked);
                    if walked.is_whole {
                        (is_whole[key as usize], walked) = (true, Walked::default());
                    }
                    *is_done = walked.obstacles.is_empty();
                    obstacles.extend(walked.obstacles.drain(..).map(Gap::extent));
                    for (pick, rows) in walked.passed.drain(..).filter(|(_, rows)| *is_done && !rows.is_empty()) {
                        ranges[pick].push((key, rows.start as u32..rows.end as u32));
                    }
                }
            }
            if obstacles.is_empty() {
                break;
            } else if !all.read_gaps_within(&mut bytes_left, |gap| obstacles.contains(&gap.extent())).await? {
                return Ok(None);
            }
            gaps_at_once *= 2;
        }
        all.gaps.list.retain(|gap| is_whole[gap.key as usize]);
        for (pick, mut ranges) in all.picks.iter_mut().zip(ranges) {
            ranges.extend(pick.ranges.drain(..).filter(|(key, _)| is_whole[*key as usize]));
            ranges.sort_by_key(|(key, rows)| (*key, rows.start));
            pick.ranges = ranges;
        }
        all.picks.retain(|Pick { ranges, .. }| !ranges.is_empty());
        Ok(Some(all))
    }

    /// Reads the gaps that are wanted, unless they take more than the `bytes_left`. Says whether it did.
    async fn read_gaps_within(&mut self, bytes_left: &mut usize, is_wanted: impl Fn(&Gap) -> bool) -> Result<bool> {
        let bytes = self.gaps.list.iter().filter(|gap| is_wanted(gap)).map(|gap| gap.extent().len as usize).sum();
        let Some(left) = bytes_left.checked_sub(bytes) else { return Ok(false) };
        *bytes_left = left;
        self.gaps.read(&self.layout, &mut self.picks, is_wanted).await
    }
}

/// One round of walks.
struct Search<'a, W> {
    /// The whole order of the rows.
    order: &'a [SortKey],
    /// The probes, in that order and in the one within a key.
    places: &'a Rows<'a>,
    theirs: &'a Columns<'a>,
    /// How many of the gaps in a walk's way are to be read.
    gaps_at_once: usize,
    walk: &'a W,
}

impl<W: Fn(&mut Walk, Direction)> Search<'_, W> {
    /// Walks the intervals between the `probes` of one key. Its `gaps` are in order, and none has a probe.
    fn key<'g>(&self, probes: Range<usize>, spans: &mut [Span], mut gaps: &'g [Gap], walked: &mut Walked<'g>) {
        spans.sort_unstable_by(Span::compare_starts);
        // A large key has many spans, so each probe is looked for only in those that have begun and not ended.
        let (mut ended, mut begun, mut interval) = (0, 0, Vec::new());
        for probe in probes.clone() {
            let has_begun = |it: &&Span| it.columns.compare(it.rows.start, self.theirs, probe).is_le();
            begun += spans[begun..].iter().take_while(has_begun).count();
            interval.clear();
            let open = ended..begun;
            for index in open {
                let span = &mut spans[index];
                let place = span.find(self.theirs, probe);
                interval.push(Span { rows: span.rows.start..place.start, ..span.clone() });
                span.rows.start = place.end;
                walked.passed.push((span.pick, place));
                if span.rows.is_empty() {
                    spans.swap(ended, index);
                    ended += 1;
                }
            }
            let before = gaps.partition_point(|gap| gap.bounds.start <= self.places.key(probe));
            let ways = [Direction::Forward, Direction::Backward];
            let ways = &ways[usize::from(probe == probes.start)..];
            self.interval(&mut interval, gaps.split_off(..before).unwrap_or_default(), ways, walked);
        }
        self.interval(&mut spans[ended..], gaps, &[Direction::Forward], walked);
    }

    fn interval<'g>(&self, spans: &mut [Span], gaps: &'g [Gap], ways: &[Direction], walked: &mut Walked<'g>) {
        // No row has a negative weight, so these all cancel. Under retention, millions do before a key's first row.
        let weights = spans.iter().map(|span| span.block.weight_of(span.rows.clone()));
        if weights.chain(gaps.iter().map(|gap| gap.size.net_rows)).fold(0, i64::wrapping_add) == 0 {
            return;
        }
        for &direction in ways {
            if walked.is_whole {
                return;
            }
            let first = walked.passed.len();
            walked.passed.extend(spans.iter().map(|span| (span.pick, span.rows.clone())));
            let mut walk = Walk { spans: &mut *spans, direction, last: None, is_whole: &mut walked.is_whole };
            (self.walk)(&mut walk, direction);
            let last: Option<Key> = (walk.last.zip(gaps.first()))
                .map(|(last, gap)| last.block.columns(self.order).key(gap.prefix.partition(), last.row));
            let passed = walked.passed[first..].iter_mut().zip(spans.iter());
            if direction == Direction::Forward {
                passed.for_each(|((_, rows), left)| rows.end = left.rows.start);
                let met = gaps.iter().filter(|gap| last.as_ref().is_none_or(|last| gap.bounds.start <= *last));
                walked.obstacles.extend(met.take(self.gaps_at_once));
            } else {
                passed.for_each(|((_, rows), left)| rows.start = left.rows.end);
                let mut met = Vec::from_iter(gaps.iter().filter(|gap| last.as_ref() < Some(&gap.bounds.end)));
                met.sort_by(|a, b| b.bounds.end.cmp(&a.bounds.end));
                walked.obstacles.extend(met.into_iter().take(self.gaps_at_once));
            }
        }
    }
}
