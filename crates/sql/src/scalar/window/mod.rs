//! Window functions, over a batch of whole partitions in order.
//!
//! From one row to the next, neither end of a frame goes back. So each aggregate takes one pass, however wide its frames.

mod distinct;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, cast, interleave, take};
use seamline_core::cancel::checkpoint;
use seamline_core::plan::{Pick, Ranking};
use seamline_core::{Changes, Result, terms};
use serde::{Deserialize, Serialize};

use crate::value::Type;
use crate::value::rows::{Output, Rows, check_column, natives};

/// The aggregates from which SQL's are made. Those that are not [ordered](Fold::is_ordered) are the engine's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fold {
    /// Of rows, if it has no argument.
    Count,
    Sum,
    Min,
    Max,
    Concatenate,
    Pick(Pick),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    Rank(Ranking),
    PercentRank,
    CumeDist,
    Ntile(i64),
    /// The value this many rows back.
    Lag(i64),
    Nth(i64),
    Last,
    Fold(Fold),
    /// For a partition's first row, all its strings joined; for the others, NULL. With `distinct`, peers count once.
    Gather {
        distinct: bool,
    },
    /// For a partition's first row, this one of its values that are not NULL; for the others, NULL.
    Pick(Pick),
    /// These three pass over the rows whose value is NULL, as `IGNORE NULLS` asks.
    LagNotNull(i64),
    NthNotNull(i64),
    LastNotNull,
    /// A count, a sum or a concatenation of distinct values. Any further arguments are the keys by which those are told apart.
    Distinct(Fold),
}

/// The rows that a window function sees. Its ends count from the current row; `None` is unbounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub unit: Unit,
    pub start: Option<i64>,
    pub end: Option<i64>,
    #[serde(default)]
    pub exclusion: Exclusion,
}

/// The rows that `EXCLUDE` takes out of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exclusion {
    #[default]
    NoOthers,
    CurrentRow,
    /// The current row and its peers.
    Group,
    /// Its peers alone.
    Ties,
}

impl Frame {
    pub fn new(unit: Unit, start: Option<i64>, end: Option<i64>) -> Self {
        Self { unit, start, end, exclusion: Exclusion::NoOthers }
    }
}

/// The frames of all rows, in the parts into which an exclusion cuts them. Each part has a range for each row, whose ends never go back.
type Frames = [Vec<Range<usize>>];

/// What the ends of a frame count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Unit {
    Rows,
    Peers,
    /// They are given by three last arguments: a row's value, and the first and the last value in its frame.
    Values {
        descending: bool,
        nulls_first: bool,
    },
}

/// Where a row stands in the batch.
struct Place {
    row: usize,
    partition: Range<usize>,
    /// The index of its peers, among those of the whole batch.
    peers: usize,
}

struct Places {
    rows: Vec<Place>,
    /// Where each set of peers starts, and last the number of rows.
    peer_starts: Vec<usize>,
}

impl WindowFunction {
    /// An aggregate, maybe with `DISTINCT`.
    pub fn of_fold(fold: Fold, distinct: bool) -> Self {
        match fold {
            Fold::Count | Fold::Sum | Fold::Concatenate if distinct => Self::Distinct(fold),
            _ => Self::Fold(fold),
        }
    }

    /// The same with `IGNORE NULLS`.
    pub fn ignoring_nulls(self) -> Self {
        match self {
            Self::Lag(rows) if rows != 0 => Self::LagNotNull(rows),
            Self::Nth(row) => Self::NthNotNull(row),
            Self::Last => Self::LastNotNull,
            other => other,
        }
    }

    pub fn ignores_nulls(self) -> bool {
        matches!(self, Self::LagNotNull(_) | Self::NthNotNull(_) | Self::LastNotNull)
    }

