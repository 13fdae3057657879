//! The first rows of each key, at a cost that grows neither with the rows after them nor with the rows that have been
//! deleted before them.
//!
//! Keys are read in rounds of bounded size, and each round goes on where the last one ended. The first `n` rows of a
//! sum of runs lie among the first `n` of each block, and are not above the `n`th of any block. So a round unpacks little
//! more than `n` rows of a key, however many runs it has.
//!
//! **Deleted rows.** A row and its retraction lie in different runs until a compaction brings them together. Under
//! retention millions of such pairs lead each key. No row of a real table has a negative total weight, so the rows
//! before some place all cancel exactly if their weights sum to zero, and a block can sum any range of its weights
//! without reading it. The first live row is therefore found by bisection, with no state to keep.
//!
//! **Tests.** Readers that share an arrangement each want only some of its rows, and pay for those that fail on the way.
//! Where the test is on the column that leads a key's order, those could be most of a key; so bounds on that column are
//! searched for in place.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array};
use seamline_core::memory::Reservation;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Result};

use crate::batch::consolidate::matters;
use crate::block::Pick;
use crate::order::{Columns, gallop};
use crate::read::gap::{Cuts, Gap};
use crate::read::lookup::WIDE_ROW_BYTES;
use crate::{Block, Found, Key, Located};

/// About the most bytes that a round unpacks, unless the rows that were asked for take more.
const ROUND_BYTES: usize = 4 << 20;
/// A first round reads this many rows more than were asked for, in case some cancel. So few aren't worth a bisection.
const SPARE_ROWS: usize = 3;

impl Located {
    /// Leaves out the rows that are below a floor or above a ceiling, each of one value, in the column that leads
    /// each key's order.
    pub async fn keep_between(&mut self, [floor, ceiling]: [Option<ArrayRef>; 2]) -> Result<()> {
        let by = self.layout.rest()[0];
        let (first, last) = if by.descending { (ceiling, floor) } else { (floor, ceiling) };
        let [first, last] = [&first, &last].map(|bound| {
            bound.as_ref().map(|value| Columns::new(std::slice::from_ref(value), &[SortKey { column: 0, ..by }]))
        });
        let places = |bound: &Option<Columns>, nudge: fn(Key) -> Key| {
            let place = |gap: &Gap| Some((gap.key, nudge(gap.prefix.followed_by(&bound.as_ref()?.0[0]))));
            Cuts::from_iter(self.gaps.list.iter().filter_map(place))
        };
        let (starts, ends) = (places(&first, |place| place), places(&last, Key::successor));
        self.read_gaps_across(&starts).await?;
        self.read_gaps_across(&ends).await?;
        self.gaps.list.retain(|gap| {
            let Gap { key, bounds, .. } = gap;
            starts.get(key).is_none_or(|start| *start <= bounds.start)
                && ends.get(key).is_none_or(|end| bounds.end <= *end)
        });
        self.narrow(&[by], |_, ours, mut rows| {
            if let Some(first) = &first {
                rows.start = gallop(rows.clone(), |row| ours.compare(row, first, 0).is_lt());
            }
            if let Some(last) = &last {
                rows.end = gallop(rows.clone(), |row| ours.compare(row, last, 0).is_le());
            }
            rows
        });
        Ok(())
    }

    /// The first `count` rows of each key. Fails with `53200` if they are large, and the ledger has no room for them.
    pub async fn first(&self, count: usize) -> Result<Found> {
        let may_cancel = self.picks.iter().any(|pick| pick.block.size().retractions > 0);
        if self.picks.len() == 1 && self.gaps.list.is_empty() && !may_cancel {
            return self.heads(count, |_| true);
        }
        self.read_in_rounds(count, count.saturating_add(if may_cancel { SPARE_ROWS } else { 0 }), |_| None).await
    }

    /// The first `count` rows of each key that pass a test.
    pub async fn first_that(&self, count: usize, mut passes: impl FnMut(&Changes) -> BooleanArray) -> Result<Found> {
        self.read_in_rounds(count, count.saturating_mul(2).saturating_add(SPARE_ROWS), |rows| Some(passes(rows))).await
    }

