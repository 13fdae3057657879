//! Some rows of a block, put once into the form that is quickest to read for each of its columns.

use std::ops::Range;

use super::Integers;

/// Ranges with fewer rows than this, on average, are read a row at a time.
pub(crate) const FEW_ROWS: usize = 8;

pub(crate) enum Places {
    Ranges(Vec<Range<usize>>),
    Rows(Vec<u32>),
}

impl Places {
    pub fn of(all: impl ExactSizeIterator<Item = Range<usize>>) -> Self {
        let (mut ranges, mut len) = (Vec::<Range<usize>>::with_capacity(all.len()), 0);
        for rows in all {
            len += rows.len();
            match ranges.last_mut().filter(|last| last.end == rows.start) {
                Some(last) => last.end = rows.end,
                None => ranges.push(rows),
            }
        }
        if len >= ranges.len() * FEW_ROWS {
            return Self::Ranges(ranges);
        }
        let mut rows = Vec::with_capacity(len);
        ranges.into_iter().for_each(|range| rows.extend(range.start as u32..range.end as u32));
        Self::Rows(rows)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Ranges(ranges) => ranges.iter().map(Range::len).sum(),
            Self::Rows(rows) => rows.len(),
        }
    }

    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(usize)) {
        match self {
            Self::Ranges(ranges) => ranges.iter().cloned().flatten().for_each(visit),
            Self::Rows(rows) => rows.iter().for_each(|&row| visit(row as usize)),
        }
    }

    /// Fills the start of `out` with these rows of `integers`, and leaves it the rest.
    #[inline]
    pub fn unpack<T: Clone>(&self, integers: Integers, out: &mut &mut [T], convert: impl Fn(i64) -> T) {
        let mut next = |len| out.split_off_mut(..len).expect("room");
        match self {
            Self::Ranges(ranges) => {
                ranges.iter().for_each(|rows| integers.unpack(rows.start, next(rows.len()), &convert))
            }
            Self::Rows(rows) => {
                next(rows.len()).iter_mut().zip(rows).for_each(|(to, &row)| *to = convert(integers.get(row as usize)));
            }
        }
    }
}
