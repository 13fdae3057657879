//! Dropping all but the best rows of each key, ahead of the sort.
//!
//! A *truncated* arrangement is ordered by its key, by one *leading* column, by a [`Mark`], which is its last column, and then
//! by the rest. Whoever drops rows of a key adds a *fence* in their place: a row that sorts before them all, and outweighs them.
//!
//! > **Invariant.** Up to its first fence, a key has exactly its true rows.
//!
//! That holds whichever rows are dropped, by however many truncators, and whatever changes are added later. Beyond the fence
//! the rows mean nothing, and their weights may be negative. But from any place before it, the weights up to any place
//! after it add up to more than zero, which the search for a key's first live row relies on. Merges drop the rows
//! that changes add there: see [`State::set_truncated`](crate::State::set_truncated).
//!
//! Rows are compared by the abbreviated value of their leading column, their *rank*. Each key has a *cut-off*, and rows beyond
//! that are dropped as they come. Whenever the rows that are held have tripled, the cut-offs are tightened by selection.

use std::sync::Arc;

use arrow::array::{Array, Int16Array};
use seamline_core::Changes;

use super::combiner::KeyNumbers;
use crate::Layout;
use crate::order::{Column, indices_of};

/// The keys' sizes are estimated from one batch in this many, as a store for each row would cost more than its test.
const ROWS_PER_COUNTED_ROW: usize = 8;
/// A key gets a low-water mark if it keeps this many rows beside its reserve. Random deletions would reach a nearer one.
const MIN_WATCHED_SHARE: usize = 32;
/// About what it takes for a held row, beside that row's columns, and for a key, in bytes.
const HELD_ROW_BYTES: usize = 12;
const KEY_BYTES: usize = 48;

/// What a row of a truncated arrangement is.
#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    /// One of the true rows.
    Row,
    /// The place halfway to a fence, in a key that has very many rows.
    LowWater,
    /// The place beyond which rows have been dropped.
    Fence,
}

/// The best rows so far of each key, in no order.
pub struct Truncator {
    layout: Arc<Layout>,
    /// The fewest rows that a key keeps.
    reserve: usize,
    /// About how many rows it is to be given, and how many it has been.
    expected_rows: usize,
    added_rows: usize,
    numbers: KeyNumbers,
    /// For each key, the worst rank that is kept. Some row that is held has that rank, unless it is the worst of all.
    cut_offs: Vec<i64>,
    /// How many rows each key has had in the batches that were counted, and how many those had in all.
    counts: Vec<u32>,
    counted_rows: usize,
    held: Vec<Held>,
    held_rows: usize,
    held_bytes: usize,
    /// The number of held rows at which the cut-offs are next tightened.
    tighten_at: usize,
}

/// Some rows, with the key's number and the rank of each.
struct Held {
    rows: Changes,
    keys: Vec<u32>,
    ranks: Vec<i64>,
}

impl Truncator {
    /// Beside its reserve, a key keeps one of this many rows. So using up a key's rows takes deletions in proportion to what
    /// fetching the rest then costs.
    pub const ROWS_PER_KEPT_ROW: usize = 64;

    /// One for about `expected_rows` of a truncated arrangement, which keeps at least `reserve` rows of each key.
    pub fn new(layout: &Arc<Layout>, reserve: usize, expected_rows: usize) -> Self {
        Self {
            layout: layout.clone(),
            reserve: reserve.max(1),
            expected_rows,
            added_rows: 0,
            numbers: KeyNumbers::new(layout, layout.key()),
            cut_offs: Vec::new(),
            counts: Vec::new(),
            counted_rows: 0,
            held: Vec::new(),
            held_rows: 0,
            held_bytes: 0,
            tighten_at: 4 * expected_rows / Self::ROWS_PER_KEPT_ROW,
        }
    }

    /// About how many bytes it holds.
    pub fn bytes(&self) -> usize {
        self.held_bytes + HELD_ROW_BYTES * self.held_rows + KEY_BYTES * self.cut_offs.len()
    }

    /// Adds some changes, whose strings may be [dictionary-encoded](seamline_core::dictionary).
    pub fn add(&mut self, changes: &Changes) {
        let keys = self.numbers.of(changes, &mut Vec::new());
        self.cut_offs.resize(self.numbers.len(), i64::MAX);
        self.counts.resize(self.numbers.len(), 0);
        if self.counted_rows * ROWS_PER_COUNTED_ROW <= self.added_rows {
            keys.iter().for_each(|&key| self.counts[key as usize] += 1);
            self.counted_rows += keys.len();
        }
        self.added_rows += keys.len();
        self.hold(Held { rows: changes.clone(), keys, ranks: self.ranks(changes) });
        if self.held_rows >= self.tighten_at {
            self.tighten();
        }
    }