    /// The first round reads `depth` rows of each key, and later ones more.
    async fn read_in_rounds(
        &self,
        count: usize,
        mut depth: usize,
        mut passes: impl FnMut(&Changes) -> Option<BooleanArray>,
    ) -> Result<Found> {
        let (mut rest, mut lacking, mut rounds) = (Cow::Borrowed(self), vec![count; self.key_count], Vec::new());
        loop {
            if !rest.gaps.list.is_empty() {
                rest.to_mut().read_leading_gaps(depth).await?;
            }
            let heads = rest.heads(depth, |_| true)?;
            let is_live = matters(&heads.changes.columns[self.layout.first_sum()..], &heads.changes.weights);
            let passed = passes(&heads.changes);
            // For each key that needs another round: the last row of this one, and whether that row is cancelled.
            let (mut is_kept, mut lasts) = (vec![false; heads.keys.len()], vec![None; self.key_count]);
            for ((rows, lacks), last) in heads.by_key(self.key_count).zip(&mut lacking).zip(&mut lasts) {
                let is_wanted = |&row: &usize| is_live.value(row) && passed.as_ref().is_none_or(|it| it.value(row));
                let kept = rows.clone().take(depth).filter(is_wanted).take(*lacks);
                *lacks -= kept.map(|row| is_kept[row] = true).count();
                if *lacks > 0 && rows.len() >= depth {
                    let row = rows.start + depth - 1;
                    *last = Some((row, !is_live.value(row)));
                }
            }
            let is_last_round = lasts.iter().all(Option::is_none);
            if !is_last_round {
                let (rest, theirs) = (rest.to_mut(), Columns::new(&heads.changes.columns, self.layout.rest()));
                rest.narrow(self.layout.rest(), |key, ours, rows| match lasts[key] {
                    Some((last, _)) => gallop(rows.clone(), |row| ours.compare(row, &theirs, last).is_le())..rows.end,
                    None => 0..0,
                });
                rest.gaps.list.retain(|gap| lasts[gap.key as usize].is_some());
                let is_cancelled = |key: usize| lasts[key].is_some_and(|(_, is_cancelled)| is_cancelled);
                rest.skip_cancelled_gaps(is_cancelled).await?;
                rest.skip_cancelled(is_cancelled);
                let bytes_per_depth: usize =
                    rest.picks.iter().map(|pick| pick.ranges.len() * pick.block.row_bytes()).sum();
                let least = count.saturating_add(SPARE_ROWS);
                depth = depth.saturating_mul(2).min(ROUND_BYTES / bytes_per_depth.max(1)).max(least);
            }
            rounds.push(heads.filter(&is_kept.into()));
            if is_last_round {
                return Ok(in_key_order(rounds));
            }
        }
    }

    /// The sum of the rows that may be among the first `depth` of each chosen key, cancelled rows included. Only the first
    /// `depth` of the result are sure to have their whole weights, and a key with fewer has no more.
    fn heads(&self, depth: usize, is_chosen: impl Fn(usize) -> bool) -> Result<Found> {
        let depth = u32::try_from(depth).unwrap_or(u32::MAX);
        let head = |(key, rows): &(u32, Range<u32>)| (*key, rows.start..rows.end.min(rows.start.saturating_add(depth)));
        let heads = |pick: &Pick<u32>| {
            let chosen = pick.ranges.iter().filter(|(key, rows)| is_chosen(*key as usize) && !rows.is_empty());
            let ranges = Vec::from_iter(chosen.map(head));
            (!ranges.is_empty()).then(|| Pick { block: pick.block.clone(), ranges })
        };
        let mut picks = Vec::from_iter(self.picks.iter().filter_map(heads));
        if let Some(&by) = self.layout.rest().first().filter(|_| picks.len() > 1 && depth > 0) {
            prune(&mut picks, by, depth as usize, self.key_count);
            prune_wide(&mut picks, self.layout.rest(), depth as usize);
        }
        // Only now is their size known: the first rows of a key may be far wider than its average.
        let bytes: usize = picks.iter().map(Pick::bytes).sum();
        let _unpacked_and_sorted = (bytes > ROUND_BYTES).then(|| Reservation::new(2 * bytes)).transpose()?;
        Ok(self.add_up(&picks, None, true))
    }

