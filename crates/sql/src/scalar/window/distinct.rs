//! Aggregates of the distinct values in each frame, in one pass. It keeps count of each value as rows enter and leave the frame.

use std::collections::BTreeSet;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{SortColumn, SortOptions, cast, lexsort_to_indices, partition, take};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::{Fold, Frames, TermSum, column};
use crate::value::Type;
use crate::value::rows::{check_column, natives};

/// The values in a frame. Those with equal keys are a *class*, and the least that the frame has of a class stands for it.
struct Counter<'a> {
    values: &'a ArrayRef,
    /// The number of each row's value, in the order of keys and then of values.
    numbers: Vec<usize>,
    /// For each number, a row with that value, and the numbers of its class.
    distinct: Vec<(usize, Range<usize>)>,
    /// How many rows of the frame have each number.
    counts: Vec<u32>,
    frames: &'a Frames,
}

impl<'a> Counter<'a> {
    fn new(values: &'a ArrayRef, keys: &[ArrayRef], frames: &'a Frames) -> Result<Self> {
        let options = Some(SortOptions::new(false, false));
        let by = Vec::from_iter(keys.iter().chain([values]).map(|it| SortColumn { values: it.clone(), options }));
        let order = lexsort_to_indices(&by, None)?;
        let sorted = by.iter().map(|it| take(&it.values, &order, None)).collect::<Result<Vec<_>, _>>()?;
        let (mut numbers, mut distinct) = (vec![0; values.len()], Vec::new());
        let alike = partition(&sorted)?.ranges();
        for class in partition(&sorted[..keys.len().max(1)])?.ranges() {
            let first = distinct.len();
            let own = first..first + alike[first..].iter().take_while(|rows| rows.start < class.end).count();
            for number in own.clone() {
                let rows = &order.values()[alike[number].clone()];
                rows.iter().for_each(|&row| numbers[row as usize] = number);
                distinct.push((rows[0] as usize, own.clone()));
            }
        }
        Ok(Self { values, numbers, counts: vec![0; distinct.len()], distinct, frames })
    }

    /// Moves on to the frame of `row`. Calls `change` for each value that comes or ceases to stand for its class, with its number,
    /// a row that has it, and 1 or -1.
    fn advance(&mut self, row: usize, mut change: impl FnMut(usize, usize, i128)) {
        for part in self.frames {
            let (last, next) = (row.checked_sub(1).map_or(0..0, |last| part[last].clone()), &part[row]);
            let moves = (last.end..next.end).map(|row| (row, 1)).chain((last.start..next.start).map(|row| (row, -1)));
            for (moved, sign) in moves.filter(|&(moved, _)| self.values.is_valid(moved)) {
                let number = self.numbers[moved];
                let least = |counts: &[u32]| self.distinct[number].1.clone().find(|&number| counts[number] > 0);
                let before = least(&self.counts);
                self.counts[number] = self.counts[number].wrapping_add_signed(sign);
                let after = least(&self.counts);
                if before != after {
                    before.into_iter().for_each(|number| change(number, self.distinct[number].0, -1));
                    after.into_iter().for_each(|number| change(number, self.distinct[number].0, 1));
                }
            }
        }
    }
}

/// A `fold` of the `values` in each frame, where those with equal `keys` count once. Without keys, equal values do.
pub(super) fn over(fold: Fold, frames: &Frames, values: &ArrayRef, keys: &[ArrayRef], ty: Type) -> Result<ArrayRef> {
    let (mut counter, rows, mut count) = (Counter::new(values, keys, frames)?, 0..values.len(), 0);
    match fold {
        Fold::Count => column(
            ty,
            rows.map(|row| {
                counter.advance(row, |_, _, sign| count += sign);
                Some(count as i64)
            }),
        ),
        Fold::Sum if ty == Type::Bytea => {
            let (values, mut sum) = (values.as_binary::<i32>(), TermSum::default());
            let sums = rows.map(|row| {
                counter.advance(row, |_, row, sign| {
                    count += sign;
                    sum.add(values.value(row), sign);
                });
                (count > 0).then(|| sum.encode())
            });
            column(ty, sums)
        }
        Fold::Sum => {
            let (wide, mut sum) = (natives::<i128>(&cast(values, &ty.data_type())?), 0);
            let sums = rows.map(|row| {
                counter.advance(row, |_, row, sign| (count, sum) = (count + sign, sum + sign * wide[row]));
                (count > 0).then_some(sum)
            });
            column(ty, sums)
        }
        Fold::Concatenate => {
            let (values, mut present, mut joined, mut bytes) =
                (values.as_string::<i32>(), BTreeSet::new(), Vec::new(), 0);
            for row in rows {
                counter.advance(row, |number, row, sign| {
                    _ = if sign > 0 { present.insert((number, row)) } else { present.remove(&(number, row)) }
                });
                let text = String::from_iter(present.iter().map(|&(_, row)| values.value(row)));
                bytes += text.len();
                check_column(bytes)?;
                checkpoint(3 * text.len() + present.len());
                joined.push((!present.is_empty()).then_some(text));
            }
            column(ty, joined.into_iter())
        }
        other => unreachable!("duplicates make no difference to {other:?}"),
    }
}