    /// The rows that it keeps, with their fences and low-water marks.
    pub fn finish(mut self) -> Vec<Changes> {
        self.expected_rows = self.added_rows;
        let halfway = self.tighten();
        if self.held.is_empty() {
            return Vec::new();
        }
        let rows = Changes::concat(self.held.iter().map(|held| &held.rows));
        let fences = self.marks(&rows, Mark::Fence, &self.cut_offs, self.added_rows - rows.len() + 1);
        vec![self.marks(&rows, Mark::LowWater, &halfway, 1), fences, rows]
    }

    /// A mark for each key, just after those of the held `rows` that have the key's rank in `ranks`; unless that is the worst of all.
    fn marks(&self, rows: &Changes, mark: Mark, ranks: &[i64], weight: usize) -> Changes {
        let (leading, mut lasts) = (Column::new(&rows.columns, self.layout.rest()[0]), vec![None; ranks.len()]);
        self.held.iter().flat_map(|held| held.keys.iter().zip(&held.ranks)).enumerate().for_each(
            |(row, (&key, &rank))| {
                if rank == ranks[key as usize] && rank < i64::MAX {
                    let later = lasts[key as usize].filter(|&last| leading.compare(last, &leading, row).is_ge());
                    lasts[key as usize] = later.or(Some(row));
                }
            },
        );
        let mut copies = rows.take(&lasts.into_iter().flatten().map(|row| row as u32).collect());
        copies.columns.pop();
        copies.columns.push(Arc::new(Int16Array::from(vec![mark as i16; copies.len()])));
        Changes { weights: vec![weight as i64; copies.len()].into(), ..copies }
    }

    fn ranks(&self, changes: &Changes) -> Vec<i64> {
        let (by, mut columns) = (self.layout.rest()[0], changes.columns.clone());
        columns[by.column] = seamline_core::dictionary::decode(&columns[by.column]);
        let mut ranks = Column::new(&columns, by).all_abbreviated(changes.len());
        // The rows of a key with a NULL all tie, and so are all kept: no join could find them again.
        for nulls in self.layout.key().iter().filter_map(|key| columns[key.column].logical_nulls()) {
            (!nulls.inner()).set_indices().for_each(|row| ranks[row] = i64::MAX);
        }
        ranks
    }

    /// Holds those of some rows that are within their cut-offs. So that fences outweigh the rest, no row of many copies is dropped.
    fn hold(&mut self, Held { mut rows, mut keys, mut ranks }: Held) {
        let cut_offs = &self.cut_offs[..];
        let all = keys.iter().zip(&ranks).zip(&rows.weights);
        let is_kept = all.map(|((&key, &rank), &weight)| (rank <= cut_offs[key as usize]) | (weight > 1));
        let kept = indices_of(&Vec::from_iter(is_kept));
        if kept.len() < rows.len() {
            keys = kept.iter().map(|&row| keys[row as usize]).collect();
            ranks = kept.iter().map(|&row| ranks[row as usize]).collect();
            rows = rows.take(&kept.into());
        }
        if !rows.is_empty() {
            let rows = rows.decoded();
            (self.held_rows, self.held_bytes) = (self.held_rows + rows.len(), self.held_bytes + rows.bytes());
            self.held.push(Held { rows, keys, ranks });
        }
    }