    /// Reads gaps until each that remains starts after its key's first `depth` rows. Only keys with gaps are unpacked.
    async fn read_leading_gaps(&mut self, depth: usize) -> Result<()> {
        let (mut open, mut gaps_at_once) = (Vec::from_iter(self.gaps.list.iter().map(|gap| gap.key)), 1);
        while !open.is_empty() {
            let mut is_open = vec![false; self.key_count];
            open.iter().for_each(|&key| is_open[key as usize] = true);
            let heads = self.heads(depth, |key| is_open[key])?;
            let rows = Vec::from_iter(heads.by_key(self.key_count));
            let columns = Columns::new(&heads.changes.columns, self.layout.order());
            let is_in_the_way = |gap: &Gap| {
                let last = rows[gap.key as usize].clone().nth(depth.saturating_sub(1));
                is_open[gap.key as usize]
                    && last.is_none_or(|last| gap.bounds.start <= columns.key(gap.prefix.partition(), last))
            };
            // The lowest may have enough rows to leave all others out of the way.
            let lasts = self.gaps.nth_start(is_in_the_way, |count| count.min(gaps_at_once) - 1);
            self.gaps
                .read(&self.layout, &mut self.picks, |gap| {
                    lasts.get(&gap.key).is_some_and(|last| gap.bounds.start <= *last)
                })
                .await?;
            (open, gaps_at_once) = (lasts.into_keys().collect(), gaps_at_once * 2);
        }
        Ok(())
    }

    /// Moves the start of each chosen key to within a few rows of its first live one, or of its first gap.
    fn skip_cancelled(&mut self, is_chosen: impl Fn(usize) -> bool) {
        let first_gaps = self.gaps.nth_start(|gap| is_chosen(gap.key as usize), |_| 0);
        let (blocks, ranges): (Vec<_>, Vec<_>) = self.picks.iter_mut().map(|it| (&it.block, &mut it.ranges)).unzip();
        let columns = Vec::from_iter(blocks.iter().map(|block| block.columns(self.layout.rest())));
        let mut chosen = Vec::new();
        for ((block, columns), ranges) in blocks.into_iter().zip(&columns).zip(ranges) {
            let ranges = ranges.iter_mut().filter(|(key, _)| is_chosen(*key as usize));
            for (key, rows) in ranges {
                let all = rows.start as usize..rows.end as usize;
                let end = first_gaps
                    .get(key)
                    .map_or(all.end, |gap| block.columns(self.layout.order()).first_from(gap.partition(), all, gap));
                chosen.push((*key, Candidates { block, columns, end: end as u32, rows }));
            }
        }
        chosen.sort_by_key(|(key, _)| *key);
        let (keys, mut candidates): (Vec<_>, Vec<_>) = chosen.into_iter().unzip();
        let mut rest = &mut candidates[..];
        for same in keys.chunk_by(u32::eq) {
            bisect(rest.split_off_mut(..same.len()).expect("as many as keys"));
        }
    }

    /// Replaces each key's rows in each block, seen through `order`, with those that are `kept`.
    pub(super) fn narrow(&mut self, order: &[SortKey], kept: impl Fn(usize, &Columns, Range<usize>) -> Range<usize>) {
        self.picks.retain_mut(|Pick { block, ranges }| {
            let ours = block.columns(order);
            ranges.retain_mut(|(key, rows)| {
                let kept = kept(*key as usize, &ours, rows.start as usize..rows.end as usize);
                *rows = kept.start as u32..kept.end as u32;
                !kept.is_empty()
            });
            !ranges.is_empty()
        });
    }
}

/// Leaves out the rows that sort after the `depth`th row of their key in any block, going by the column that leads the order.
/// A large run's first rows mostly precede all of a small run's, so this spares most runs' other columns their cache misses.
/// No range may be empty.
fn prune(picks: &mut Vec<Pick<u32>>, by: SortKey, depth: usize, key_count: usize) {
    let mut cutoffs = vec![i64::MAX; key_count];
    for Pick { block, ranges } in picks.iter() {
        let column = LazyCell::new(|| block.column(by));
        for (key, rows) in ranges.iter().filter(|(_, rows)| rows.len() == depth) {
            cutoffs[*key as usize] = column.abbreviated(rows.end as usize - 1).min(cutoffs[*key as usize]);
        }
    }
    picks.retain_mut(|Pick { block, ranges }| {
        let column = LazyCell::new(|| block.column(by));
        // The first rows are read in a loop of their own, where no branch waits for a cache miss.
        let first = |(key, rows): &(u32, Range<u32>)| match cutoffs[*key as usize] {
            i64::MAX => true,
            cutoff => column.abbreviated(rows.start as usize) <= cutoff,
        };
        let mut has_rows = Vec::from_iter(ranges.iter().map(first)).into_iter();
        ranges.retain(|_| has_rows.next() == Some(true));
        for (key, rows) in ranges.iter_mut().filter(|(key, _)| cutoffs[*key as usize] < i64::MAX) {
            let is_kept = |row| column.abbreviated(row) <= cutoffs[*key as usize];
            rows.end = gallop(rows.start as usize + 1..rows.end as usize, is_kept) as u32;
        }
        !ranges.is_empty()
    });
}