    /// The first two arguments number the partitions and the peers.
    pub fn apply(self, frame: Frame, Rows(arguments, ty): Rows) -> Result<ArrayRef> {
        let (places, mut arguments) = (Places::of(&arguments[0], &arguments[1]), &arguments[2..]);
        let ends =
            matches!(frame.unit, Unit::Values { .. }).then(|| arguments.split_off(arguments.len() - 3..)).flatten();
        let (rows, starts) = (places.rows.iter(), &places.peer_starts);
        let frames = || places.frames(frame, ends.unwrap_or_default());
        let rank = |place: &Place| starts[place.peers] - place.partition.start;
        match self {
            Self::Rank(ranking) => column(
                ty,
                rows.map(|place| {
                    Some(
                        1 + match ranking {
                            Ranking::RowNumber => place.row - place.partition.start,
                            Ranking::Rank => rank(place),
                            Ranking::DenseRank => place.peers - places.rows[place.partition.start].peers,
                        } as i64,
                    )
                }),
            ),
            Self::PercentRank => {
                column(ty, rows.map(|place| Some(rank(place) as f64 / (place.partition.len() - 1).max(1) as f64)))
            }
            Self::CumeDist => {
                let through = |place: &Place| starts[place.peers + 1] - place.partition.start;
                column(ty, rows.map(|place| Some(through(place) as f64 / place.partition.len() as f64)))
            }
            Self::Ntile(buckets) => column(ty, rows.map(|place| Some(place.bucket(buckets as usize) as i32))),
            Self::Lag(back) => {
                let behind = |place: &Place| place.row.checked_add_signed(-back as isize);
                pick(&arguments[0], rows.map(|place| behind(place).filter(|row| place.partition.contains(row))))
            }
            Self::LagNotNull(back) => {
                let side = |Place { row, partition, .. }: &Place| {
                    if back > 0 { partition.start..*row } else { row + 1..partition.end }
                };
                nth(&arguments[0], &[rows.map(side).collect()], -back, true)
            }
            Self::Nth(row) | Self::NthNotNull(row) => nth(&arguments[0], &frames()?, row, self.ignores_nulls()),
            Self::Last | Self::LastNotNull => nth(&arguments[0], &frames()?, -1, self.ignores_nulls()),
            Self::Fold(fold) => fold.over_parts(&frames()?, arguments.first(), ty),
            Self::Distinct(fold) => distinct::over(fold, &frames()?, &arguments[0], &arguments[1..], ty),
            Self::Pick(which) => {
                let picked = |Place { row, partition, .. }: &Place| {
                    let values = (*row == partition.start).then(|| partition.clone())?;
                    let values = Vec::from_iter(values.filter(|&row| arguments[0].is_valid(row)));
                    let runs = values.chunk_by(|&a, &b| places.rows[a].peers == places.rows[b].peers);
                    match which {
                        // Of several maxima, the last that it meets is returned.
                        Pick::Mode => Some(runs.rev().max_by_key(|run| run.len())?[0]),
                        _ => Some(values[which.rank(values.len() as i64)? as usize]),
                    }
                };
                pick(&arguments[0], rows.map(picked))
            }
            Self::Gather { distinct } => {
                let counted =
                    rows.clone().map(|place| Some(place.row).filter(|&row| !distinct || row == starts[place.peers]));
                let frames =
                    rows.map(
                        |Place { row, partition, .. }| {
                            if *row == partition.start { partition.clone() } else { partition.end..partition.end }
                        },
                    );
                Fold::Concatenate.over(&Vec::from_iter(frames), Some(&pick(&arguments[0], counted)?), ty)
            }
        }
    }
}

impl Place {
    /// The first buckets take one row more, if the rows don't divide evenly.
    fn bucket(&self, buckets: usize) -> usize {
        let (index, size, larger) =
            (self.row - self.partition.start, self.partition.len() / buckets, self.partition.len() % buckets);
        1 + if index < larger * (size + 1) { index / (size + 1) } else { (index - larger) / size }
    }
}

impl Places {
    fn of(partitions: &ArrayRef, peers: &ArrayRef) -> Self {
        let (peers, mut rows, mut peer_starts) = (natives::<i64>(peers), Vec::new(), Vec::new());
        for partition in natives::<i64>(partitions).chunk_by(|a, b| a == b) {
            let partition = rows.len()..rows.len() + partition.len();
            for row in partition.clone() {
                peer_starts.extend((row == 0 || peers[row] != peers[row - 1]).then_some(row));
                rows.push(Place { row, partition: partition.clone(), peers: peer_starts.len() - 1 });
            }
        }
        peer_starts.push(rows.len());
        Self { rows, peer_starts }
    }

    fn frames(&self, frame: Frame, ends: &[ArrayRef]) -> Result<Vec<Vec<Range<usize>>>> {
        let starts = self.end_of_frames(frame.unit, frame.start, false, ends)?;
        let ends = self.end_of_frames(frame.unit, frame.end, true, ends)?;
        let whole = Vec::from_iter(starts.into_iter().zip(ends).map(|(start, end)| start..end.max(start)));
        let excluded = |place: &Place| match frame.exclusion {
            Exclusion::CurrentRow => place.row..place.row + 1,
            _ => self.peer_starts[place.peers]..self.peer_starts[place.peers + 1],
        };
        let part = |of: &dyn Fn(&Place) -> Range<usize>| {
            let within = |(part, whole): (Range<usize>, &Range<usize>)| {
                part.start.clamp(whole.start, whole.end)..part.end.clamp(whole.start, whole.end)
            };
            self.rows.iter().map(of).zip(&whole).map(within).collect()
        };
        let (before, after) = (|| part(&|it| 0..excluded(it).start), || part(&|it| excluded(it).end..usize::MAX));
        Ok(match frame.exclusion {
            Exclusion::NoOthers => vec![whole],
            Exclusion::CurrentRow | Exclusion::Group => vec![before(), after()],
            Exclusion::Ties => vec![before(), part(&|it| it.row..it.row + 1), after()],
        })
    }