    /// Gives each key the cut-off that leaves it just the rows that it is to keep, and drops the others. Returns the rank halfway
    /// there for each key that is to have a low-water mark, and the worst of all for the others.
    fn tighten(&mut self) -> Vec<i64> {
        // A scan may meet a row and its retraction, of which neither counts.
        let [mut sizes, mut dead] = [(); 2].map(|()| vec![0_u32; self.cut_offs.len()]);
        for Held { rows, keys, .. } in &self.held {
            keys.iter().for_each(|&key| sizes[key as usize] += 1);
            keys.iter()
                .zip(&rows.weights)
                .filter(|(_, weight)| **weight < 0)
                .for_each(|(&key, _)| dead[key as usize] += 2);
        }
        let mut ends = Vec::from_iter(sizes.iter().scan(0, |end, size| Some(std::mem::replace(end, *end + size))));
        let (mut by_key, mut halfway) = (vec![0; self.held_rows], vec![i64::MAX; sizes.len()]);
        self.held.iter().flat_map(|held| held.keys.iter().zip(&held.ranks)).for_each(|(&key, &rank)| {
            by_key[ends[key as usize] as usize] = rank;
            ends[key as usize] += 1;
        });
        // A cut-off can't be loosened again, and the best rows may come first. So it leaves room for all that are expected.
        let growth = self.expected_rows.max(self.added_rows) as f64 / self.counted_rows as f64;
        for (key, cut_off) in self.cut_offs.iter_mut().enumerate() {
            let ranks = &mut by_key[(ends[key] - sizes[key]) as usize..ends[key] as usize];
            let share = ranks.len().max((f64::from(self.counts[key]) * growth) as usize) / Self::ROWS_PER_KEPT_ROW;
            let (dead, live) = (dead[key] as usize, self.reserve + share);
            if ranks.len() > dead + live {
                *cut_off = (*cut_off).min(*ranks.select_nth_unstable(dead + live - 1).1);
            }
            if *cut_off < i64::MAX && share >= MIN_WATCHED_SHARE && ranks.len() > dead {
                halfway[key] = *ranks.select_nth_unstable(dead + live.min(ranks.len() - dead) / 2).1;
            }
        }
        (self.held_rows, self.held_bytes) = (0, 0);
        std::mem::take(&mut self.held).into_iter().for_each(|held| self.hold(held));
        self.tighten_at = 3 * self.held_rows;
        halfway
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, AsArray, Float64Array, Int32Array, Int64Array, StringArray};
    use arrow::datatypes::Int16Type;
    use rand::prelude::*;
    use seamline_core::plan::SortKey;

    use super::*;
    use crate::{Found, Sorted};

    fn random_rows(rng: &mut StdRng, kind: u64) -> Changes {
        let len = rng.random_range(1..2000);
        let keys = Int32Array::from_iter((0..len).map(|_| Some(rng.random_range(1..200u32).ilog2() as i32)));
        let values = Vec::from_iter((0..len).map(|_| rng.random_bool(0.99).then(|| rng.random_range(-999..999))));
        let values: ArrayRef = match kind {
            0 => Arc::new(Int64Array::from(values)),
            1 => Arc::new(Int32Array::from_iter_values(values.iter().map(|it| it.unwrap_or(0) as i32))),
            2 => Arc::new(Float64Array::from_iter(values.iter().map(|it| it.map(|it| it as f64 / 7.0)))),
            _ => Arc::new(StringArray::from_iter(values.iter().map(|it| it.map(|it| format!("prefix{it}"))))),
        };
        let weights = (0..len).map(|_| if rng.random_bool(0.98) { 1 } else { *[-1, 5].choose(rng).unwrap() });
        let marks = Arc::new(Int16Array::from(vec![Mark::Row as i16; len]));
        Changes { columns: vec![Arc::new(keys), values, marks], weights: weights.collect() }
    }

    #[test]
    fn most_rows_are_dropped_and_each_key_is_exact_up_to_its_fence() {
        for seed in 0..100 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let batches = Vec::from_iter((0..12).map(|_| random_rows(rng, seed % 4)));
            let by = SortKey { column: 1, descending: rng.random(), nulls_first: rng.random() };
            let types = batches[0].columns.iter().map(|it| it.data_type().clone()).collect();
            let layout = Arc::new(Layout::new(types, &[0], &[by]));
            let kept = Vec::from_iter(batches.chunks(5).flat_map(|batches| {
                let mut truncator = Truncator::new(&layout, 3, 4000);
                batches.iter().for_each(|rows| truncator.add(rows));
                truncator.finish()
            }));
            let [kept, all] = [kept, batches].map(|parts| Sorted::new(&layout, &Changes::concat(&parts), 1));
            assert!(kept.len() * 4 < all.len(), "seed {seed}");
            let [(keys, ours), (_, theirs)] = [&kept, &all].map(|rows| Found::of(&layout, rows));
            for (ours, theirs) in ours.by_key(keys.len()).zip(theirs.by_key(keys.len())) {
                let (ours, theirs) = (kept.slice(ours), all.slice(theirs));
                let marks = ours.changes().columns[2].as_primitive::<Int16Type>().values();
                let fence = marks.iter().position(|&mark| mark == Mark::Fence as i16).unwrap_or(ours.len());
                let head =
                    ours.slice(0..fence).filter(&marks[..fence].iter().map(|&it| it == Mark::Row as i16).collect());
                assert_eq!(head, if fence < ours.len() { theirs.slice(0..head.len()) } else { theirs }, "seed {seed}");
                let beyond = &ours.changes().weights[fence..];
                assert!((1..=beyond.len()).all(|end| beyond[..end].iter().sum::<i64>() > 0), "seed {seed}");
            }
        }
    }
}