/// Leaves out the ranges of wide rows that begin after `depth` different rows of their key. A block has few such rows, too few
/// for [`prune`], and unpacking them all could take any amount of memory. So they are compared in place, by the whole `order`.
fn prune_wide(picks: &mut Vec<Pick<u32>>, order: &[SortKey], depth: usize) {
    let wide = Vec::from_iter(picks.extract_if(.., |pick| pick.block.row_bytes() >= WIDE_ROW_BYTES));
    let columns = Vec::from_iter(wide.iter().map(|pick| pick.block.columns(order)));
    let mut ranges = Vec::new();
    for (index, pick) in wide.iter().enumerate() {
        ranges.extend(pick.ranges.iter().map(|(key, rows)| (*key, index, rows.clone())));
    }
    let compare = |(key, ours, rows): &(u32, usize, Range<u32>), (other, theirs, others): &(u32, usize, Range<u32>)| {
        key.cmp(other)
            .then_with(|| columns[*ours].compare(rows.start as usize, &columns[*theirs], others.start as usize))
    };
    ranges.sort_by(compare);
    let mut kept = vec![Vec::new(); wide.len()];
    for of_key in ranges.chunk_by(|a, b| a.0 == b.0) {
        let first = of_key.chunk_by(|a, b| compare(a, b).is_eq()).take(depth).flatten();
        first.for_each(|(key, index, rows)| kept[*index].push((*key, rows.clone())));
    }
    let kept = wide.iter().zip(kept).filter(|(_, ranges)| !ranges.is_empty());
    picks.extend(kept.map(|(pick, ranges)| Pick { block: pick.block.clone(), ranges }));
}

/// One key's rows in one block. All that were before `rows` cancel, and the key's first live row is before `end`.
struct Candidates<'a> {
    block: &'a Block,
    columns: &'a Columns<'a>,
    rows: &'a mut Range<u32>,
    end: u32,
}

impl Candidates<'_> {
    fn open(&self) -> Range<usize> {
        self.rows.start as usize..self.end as usize
    }

    /// The first open row that is not below a row of some block. Runs often lie wholly to one side of it.
    fn first_from(&self, theirs: &Columns, pivot: usize) -> usize {
        let (open, is_below) = (self.open(), |row| self.columns.compare(row, theirs, pivot).is_lt());
        if open.is_empty() || is_below(open.end - 1) { open.end } else { gallop(open, is_below) }
    }
}

/// Narrows one key's candidates in all blocks, by cutting them all at one pivot row after another.
fn bisect(candidates: &mut [Candidates]) {
    let mut cuts = Vec::new();
    loop {
        // The pivot is from the block that has the middle candidate, so that a run of many blocks is halved too.
        let wide = candidates.iter().filter(|it| it.open().len() > SPARE_ROWS);
        let (total, mut so_far) = (wide.clone().map(|it| it.open().len()).sum::<usize>(), 0);
        let mut from_middle = wide.skip_while(|it| {
            so_far += it.open().len();
            2 * so_far < total
        });
        let Some(middle) = from_middle.next() else { return };
        let (theirs, pivot) = (middle.columns, middle.open().start.midpoint(middle.open().end));
        cuts.clear();
        cuts.extend(candidates.iter().map(|it| it.first_from(theirs, pivot)));
        let weights = candidates.iter().zip(&cuts).map(|(it, &cut)| it.block.weight_of(it.open().start..cut));
        let all_cancel = weights.fold(0, i64::wrapping_add) == 0;
        for (it, &cut) in candidates.iter_mut().zip(&cuts) {
            *(if all_cancel { &mut it.rows.start } else { &mut it.end }) = cut as u32;
        }
    }
}

/// The rows of all rounds, of which there is at least one.
fn in_key_order(mut rounds: Vec<Found>) -> Found {
    if rounds.len() == 1 {
        return rounds.remove(0);
    }
    let mut keys = Vec::from_iter(rounds.iter().flat_map(|found| &found.keys).copied());
    let mut order = Vec::from_iter(0..keys.len() as u32);
    order.sort_by_key(|&row| keys[row as usize]);
    keys.sort();
    Found { changes: Changes::concat(rounds.iter().map(|found| &found.changes)).take(&UInt32Array::from(order)), keys }
}