    /// For each row, the first row of its frame; or with `is_last`, the first row after it.
    fn end_of_frames(&self, unit: Unit, offset: Option<i64>, is_last: bool, ends: &[ArrayRef]) -> Result<Vec<usize>> {
        let Some(offset) = offset.map(|offset| offset as isize + isize::from(is_last)) else {
            return Ok(self
                .rows
                .iter()
                .map(|it| if is_last { it.partition.end } else { it.partition.start })
                .collect());
        };
        let within = |place: &Place, row: usize| row.clamp(place.partition.start, place.partition.end);
        let rows = self.rows.iter();
        Ok(match unit {
            Unit::Rows => rows.map(|place| within(place, place.row.saturating_add_signed(offset))).collect(),
            Unit::Peers => {
                let start = |place: &Place| self.peer_starts.get(place.peers.saturating_add_signed(offset)).copied();
                rows.map(|place| within(place, start(place).unwrap_or(usize::MAX))).collect()
            }
            Unit::Values { descending, nulls_first } => {
                let options = SortOptions { descending, nulls_first };
                let (compare, mut row) = (make_comparator(&ends[0], &ends[1 + usize::from(is_last)], options)?, 0);
                let advance = |place: &Place| {
                    let is_passed = |&row: &usize| compare(row, place.row) as i8 >= i8::from(is_last);
                    row = (within(place, row)..place.partition.end).find(is_passed).unwrap_or(place.partition.end);
                    row
                };
                rows.map(advance).collect()
            }
        })
    }
}

impl Fold {
    /// Whether it needs the rows of a group in order.
    pub fn is_ordered(self) -> bool {
        matches!(self, Self::Concatenate | Self::Pick(_))
    }

    /// It is computed for each part of a frame, and then over those results.
    fn over_parts(self, frames: &Frames, values: Option<&ArrayRef>, ty: Type) -> Result<ArrayRef> {
        let mut results = frames.iter().map(|part| self.over(part, values, ty)).collect::<Result<Vec<_>>>()?;
        let (parts, rows) = (frames.len(), 0..frames[0].len());
        if parts == 1 {
            return Ok(results.remove(0));
        } else if self == Self::Count {
            let counts = Vec::from_iter(results.iter().map(|counts| natives::<i64>(counts)));
            return column(ty, rows.map(|row| Some(counts.iter().map(|counts| counts[row]).sum::<i64>())));
        }
        let places = Vec::from_iter(rows.clone().flat_map(|row| (0..parts).map(move |part| (part, row))));
        let results = interleave(&Vec::from_iter(results.iter().map(AsRef::as_ref)), &places)?;
        self.over(&Vec::from_iter(rows.map(|row| row * parts..(row + 1) * parts)), Some(&results), ty)
    }

