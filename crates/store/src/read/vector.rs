//! Reading a page a few thousand rows at a time, so that each column stays in the CPU's cache from its unpacking to its last use.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use seamline_core::Changes;

use crate::Layout;
use crate::block::{Pick, unpack_encoded};

/// Some rows of a page, in no order and not added up.
pub struct Vector<'a> {
    layout: &'a Layout,
    picks: Vec<Pick<()>>,
}

/// A column, with a floor and a ceiling of one value each.
pub type Bounds = (usize, [Option<ArrayRef>; 2]);

impl<'a> Vector<'a> {
    /// The picked rows in vectors of at most `max_rows`, without the blocks whose values all lie outside any of `bounds`.
    pub(super) fn split<L>(layout: &'a Layout, picks: &[Pick<L>], max_rows: usize, bounds: &[Bounds]) -> Vec<Self> {
        let (mut vectors, mut room) = (Vec::<Self>::new(), 0);
        for pick in picks.iter().filter(|it| bounds.iter().all(|(column, ends)| it.block.may_overlap(*column, ends))) {
            for mut rows in pick.rows() {
                while !rows.is_empty() {
                    // Blocks are cut only if they must be, as each part repeats the work on their dictionaries.
                    if room < rows.len().min(max_rows) {
                        vectors.push(Self { layout, picks: Vec::new() });
                        room = max_rows;
                    }
                    let taken = rows.start as u32..(rows.start + rows.len().min(room)) as u32;
                    (rows.start, room) = (taken.end as usize, room - taken.len());
                    let part = Pick { block: pick.block.clone(), ranges: vec![((), taken)] };
                    vectors.last_mut().expect("one with room").picks.push(part);
                }
            }
        }
        vectors
    }

    /// The rows, whose strings may be [dictionary-encoded](seamline_core::dictionary). Columns that are not `wanted` have
    /// the type `Null`.
    pub fn changes(&self, wanted: &[usize]) -> Changes {
        unpack_encoded(self.layout, &self.picks, wanted)
    }

    /// Just the rows that `keep` marks.
    pub fn filter(mut self, keep: &BooleanBuffer) -> Self {
        let mut offset = 0;
        self.picks.retain_mut(|pick| {
            let Range { start, end } = pick.ranges[0].1;
            let marks = keep.slice(offset, (end - start) as usize);
            offset += marks.len();
            pick.ranges = marks.set_indices_u32().map(|row| ((), start + row..start + row + 1)).collect();
            !pick.ranges.is_empty()
        });
        self
    }
}