    fn over(self, frames: &[Range<usize>], values: Option<&ArrayRef>, ty: Type) -> Result<ArrayRef> {
        let Some(values) = values else { return column(ty, frames.iter().map(|frame| Some(frame.len() as i64))) };
        let counts = totals((0..values.len()).map(|row| values.is_valid(row).into()));
        let count = |frame: &Range<usize>| counts[frame.end] - counts[frame.start];
        let filled = frames.iter().map(|frame| (count(frame) > 0).then_some(frame));
        match self {
            Self::Count => column(ty, frames.iter().map(|frame| Some(count(frame) as i64))),
            Self::Sum if ty == Type::Bytea => {
                let (values, mut sum, mut summed) = (values.as_binary::<i32>(), TermSum::default(), 0..0);
                column(
                    ty,
                    filled.map(|frame| {
                        let frame = frame?;
                        let moves = (summed.end..frame.end)
                            .map(|row| (row, 1))
                            .chain((summed.start..frame.start).map(|row| (row, -1)));
                        for (row, sign) in moves.filter(|&(row, _)| values.is_valid(row)) {
                            sum.add(values.value(row), sign);
                        }
                        summed = frame.clone();
                        Some(sum.encode())
                    }),
                )
            }
            Self::Sum => {
                let wide = natives::<i128>(&cast(values, &ty.data_type())?);
                let sums = totals((0..values.len()).map(|row| if values.is_valid(row) { wide[row] } else { 0 }));
                column(ty, filled.map(|frame| frame.map(|frame| sums[frame.end] - sums[frame.start])))
            }
            Self::Min | Self::Max => {
                let compare = make_comparator(values, values, SortOptions::new(self == Self::Max, false))?;
                // The rows that no later one has beaten, from the best down.
                let (mut candidates, mut seen) = (VecDeque::new(), 0);
                pick(
                    values,
                    frames.iter().map(|frame| {
                        for row in std::mem::replace(&mut seen, frame.end)..frame.end {
                            while candidates.pop_back_if(|last| compare(row, *last).is_le()).is_some() {}
                            candidates.push_back(row);
                        }
                        while candidates.pop_front_if(|first| *first < frame.start).is_some() {}
                        candidates.front().copied()
                    }),
                )
            }
            Self::Pick(_) => unreachable!("an ordered-set aggregate takes no OVER"),
            Self::Concatenate => {
                let parts = values.as_string::<i32>().iter().map(Option::unwrap_or_default);
                let (all, ends) = (String::from_iter(parts.clone()), totals(parts.map(|part| part.len() as i128)));
                let joined = filled.map(|frame| frame.map(|it| &all[ends[it.start] as usize..ends[it.end] as usize]));
                let bytes = joined.clone().flatten().map(str::len).sum();
                check_column(bytes)?;
                announce(bytes);
                column(ty, joined)
            }
        }
    }
}

/// A sum of [`terms`]: the amount in each bucket.
#[derive(Default)]
struct TermSum(BTreeMap<i32, i128>);

impl TermSum {
    fn add(&mut self, value: &[u8], sign: i128) {
        terms::decode(value).for_each(|(bucket, amount)| *self.0.entry(bucket).or_default() += sign * amount);
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        terms::encode(&mut Vec::from_iter(self.0.clone()), &mut bytes);
        bytes
    }
}

/// The value at one `place` of each frame: 1 is its first, and -1 its last.
fn nth(values: &ArrayRef, frames: &Frames, place: i64, skips_nulls: bool) -> Result<ArrayRef> {
    let nulls = values.logical_nulls().filter(|_| skips_nulls);
    // The rows that count, and how many of them are before each row.
    let counted = nulls.map(|nulls| (Vec::from_iter(nulls.valid_indices()), totals(nulls.iter().map(i128::from))));
    let index = |row: usize| counted.as_ref().map_or(row, |(_, before)| before[row] as usize);
    let find = |row: usize| {
        let mut parts = frames.iter().map(|part| index(part[row].start)..index(part[row].end));
        let mut skipped = place.unsigned_abs() as usize - 1;
        let in_part = |mut part: Range<usize>| {
            let own = skipped;
            skipped = skipped.saturating_sub(part.len());
            if place > 0 { part.nth(own) } else { part.nth_back(own) }
        };
        let found = if place > 0 { parts.find_map(in_part) } else { parts.rev().find_map(in_part) }?;
        Some(counted.as_ref().map_or(found, |(rows, _)| rows[found]))
    };
    pick(values, (0..values.len()).map(find))
}

/// The sum of the first 0, 1, 2, ... amounts.
fn totals(amounts: impl Iterator<Item = i128>) -> Vec<i128> {
    let mut totals = vec![0];
    amounts.for_each(|amount| totals.push(totals[totals.len() - 1] + amount));
    totals
}

/// Lets the work be cancelled before it builds a column of `bytes`, which takes up to twice that as it grows.
fn announce(bytes: usize) {
    checkpoint(2 * bytes);
}

fn column<T: Output>(ty: Type, values: impl Iterator<Item = Option<T>>) -> Result<ArrayRef> {
    T::collect(ty, values.map(Ok))
}

fn pick(values: &ArrayRef, rows: impl Iterator<Item = Option<usize>>) -> Result<ArrayRef> {
    let rows = UInt32Array::from_iter(rows.map(|row| row.map(|row| row as u32)));
    if !values.data_type().is_primitive() {
        // One wide value may be picked for every row.
        let sizes = Changes { columns: vec![values.clone()], weights: vec![1; values.len()].into() }.row_bytes();
        let bytes = rows.iter().flatten().map(|row| sizes[row as usize]).sum();
        check_column(bytes)?;
        announce(bytes);
    }
    Ok(take(values, &rows, None)?)
}
